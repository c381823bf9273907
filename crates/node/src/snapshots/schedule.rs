//! When to take a snapshot.
//!
//! The rule reads only final headers and the rough size of the state, so replicas pick the same heights and a
//! backup can draw one snapshot from several of them. A block that begins a seal gets a snapshot besides.

use std::time::Duration;

use kestrel_types::Header;

/// At most this many milestones go by without a snapshot, whatever the blocks' clock does, unless the state has more rows.
const MILESTONES_SKIPPED_MAX: u128 = 15;
/// A load of more milestones than this in a period is *heavy*. By default that is 280,000 requests a second.
const HEAVY_MILESTONES: u128 = 4;
/// With so many rows, half of that is heavy. A snapshot of them can slow a heavy load down so far, and must not thereby
/// bring on the next.
const VAST_ROWS: u64 = 1 << 27;
/// A heavy load puts a snapshot off for at most so many milestones, which bounds the log and a restart's replay.
const HEAVY_MILESTONES_SKIPPED_MAX: u128 = 80;

/// Snapshots fall on *milestones*. Each request and each block is a fraction of the way to the next
/// one, because each costs a restart some time to replay.
#[derive(Clone, Copy, Debug)]
pub struct Schedule {
    /// A milestone is this many requests away,
    pub requests: u64,
    /// or this many empty blocks.
    pub blocks: u64,
    /// Only the first milestone in each such period of the blocks' clock gets a snapshot, which
    /// bounds their cost under extreme load. Zero takes them all.
    pub period: Duration,
}

impl Default for Schedule {
    fn default() -> Self {
        Self { requests: 1 << 20, blocks: 1 << 16, period: Duration::from_secs(15) }
    }
}

impl Schedule {
    /// A snapshot about every so many blocks, whatever they hold.
    pub fn every_blocks(blocks: u64) -> Self {
        Self { requests: u64::MAX, blocks, period: Duration::ZERO }
    }

    /// Under a heavy load a snapshot rewrites most of the state, and would take more of the disk than the log and the
    /// history together. So it waits for about as many requests as the state has `rows`, and costs each one row.
    fn is_too_costly(&self, [last, header]: [&Header; 2], rows: u64) -> bool {
        let requests = u128::from(header.requests_total.saturating_sub(last.requests_total));
        let passed = Duration::from_micros(header.time.0.saturating_sub(last.time.0));
        let milestone = u128::from(self.requests);
        let heavy = HEAVY_MILESTONES * milestone / if rows < VAST_ROWS { 1 } else { 2 };
        // Replicas may count the rows some blocks apart.
        requests < 1 << rows.max(1).ilog2()
            && requests < HEAVY_MILESTONES_SKIPPED_MAX * milestone
            && requests * self.period.as_micros() > heavy * passed.as_micros()
    }

    /// Whether `header`, which follows `parent`, gets a snapshot, when `last` got the last one.
    pub(crate) fn is_due(&self, [last, parent, header]: [&Header; 3], rows: u64) -> bool {
        let (requests, blocks) = (u128::from(self.requests), u128::from(self.blocks.max(1)));
        let milestone = |header: &Header| {
            let by_requests = u128::from(header.requests_total) * blocks / requests;
            (by_requests + u128::from(header.height.0)) / blocks
        };
        let period =
            |header: &Header| u128::from(header.time.0).checked_div(self.period.as_micros());
        let rested = period(header).is_none_or(|now| Some(now) != period(last))
            || milestone(header) > milestone(last) + MILESTONES_SKIPPED_MAX;
        // A snapshot records its timeline, so a new timeline's first block gets one.
        let begins_timeline = header.term.timeline() != parent.term.timeline();
        begins_timeline
            || milestone(header) > milestone(parent)
                && rested
                && !self.is_too_costly([last, header], rows)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::{Height, Timestamp};

    use super::*;

    /// The snapshots taken in ten minutes of 500 blocks a second.
    fn snapshots(schedule: Schedule, rate: u64, block_us: u64, rows: u64) -> usize {
        let header = |height| Header {
            height: Height(height),
            time: Timestamp(height * block_us),
            requests_total: height * rate / 500,
            ..Header::default()
        };
        let mut last = header(0);
        let mut take = |&height: &u64| {
            let due = schedule.is_due([&last, &header(height - 1), &header(height)], rows);
            last = if due { header(height) } else { last };
            due
        };
        (1..=300_000).filter(&mut take).count()
    }

    #[test]
    fn snapshots_follow_the_load_within_bounds() {
        for (what, rate, block_us, expected) in [
            ("peak", 60_000, 2000, 38),
            ("empty blocks", 0, 2000, 4),
            ("a million a second", 1_000_000, 2000, 39),
            ("the same with a stuck clock", 1_000_000, 0, 36),
        ] {
            assert_eq!(
                snapshots(Schedule::default(), rate, block_us, 3_000_000),
                expected,
                "{what}"
            );
        }
        assert_eq!(snapshots(Schedule::every_blocks(1000), 60_000, 0, 1 << 40), 300);
    }

    #[test]
    fn only_a_heavy_load_on_a_large_state_makes_them_rarer() {
        for (what, rate, block_us, rows, expected) in [
            ("the daily peak, with a full table of ids", 120_000, 2000, 37_000_000, 39),
            ("a large ledger at that peak", 120_000, 2000, 283_000_000, 39),
            ("one for each 33 million requests", 500_000, 2000, 43_000_000, 8),
            ("one for each 84 million", 1_000_000, 2000, 283_000_000, 7),
            ("the same if a slow disk holds the load back", 400_000, 2000, 283_000_000, 2),
            ("and if a snapshot holds it back further", 200_000, 2000, 283_000_000, 1),
            ("but not for a smaller state", 200_000, 2000, 43_000_000, 39),
            ("a stuck clock", 1_000_000, 0, 283_000_000, 7),
        ] {
            assert_eq!(snapshots(Schedule::default(), rate, block_us, rows), expected, "{what}");
        }
    }
}
