//! The chain of speculative blocks above the final state.

use std::{collections::VecDeque, sync::Arc};

use kestrel_types::{
    Block, ClusterId, Digest, Effect, Executed, Header, Height, RulesSet, UpgradeNeeded,
};
use parking_lot::RwLock;

use crate::{
    Checkpoint, FinalState,
    checkpoint::Intervals,
    digest::Forest,
    execute::{Prepared, execute},
    lanes::{Lanes, Pool},
    rules::{Openings, Rules},
    stages::{Stages, threads_worth_waking},
    state::State,
};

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
    intervals: Intervals,
    openings: Openings,
    pool: Pool,
}

impl Ledger {
    pub(crate) fn new(header: Header, state: State, forest: Forest, pool: Pool) -> Self {
        let (state, openings) = (Arc::new(RwLock::new(state)), Openings::default());
        let intervals = Intervals::starting_at(header.height);
        Self { headers: [header].into(), state, forest, intervals, openings, pool }
    }

    /// Runs differently from now on.
    pub fn set_options(&mut self, options: Options) {
        self.pool = Pool::new(options.threads);
    }

    /// The header of the newest block, which may be speculative.
    pub fn tip(&self) -> &Header {
        &self.headers[self.headers.len() - 1]
    }

    /// The header of the last final block.
    pub fn final_header(&self) -> &Header {
        &self.headers[0]
    }

    /// Executes blocks speculatively, each under the rules that its parent names, for as long as
    /// those are among `supported_rules`. Nothing else in their bytes can make it stop short.
    ///
    /// # Panics
    ///
    /// If it can go on from the [`tip`](Self::tip), and their heights do not follow that one by one.
    pub fn execute_while_supported(
        &mut self,
        blocks: &[Block],
        supported_rules: RulesSet,
    ) -> Vec<Arc<Executed>> {
        self.execute_by(blocks, supported_rules, |rules, block, _| execute(rules, block))
    }

    /// The same for blocks that are known to be final, so that it is an error if any of them
    /// activates other rules.
    pub fn try_execute(
        &mut self,
        blocks: &[Block],
        supported_rules: RulesSet,
    ) -> Result<Vec<Arc<Executed>>, UpgradeNeeded> {
        let executed = self.execute_while_supported(blocks, supported_rules);
        self.tip().require_rules(supported_rules).map(|()| executed)
    }

    /// [`try_execute`](Self::try_execute) for tests and benchmarks, which make their own blocks.
    ///
    /// # Panics
    ///
    /// Also if a block activates rules that this build does not know.
    pub fn execute(&mut self, blocks: &[Block]) -> Vec<Arc<Executed>> {
        self.try_execute(blocks, RulesSet::KNOWN).expect("the rules are known")
    }

    /// Executes blocks that are known to be final, and makes them so. `states` is the `state` of
    /// each header but the last. It fails as [`try_execute`](Self::try_execute) does.
    ///
    /// The states are taken on trust, which saves most of the hashing. All else is computed, so if
    /// the last header is the certified one, then so is each that it chains to, and so is the state.
    /// If it is not, the ledger must be thrown away.
    ///
    /// # Panics
    ///
    /// If there are speculative blocks, if `blocks` do not follow the final one, or if they are not
    /// one more than `states`.
    pub fn redo(
        &mut self,
        blocks: &[Block],
        states: &[Digest],
        supported_rules: RulesSet,
    ) -> Result<Vec<Arc<Executed>>, UpgradeNeeded> {
        assert_eq!(self.headers.len(), 1, "no block is speculative");
        assert_eq!(blocks.len(), states.len() + 1, "only the last state is computed");
        let mut executed = Vec::new();
        while executed.len() < blocks.len() {
            let (blocks, states) = (&blocks[executed.len()..], &states[executed.len()..]);
            executed.extend(self.run(blocks, states, |rules, block, _| execute(rules, block)));
            self.headers[0] = executed[executed.len() - 1].header;
            self.state.write().tables_mut().into_iter().for_each(|table| table.finalize());
            self.forest.trees.iter_mut().for_each(|tree| tree.finalize());
            self.tip().require_rules(supported_rules)?;
        }
        Ok(executed)
    }

    pub(crate) fn execute_by(
        &mut self,
        blocks: &[Block],
        supported_rules: RulesSet,
        executor: impl Fn(&mut Rules<'_>, &Prepared, Lanes) -> Vec<Effect> + Sync,
    ) -> Vec<Arc<Executed>> {
        let mut executed = Vec::new();
        while executed.len() < blocks.len() && self.tip().require_rules(supported_rules).is_ok() {
            let run = self.run(&blocks[executed.len()..], &[], &executor);
            self.headers.extend(run.iter().map(|executed| executed.header));
            executed.extend(run);
        }
        executed
    }

    /// Executes at least the first of the blocks, and none that follows an activation.
    fn run(
        &mut self,
        blocks: &[Block],
        trusted: &[Digest],
        executor: impl Fn(&mut Rules<'_>, &Prepared, Lanes) -> Vec<Effect> + Sync,
    ) -> Vec<Arc<Executed>> {
        let parent = *self.tip();
        let heights = (parent.height.0 + 1..).map(Height).take(blocks.len());
        assert!(blocks.iter().map(|block| block.id.height).eq(heights), "blocks follow the tip");
        assert!(
            RulesSet::KNOWN.contains(parent.next_rules),
            "no block is executed under unknown rules"
        );

        let Self { state, forest, openings, pool, .. } = self;
        let stages = Stages { state, forest, openings, trusted };
        let threads = threads_worth_waking(blocks);
        let executed = pool.run(threads, |lanes| stages.run(parent, blocks, &executor, lanes));
        executed.into_iter().map(Arc::new).collect()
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
        Checkpoint::new(*self.final_header(), &self.state, &self.forest, &mut self.intervals)
    }

    /// How many of its checkpoints, and clones of them, are alive.
    pub fn checkpoints(&self) -> usize {
        Arc::strong_count(&self.state) - 1
    }

    /// Founds another cluster on the final state. Its first header follows the old cluster's last
    /// as that of an empty block would, so one chain runs through the histories of both.
    #[must_use]
    pub fn refound(mut self, cluster: ClusterId) -> Self {
        let last = *self.final_header();
        self.rollback(last.height);
        let (height, requests_root) = (last.height.next(), Digest::default());
        let (rules, parent) = (last.next_rules, last.hash());
        self.headers[0] = Header { cluster, rules, height, parent, requests_root, ..last };
        self
    }
}
