//! What a replica's own workers have yet to do. Their queues have no bounds of their own, so this
//! is what keeps them short: a replica with a backlog cuts, accepts and pulls no more blocks.

use std::collections::VecDeque;

use kestrel_types::{FinalBlock, Height};

use crate::Replica;

/// The final blocks that the archive has yet to take.
#[derive(Default)]
pub(crate) struct Unarchived {
    /// In order, with their sizes.
    blocks: VecDeque<(Height, usize)>,
    bytes: usize,
}

impl Replica {
    /// Whether this replica's own workers are so far behind that it should take no more blocks.
    /// They catch up without anybody's help, so waiting for them cannot deadlock.
    pub(crate) fn is_backlogged(&self) -> bool {
        let (bytes_max, blocks_max) = (self.tuning.window_bytes_max, self.tuning.window_blocks_max);
        let unexecuted = self.chain.unexecuted_blocks();
        unexecuted > 2 * blocks_max
            || (unexecuted > 0 && self.chain.bytes() > 2 * bytes_max)
            || self.writer.unsynced_bytes() > 2 * bytes_max
            || self.unarchived.blocks.len() as u64 > 4 * blocks_max
            || self.unarchived.bytes > 2 * bytes_max
    }
}

impl Unarchived {
    pub(crate) fn add(&mut self, block: &FinalBlock) {
        let bytes = block.executed.block.bytes.len();
        self.blocks.push_back((block.executed.header.height, bytes));
        self.bytes += bytes;
    }

    pub(crate) fn release_through(&mut self, height: Height) {
        while let Some((_, bytes)) = self.blocks.pop_front_if(|(at, _)| *at <= height) {
            self.bytes -= bytes;
        }
    }
}
