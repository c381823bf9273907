//! The first stage: all that can be done to a block without the state.

use kestrel_types::{AccountId, Block, Body, Height, RulesVersion};

use super::Task;
use crate::{parallelism::Pool, rules::Guess, storage::Directory};

/// A block that has been decoded, with a guess for each transfer that it names, in order.
pub(crate) struct Prepared {
    pub(crate) body: Body,
    pub(crate) guesses: Vec<Guess>,
}

impl Prepared {
    fn new(block: &Block, rules: RulesVersion, directory: &Directory) -> Self {
        let body = block.open(rules);
        let mut ids: Vec<[AccountId; 2]> =
            Vec::with_capacity(body.batches.iter().map(|batch| batch.requests.len()).sum());
        body.requests().for_each(|(_, request)| {
            ids.extend(request.operation.transfers().iter().map(|one| [one.from, one.to]));
        });
        let mut guesses = vec![Guess::default(); ids.len()];
        directory.guess(ids.as_flattened(), guesses.as_flattened_mut());
        Self { body, guesses }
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
    pub(crate) fn prepare_ahead(&mut self, rules: RulesVersion, index: &Directory, pool: &Pool) {
        self.ahead.get_or_insert_with(|| {
            let (block, index) = (self.block.clone(), index.clone());
            let task = Task::new(move || Prepared::new(&block, rules, &index));
            task.offer(pool);
            (rules, task)
        });
    }

    pub(crate) fn prepare(self, rules: RulesVersion, index: &Directory) -> (Block, Prepared) {
        let prepared = match self.ahead {
            Some((guessed, task)) if guessed == rules => task.finish(),
            _ => Prepared::new(&self.block, rules, index),
        };
        (self.block, prepared)
    }
}
