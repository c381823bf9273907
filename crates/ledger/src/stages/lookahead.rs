//! The blocks that wait for the ledger, which other threads prepare meanwhile.
//!
//! Whoever queues a block announces it here. So its preparation begins while the applying thread is still inside an
//! earlier one, and a replica that is behind spends that thread on the rules alone.

use std::{collections::VecDeque, sync::Arc};

use kestrel_types::{Block, RulesVersion};
use parking_lot::Mutex;

use super::{Prepared, Preparer, THREAD_BYTES_MIN, Task};

/// Blocks are prepared this far ahead, and one block further. That is some 50 ms of the applying thread's work, so it
/// goes on while a thread of the pool has lost its core. Decoded, they take about four times as much memory.
const AHEAD_BYTES_MAX: usize = 4 << 20;
/// However large they are, two are: to decode one and then verify it takes longer than to apply another.
const AHEAD_BLOCKS_MIN: usize = 2;

/// Clones share it. Nothing in it bears on any result: a block that was not announced is prepared in its turn.
#[derive(Clone, Default)]
pub struct Lookahead(Arc<Mutex<Queue>>);

#[derive(Default)]
struct Queue {
    /// By rising height.
    blocks: VecDeque<Waiting>,
    applying: Option<Applying>,
}

struct Waiting {
    block: Block,
    /// With the rules that it is read by. Those are a guess until its parent has been applied.
    task: Option<(RulesVersion, Task<Prepared>)>,
}

/// The block that the ledger is at.
struct Applying {
    bytes: usize,
    rules: RulesVersion,
    preparer: Preparer,
}

/// While it lives, the ledger counts as busy with one block.
pub(crate) struct Turn<'a>(&'a Lookahead);

impl Lookahead {
    /// Says that the ledger will be given this block, in place of any that were announced at its height or above.
    pub fn announce(&self, block: &Block) {
        let mut queue = self.0.lock();
        while queue.blocks.pop_back_if(|it| it.block.id.height >= block.id.height).is_some() {}
        queue.blocks.push_back(Waiting { block: block.clone(), task: None });
        queue.prepare_ahead();
    }

    /// Begins a block's turn, and returns the block decoded. It also says whether enough is waiting to wake other threads.
    pub(crate) fn begin(
        &self,
        block: &Block,
        rules: RulesVersion,
        preparer: Preparer,
    ) -> (Turn<'_>, Prepared, bool) {
        let (mut queue, mut task) = (self.0.lock(), None);
        while let Some(it) = queue.blocks.pop_front_if(|it| it.block.id.height <= block.id.height) {
            // The queue has kept these bytes alive, so no others can have their address.
            let is_same = it.block.id == block.id && std::ptr::eq(&*it.block.bytes, &*block.bytes);
            task = it.task.filter(|(guessed, _)| is_same && *guessed == rules);
        }
        let bytes = block.bytes.len();
        queue.applying = Some(Applying { bytes, rules, preparer: preparer.clone() });
        let is_shared = queue.prepare_ahead();
        drop(queue);
        let prepared = task.map(|(_, task)| task.finish());
        (Turn(self), prepared.unwrap_or_else(|| Prepared::new(block, rules, &preparer)), is_shared)
    }

    /// Forgets all that was announced.
    pub(crate) fn clear(&self) {
        self.0.lock().blocks.clear();
    }
}

impl Queue {
    /// Offers the next blocks to the pool, if the ledger is busy and they are worth waking a thread. Returns whether so.
    fn prepare_ahead(&mut self) -> bool {
        let Some(Applying { bytes, rules, preparer }) = &self.applying else { return false };
        let (mut count, mut ahead_bytes) = (0, 0);
        while let Some(next) = self.blocks.get(count)
            && (count < AHEAD_BLOCKS_MIN || ahead_bytes < AHEAD_BYTES_MAX)
        {
            (count, ahead_bytes) = (count + 1, ahead_bytes + next.block.bytes.len());
        }
        if !preparer.pool.has_threads() || bytes + ahead_bytes < THREAD_BYTES_MIN {
            return false;
        }
        for next in self.blocks.iter_mut().take(count).filter(|it| it.task.is_none()) {
            let (block, rules, own) = (next.block.clone(), *rules, preparer.clone());
            let task = Task::new(move || Prepared::new(&block, rules, &own));
            task.offer(&preparer.pool, next.block.id.height);
            next.task = Some((rules, task));
        }
        true
    }
}

impl Drop for Turn<'_> {
    /// The preparer shares the ledger's indexes, which must not outlive the ledger.
    fn drop(&mut self) {
        self.0.0.lock().applying = None;
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{BlockId, Height, Term};

    use super::*;
    use crate::{Genesis, Ledger, Options};

    #[test]
    fn blocks_that_come_during_a_turn_are_prepared_at_once_up_to_a_bound() {
        let ledger = Ledger::genesis(Genesis::default(), Options { threads: 2 }).unwrap();
        let block = |height, bytes| Block {
            id: BlockId { term: Term(1), height: Height(height) },
            bytes: vec![0; bytes].into(),
        };
        // Small blocks wake no thread.
        for (bytes, expected) in [(100, 0), (AHEAD_BYTES_MAX / 8, 8), (AHEAD_BYTES_MAX, 2)] {
            let (upcoming, first) = (Lookahead::default(), block(1, bytes));
            let begun = || upcoming.0.lock().blocks.iter().filter(|it| it.task.is_some()).count();
            upcoming.announce(&first);
            assert_eq!(begun(), 0, "an idle ledger prepares the block itself");
            let _turn = upcoming.begin(&first, RulesVersion::NEWEST, ledger.preparer());
            (2..12).for_each(|height| upcoming.announce(&block(height, bytes)));
            assert_eq!(begun(), expected);
            upcoming.announce(&block(2, bytes));
            assert_eq!(upcoming.0.lock().blocks.len(), 1, "a rollback replaces the rest");
        }
    }
}
