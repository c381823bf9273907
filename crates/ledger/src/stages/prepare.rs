//! The first stage: all that can be done to a block without the state.

use std::sync::Arc;

use kestrel_types::{Block, Body, Height, MemberId, RulesVersion};

use super::{Task, forecast::Forecast};
use crate::{
    parallelism::Pool,
    signatures::{PendingChecks, Signers},
    storage::{Directory, Hashed},
};

/// A block that has been decoded.
pub(crate) struct Prepared {
    pub(crate) body: Arc<Body>,
    pub(crate) forecast: Forecast,
    pub(crate) signatures: PendingChecks,
}

/// What any thread needs to prepare a block.
#[derive(Clone)]
pub(crate) struct Preparer {
    pub(crate) directory: Directory,
    pub(crate) members: Arc<Hashed<MemberId>>,
    pub(crate) signers: Signers,
    pub(crate) pool: Arc<Pool>,
}

impl Prepared {
    fn new(block: &Block, rules: RulesVersion, preparer: &Preparer) -> Self {
        let Preparer { directory, members, signers, pool } = preparer;
        let body = Arc::new(block.open(rules));
        let signatures = signers.begin(&body, pool);
        Self { forecast: Forecast::new(&body, directory, members), body, signatures }
    }
}

/// A block that waits for its turn to be applied, and may be prepared meanwhile.
pub struct QueuedBlock {
    block: Block,
    /// With the rules that it is read by. Those are a guess until its parent has been applied.
    ahead: Option<(RulesVersion, Task<Prepared>)>,
}

impl From<Block> for QueuedBlock {
    fn from(block: Block) -> Self {
        Self { block, ahead: None }
    }
}

impl QueuedBlock {
    /// Its place in the log.
    pub fn height(&self) -> Height {
        self.block.id.height
    }

    /// The size of the block.
    pub fn bytes(&self) -> usize {
        self.block.bytes.len()
    }

    /// Has another thread prepare it, unless that has been asked already.
    pub(crate) fn prepare_ahead(&mut self, rules: RulesVersion, preparer: &Preparer) {
        self.ahead.get_or_insert_with(|| {
            let (block, own) = (self.block.clone(), preparer.clone());
            let task = Task::new(move || Prepared::new(&block, rules, &own));
            task.offer(&preparer.pool);
            (rules, task)
        });
    }

    pub(crate) fn prepare(self, rules: RulesVersion, preparer: &Preparer) -> (Block, Prepared) {
        let prepared = match self.ahead {
            Some((guessed, task)) if guessed == rules => task.finish(),
            _ => Prepared::new(&self.block, rules, preparer),
        };
        (self.block, prepared)
    }
}
