//! What a replica's own workers have yet to do. Their queues have no bounds of their own, so this
//! is what keeps them short: a replica with a backlog cuts, accepts and pulls no more blocks. Long
//! before that, it tells its members to go elsewhere.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{FinalBlock, Height};

use crate::Replica;

/// A replica that is further than this behind the certificates should not be used.
const LAG_MAX: Duration = Duration::from_millis(500);
/// Under overload it is allowed as long as the leader's queue, up to this: members that move send
/// everything again.
const LAG_MAX_OVERLOADED: Duration = Duration::from_millis(1500);

/// How far blocks were certified at each recent pulse. The first is just over the allowed lag ago.
#[derive(Default)]
pub(crate) struct Milestones(VecDeque<(Duration, Height)>);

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

    /// Runs at every pulse.
    pub(crate) fn review_lag(&mut self) {
        let (now, lag_max) = (self.now(), self.beat.queue_wait.clamp(LAG_MAX, LAG_MAX_OVERLOADED));
        let Milestones(milestones) = &mut self.milestones;
        milestones.push_back((now, self.certifier.certified_height()));
        while milestones.get(1).is_some_and(|(at, _)| now - *at >= lag_max) {
            milestones.pop_front();
        }
    }

    /// Whether a block that was certified a while ago is still not final here.
    pub(crate) fn is_lagging(&self) -> bool {
        self.milestones.0.front().is_some_and(|&(at, certified)| {
            self.now() - at >= LAG_MAX && certified > self.chain.final_height()
        })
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
