//! The work on some consecutive blocks, and how threads share it.
//!
//! ```text
//! prepare      decode, look up accounts             any block, any thread
//!    |
//! apply        the rules, on the tables             in order, one thread
//!    |------------------------.
//! sort the changes       hash the requests          any block, any thread
//!    |
//! plant them in the trees                           in order, every thread
//! ```
//!
//! Applying is the longest step that cannot be shared. So it keeps its thread and its caches, hands
//! on all that it can, and goes to the next block without waiting for the last to be hashed.

use std::{collections::BTreeMap, sync::OnceLock};

use kestrel_types::{
    Block, Currencies, Digest, Effect, Executed, Header, Opening, RequestTree, RulesVersion,
    Timestamp,
    merkle::{self, Node},
};
use parking_lot::{Mutex, MutexGuard, RwLock};

use crate::{
    digest::Forest,
    execute::Prepared,
    lanes::Lanes,
    rules::{Openings, Rules},
    state::{State, TABLES},
    storage::Changes,
};

/// A thread is worth waking for this much of the blocks that wait: some 1,500 transfers.
const THREAD_BYTES_MIN: usize = 20 << 10;

/// It must also get this much of each block, since every block is handed on in pieces.
const THREAD_BYTES_A_BLOCK_MIN: usize = 6 << 10;

/// Unless this much waits, as in a replay. Threads then stay awake, each at its own stage.
const BACKLOG_BYTES: usize = 256 << 10;

/// The fewest requests whose leaves are worth handing to another thread.
const GRAIN: usize = 2048;

pub(crate) fn threads_worth_waking(blocks: &[Block]) -> usize {
    let bytes: usize = blocks.iter().map(|block| block.bytes.len()).sum();
    let block_bytes = if bytes < BACKLOG_BYTES { bytes / blocks.len().max(1) } else { bytes };
    (bytes / THREAD_BYTES_MIN).min(block_bytes / THREAD_BYTES_A_BLOCK_MIN)
}

/// What is known of one block so far.
#[derive(Default)]
struct Progress {
    prepared: OnceLock<Prepared>,
    applied: OnceLock<Applied>,
    requests_root: OnceLock<Digest>,
}

struct Applied {
    time: Timestamp,
    next_rules: RulesVersion,
    effects: Vec<Effect>,
    currencies: Currencies,
    openings: Vec<Opening>,
}

/// The parts of a ledger that executing changes.
pub(crate) struct Stages<'a> {
    pub(crate) state: &'a RwLock<State>,
    pub(crate) forest: &'a mut Forest,
    pub(crate) openings: &'a mut Openings,
    /// The state's digest after each of the first few blocks, taken on trust. To the tables and
    /// trees, those blocks and the next are one.
    pub(crate) trusted: &'a [Digest],
}

impl Stages<'_> {
    /// Executes the `blocks` that follow `parent`, up to the first that activates new rules. So all
    /// the stages of one run work under the same rules, however far they are ahead of each other.
    pub(crate) fn run(
        self,
        parent: Header,
        blocks: &[Block],
        executor: impl Fn(&mut Rules<'_>, &Prepared, Lanes) -> Vec<Effect> + Sync,
        lanes: Lanes,
    ) -> Vec<Executed> {
        let Self { state, forest, openings, mut trusted } = self;
        let state = &mut *state.write();
        let (limits, mut time) = (forest.charter.limits, parent.time);
        let version = parent.next_rules;
        let directory = state.accounts.slots().directory().clone();
        let progress: Vec<_> = blocks.iter().map(|_| Progress::default()).collect();
        let planter = Planter::new(forest);

        // A thread that waits for shared work may be handed any task, even one that needs the very
        // block it is preparing. No task prepares the first, so only that one's work is shared.
        let prepare = &|nth: usize| {
            let lanes = if nth == 0 { lanes } else { Lanes::ONE };
            progress[nth]
                .prepared
                .get_or_init(|| Prepared::new(&blocks[nth], version, &directory, lanes))
        };
        lanes.scope(|tasks| {
            (1..blocks.len()).for_each(|nth| tasks.offer(move || _ = prepare(nth)));
            for (nth, progress) in progress.iter().enumerate() {
                let prepared = prepare(nth);
                time = time.max(prepared.body.time);
                let support = &prepared.body.support;
                let mut rules = Rules {
                    state,
                    limits,
                    version,
                    next_version: version,
                    support,
                    now: time,
                    holds_from: time.max(prepared.body.holds_from),
                    openings,
                    currencies: Currencies::default(),
                };
                rules.expire_holds();
                let effects = executor(&mut rules, prepared, lanes);
                let next_rules = rules.next_version;
                let ends_run = next_rules != version;
                let (currencies, openings) = (rules.currencies, rules.openings.take());
                let applied = Applied { time, next_rules, effects, currencies, openings };
                let Applied { effects, currencies, .. } = progress.applied.get_or_init(|| applied);
                let tree = RequestTree { body: &prepared.body, effects, currencies };
                let planter = &planter;
                if ends_run {
                    trusted = &trusted[..nth.min(trusted.len())];
                }
                if let Some(nth) = nth.checked_sub(trusted.len()) {
                    let committed = state.tables_mut().map(|table| table.commit());
                    tasks.spawn(move || {
                        planter.plant(nth, committed.map(|changes| changes()), lanes)
                    });
                }
                tasks.spawn(move || {
                    progress.requests_root.get_or_init(|| requests_root(tree, lanes));
                });
                if ends_run {
                    break;
                }
            }
        });
        seal(parent, blocks, progress, [trusted, &planter.into_digests()].concat())
    }
}

/// Takes blocks' changes in any order and puts them into the trees in the right one. The thread
/// that brings the next block does it, and then does together all that others have left meanwhile.
struct Planter<'a>(Mutex<Planting<'a>>);

struct Planting<'a> {
    /// `None` while a thread is at work on it.
    forest: Option<&'a mut Forest>,
    waiting: BTreeMap<usize, [Changes; TABLES]>,
    /// The state's digest after each block that is done.
    digests: Vec<Digest>,
}

impl<'a> Planter<'a> {
    fn new(forest: &'a mut Forest) -> Self {
        let (waiting, digests) = Default::default();
        Self(Mutex::new(Planting { forest: Some(forest), waiting, digests }))
    }

    fn plant(&self, nth: usize, changes: [Changes; TABLES], lanes: Lanes) {
        let mut planting = self.0.lock();
        planting.waiting.insert(nth, changes);
        let Some(forest) = planting.forest.take() else { return };
        loop {
            let next = planting.digests.len()..;
            let mut ready: Vec<_> = next.map_while(|nth| planting.waiting.remove(&nth)).collect();
            if ready.is_empty() {
                break;
            }
            let digests = MutexGuard::unlocked(&mut planting, || forest.update(&mut ready, lanes));
            planting.digests.extend(digests);
        }
        planting.forest = Some(forest);
    }

    fn into_digests(self) -> Vec<Digest> {
        self.0.into_inner().digests
    }
}

/// [`RequestTree::root`], on several threads.
fn requests_root(tree: RequestTree<'_>, lanes: Lanes) -> Digest {
    let mut leaves = vec![Node::default(); tree.effects.len()];
    let piece = lanes.piece(leaves.len(), GRAIN);
    lanes.each(leaves.chunks_mut(piece).enumerate(), |(nth, leaves)| {
        tree.fill_leaves(nth * piece, leaves);
    });
    merkle::root(leaves)
}

/// Chains the headers, once all else is done.
fn seal(
    mut parent: Header,
    blocks: &[Block],
    progress: Vec<Progress>,
    digests: Vec<Digest>,
) -> Vec<Executed> {
    const DONE: &str = "every task has ended";
    let sealed = blocks.iter().zip(progress).zip(digests).map(|((block, progress), state)| {
        let Applied { time, next_rules, effects, currencies, openings } =
            progress.applied.into_inner().expect(DONE);
        parent = Header {
            cluster: parent.cluster,
            epoch: parent.epoch,
            rules: parent.next_rules,
            next_rules,
            term: block.id.term,
            height: block.id.height,
            time,
            requests_total: parent.requests_total + effects.len() as u64,
            parent: parent.hash(),
            requests_root: progress.requests_root.into_inner().expect(DONE),
            state,
        };
        let body = progress.prepared.into_inner().expect(DONE).body;
        Executed { block: block.clone(), body, header: parent, effects, currencies, openings }
    });
    sealed.collect()
}
