//! Tells small blocks from large ones, by their size and by what such bytes have lately cost.

use std::time::Duration;

use kestrel_node::ExecutionWork;
use kestrel_replica::ExecutionJob;

/// With more bytes of blocks than this in a round, the protocol has enough work for a thread of its own.
pub(super) const SMALL_BYTES_MAX: usize = 32 << 10;
/// The longest that the log's thread is expected to execute. A sync would wait twice as long for a header.
const BRIEF: Duration = Duration::from_millis(1);
/// A slower round counts as this long, so that one stall is soon forgotten.
const SAMPLE_MAX: Duration = Duration::from_millis(4);
/// The weight that the rounds so far keep against the next.
const DECAY: f64 = 0.875;

/// Exponentially weighted sums over the recent rounds of small blocks. Signatures, for one, make a byte
/// many times dearer.
#[derive(Clone, Copy, Default)]
pub(crate) struct BlockCost {
    bytes: f64,
    seconds: f64,
}

impl BlockCost {
    pub(super) fn record(&mut self, bytes: usize, took: Duration) {
        if bytes <= SMALL_BYTES_MAX {
            self.bytes = self.bytes * DECAY + bytes as f64;
            self.seconds = self.seconds * DECAY + took.min(SAMPLE_MAX).as_secs_f64();
        }
    }

    /// Whether these jobs are fit for the log's thread.
    pub(super) fn are_brief(&self, jobs: &[ExecutionWork]) -> bool {
        let is_routine = |job: &ExecutionWork| {
            matches!(job, ExecutionWork::Job(ExecutionJob::Execute(_) | ExecutionJob::Finalize(_)))
        };
        jobs.iter().all(is_routine) && block_bytes(jobs).is_none_or(|bytes| self.is_brief(bytes))
    }

    fn is_brief(&self, bytes: usize) -> bool {
        bytes <= SMALL_BYTES_MAX && bytes as f64 * self.seconds < BRIEF.as_secs_f64() * self.bytes
    }
}

/// The size of the blocks that these jobs execute, if there are any.
pub(super) fn block_bytes(jobs: &[ExecutionWork]) -> Option<usize> {
    let bytes = |job: &ExecutionWork| match job {
        ExecutionWork::Job(ExecutionJob::Execute(block)) => Some(block.bytes.len()),
        _ => None,
    };
    jobs.iter().filter_map(bytes).reduce(usize::saturating_add)
}

#[cfg(test)]
mod tests {
    use super::*;

    const US: Duration = Duration::from_micros(1);

    #[test]
    fn a_block_is_brief_by_what_its_bytes_have_lately_cost() {
        let mut cost = BlockCost::default();
        assert!(!cost.is_brief(1), "nothing is known yet");
        (0..20).for_each(|_| cost.record(4000, 20 * US));
        assert!(cost.is_brief(SMALL_BYTES_MAX) && !cost.is_brief(SMALL_BYTES_MAX + 1));
        cost.record(4000, Duration::from_secs(9));
        assert!(cost.is_brief(4000), "one stall changes little");
        (0..20).for_each(|_| cost.record(4000, 2000 * US));
        assert!(cost.is_brief(1000) && !cost.is_brief(4000), "as if every batch were signed");
    }
}
