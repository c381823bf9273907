//! The chain of speculative blocks, and the stages that each goes through.
//!
//! ```text
//! prepare    n+1 | n+2 |      decoding; looking up accounts
//! apply      n   | n+1 |      the tables; requests in order
//! seal       n-1 | n   |      the trees; both roots and the header
//! ```
//!
//! The stages share nothing, so when several blocks wait they run side by side. Applying is the
//! longest step that cannot be shared, so it stays on one thread and never waits for another.

use std::{collections::VecDeque, sync::Arc};

use kestrel_types::{
    Block, Body, ClusterId, Digest, Effect, Executed, Header, Height, Opening, Timestamp,
    merkle::{self, Node},
    request_leaves,
};
use parking_lot::RwLock;

use crate::{
    Checkpoint, FinalState,
    digest::Forest,
    execute::{Prepared, execute},
    lanes::{Lanes, Pool},
    rules::{Openings, Rules},
    state::{State, TABLES},
    storage::Committed,
};

/// A thread is worth waking for this much of the blocks that wait: some 1,500 transfers.
const THREAD_BYTES_MIN: usize = 20 << 10;

/// It must also get this much of each block, since the threads meet after every one.
const THREAD_BYTES_A_BLOCK_MIN: usize = 6 << 10;

/// The fewest requests whose leaves are worth handing to another thread.
const GRAIN: usize = 2048;

/// How a ledger runs. None of it bears on any result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// The most threads to use at once. With one, all work is done on the caller's.
    pub threads: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self { threads: 1 }
    }
}

/// A final state, and a chain of speculative blocks on top of it that can be undone.
pub struct Ledger {
    /// The last final header, then that of each speculative block.
    headers: VecDeque<Header>,
    /// Shared with checkpoints, which lock it only to copy a chunk.
    state: Arc<RwLock<State>>,
    forest: Forest,
    openings: Openings,
    pool: Pool,
}

/// A block that has changed the tables but not yet the trees.
struct Applied {
    block: Block,
    body: Body,
    time: Timestamp,
    effects: Vec<Effect>,
    openings: Vec<Opening>,
    changes: [Committed; TABLES],
}

impl Ledger {
    pub(crate) fn new(header: Header, state: State, forest: Forest, pool: Pool) -> Self {
        let (state, openings) = (Arc::new(RwLock::new(state)), Openings::default());
        Self { headers: [header].into(), state, forest, openings, pool }
    }

    /// The header of the newest block, which may be speculative.
    pub fn tip(&self) -> &Header {
        &self.headers[self.headers.len() - 1]
    }

    /// The header of the last final block.
    pub fn final_header(&self) -> &Header {
        &self.headers[0]
    }

    /// Executes blocks speculatively. Nothing in their bytes can make this fail.
    ///
    /// # Panics
    ///
    /// If their heights do not follow the [`tip`](Self::tip)'s one by one.
    pub fn execute(&mut self, blocks: &[Block]) -> Vec<Arc<Executed>> {
        self.execute_by(blocks, |rules, block, _| execute(rules, block))
    }

    pub(crate) fn execute_by(
        &mut self,
        blocks: &[Block],
        executor: impl Fn(&mut Rules<'_>, &Prepared, Lanes) -> Vec<Effect> + Sync,
    ) -> Vec<Arc<Executed>> {
        let mut parent = *self.tip();
        let heights = (parent.height.0 + 1..).map(Height).take(blocks.len());
        assert!(blocks.iter().map(|block| block.id.height).eq(heights), "blocks follow the tip");

        let Self { state, forest, openings, pool, .. } = self;
        let (limits, mut time) = (forest.charter.limits, parent.time);
        let mut executed = Vec::with_capacity(blocks.len());
        let directory = state.read().accounts.slots().directory().clone();
        pool.run(threads_worth_waking(blocks), |lanes| {
            let (mut prepared, mut applied) = (None, None);
            for step in 0..blocks.len() + 2 {
                let (to_apply, to_seal) = (prepared.take(), applied.take());
                let prepare = || Some(Prepared::new(blocks.get(step)?, &directory, lanes));
                let apply = || {
                    let prepared: Prepared = to_apply?;
                    time = time.max(prepared.body.time);
                    let rules = Rules { state: &mut state.write(), limits, now: time, openings };
                    Some(apply(rules, prepared, &executor, lanes))
                };
                let seal = || Some(seal(forest, &parent, to_seal?, lanes));
                let sealed;
                (applied, (prepared, sealed)) = lanes.join(apply, || lanes.join(prepare, seal));
                if let Some(sealed) = sealed {
                    parent = sealed.header;
                    executed.push(Arc::new(sealed));
                }
            }
        });
        self.headers.extend(executed.iter().map(|executed| executed.header));
        executed
    }

    /// Undoes every block above `height`.
    ///
    /// # Panics
    ///
    /// If that would undo a final block.
    pub fn rollback(&mut self, height: Height) {
        assert!(height >= self.final_header().height, "a final block is never undone");
        let mut state = self.state.write();
        for _ in 0..self.tip().height.above(height) {
            self.headers.pop_back();
            state.tables_mut().into_iter().for_each(|table| table.undo());
            self.forest.trees.iter_mut().for_each(|tree| tree.undo());
        }
    }

    /// Makes every block up to `height` final.
    ///
    /// # Panics
    ///
    /// If `height` is above the [`tip`](Self::tip).
    pub fn finalize(&mut self, height: Height) {
        assert!(height <= self.tip().height, "only an executed block becomes final");
        let mut state = self.state.write();
        for _ in 0..height.above(self.final_header().height) {
            self.headers.pop_front();
            state.tables_mut().into_iter().for_each(|table| table.finalize());
            self.forest.trees.iter_mut().for_each(|tree| tree.finalize());
        }
    }

    /// The state after the last final block.
    pub fn final_state(&self) -> FinalState<'_> {
        FinalState::new(self.final_header(), self.state.read(), &self.forest)
    }

    /// The state after the last final block, to be read at leisure and on any thread.
    ///
    /// It copies no table. While it lives, it keeps the old value of each row that changes.
    pub fn checkpoint(&mut self) -> Checkpoint {
        Checkpoint::new(*self.final_header(), &self.state, &self.forest)
    }

    /// Founds another cluster on the final state. Its first header follows the old cluster's last
    /// as that of an empty block would, so one chain runs through the histories of both.
    #[must_use]
    pub fn refound(mut self, cluster: ClusterId) -> Self {
        let last = *self.final_header();
        self.rollback(last.height);
        let (height, requests_root) = (last.height.next(), Digest::default());
        self.headers[0] = Header { cluster, height, parent: last.hash(), requests_root, ..last };
        self
    }
}

fn threads_worth_waking(blocks: &[Block]) -> usize {
    let bytes: usize = blocks.iter().map(|block| block.bytes.len()).sum();
    (bytes / THREAD_BYTES_MIN).min(bytes / blocks.len().max(1) / THREAD_BYTES_A_BLOCK_MIN)
}

fn apply(
    mut rules: Rules<'_>,
    prepared: Prepared,
    executor: impl Fn(&mut Rules<'_>, &Prepared, Lanes) -> Vec<Effect>,
    lanes: Lanes,
) -> Applied {
    rules.expire_holds();
    let effects = executor(&mut rules, &prepared, lanes);
    let Prepared { block, body, .. } = prepared;
    let changes = rules.state.tables_mut().map(|table| table.commit());
    Applied { block, body, time: rules.now, effects, openings: rules.openings.take(), changes }
}

fn seal(forest: &mut Forest, parent: &Header, applied: Applied, lanes: Lanes) -> Executed {
    let Applied { block, body, time, effects, openings, changes } = applied;
    let (state, requests_root) =
        lanes.join(|| forest.update(changes, lanes), || requests_root(&body, &effects, lanes));
    let header = Header {
        cluster: parent.cluster,
        term: block.id.term,
        height: block.id.height,
        time,
        requests_total: parent.requests_total + effects.len() as u64,
        parent: parent.hash(),
        requests_root,
        state,
    };
    Executed { block, body, header, effects, openings }
}

/// [`kestrel_types::requests_root`], on several threads.
fn requests_root(body: &Body, effects: &[Effect], lanes: Lanes) -> Digest {
    let mut leaves = vec![Node::default(); effects.len()];
    let piece = lanes.piece(leaves.len(), GRAIN);
    lanes.each(leaves.chunks_mut(piece).enumerate(), |(nth, leaves)| {
        request_leaves(body, effects, nth * piece, leaves);
    });
    merkle::root(leaves)
}
