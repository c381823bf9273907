//! How much of one member's load the cluster drains through this gateway before callers give up.
//!
//! The budget has a lower bound, and goes by a rate that the leader only expects. A member could therefore queue
//! far more than becomes final within its callers' timeouts, and their retries would keep that queue full. So once
//! a batch has been late, its member is held to what has really drained in [`WAIT_MAX`] (Little's law).
//!
//! Only time in which blocks become final and the gateway serves counts. An outage or the gateway's own catch-up makes
//! every batch late, and says nothing of a queue.

use std::time::Duration;

/// A batch that takes longer than this is late.
const WAIT_MAX: Duration = Duration::from_secs(2);
/// Whatever makes batches late may be no queue of their member's, so each may hold this many transfers.
const TRANSFERS_MIN: u64 = 64;
/// A prompt batch raises the limit to at most this many times what was held, which doubles a credit that is used.
const GROWTH_MAX: u64 = 4;
/// The limit is lifted once it has been of no use for this long.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// The rest of a longer pause between two final blocks is an outage, or idleness.
const PAUSE_MAX: Duration = Duration::from_millis(500);

/// A clock that runs while blocks become final and the gateway serves.
#[derive(Default)]
pub(crate) struct Progress {
    elapsed: Duration,
    final_at: Duration,
}

impl Progress {
    pub(crate) fn on_final_block(&mut self, now: Duration, is_serving: bool) {
        if is_serving {
            self.elapsed += now.saturating_sub(self.final_at).min(PAUSE_MAX);
        }
        self.final_at = self.final_at.max(now);
    }

    pub(crate) fn elapsed(&self) -> Duration {
        self.elapsed
    }
}

#[derive(Default)]
pub(crate) struct Drain {
    transfers_max: u64,
    until: Duration,
}

impl Drain {
    /// The most transfers that the member should have pending.
    pub(crate) fn transfers_max(&self, now: Duration) -> u64 {
        if now < self.until { self.transfers_max } else { u64::MAX }
    }

    /// A batch is final after so much [`Progress`]. With it, the member had `held` this many transfers.
    pub(crate) fn on_final(&mut self, now: Duration, held: u64, took: Duration) {
        let drained = (held as f64 * WAIT_MAX.div_duration_f64(took)) as u64;
        if took > WAIT_MAX {
            (self.transfers_max, self.until) = (drained.max(TRANSFERS_MIN), now + KEPT_FOR);
        } else if now < self.until {
            // A batch that found no queue may have passed the other members', and so overstates the rate.
            self.transfers_max = self.transfers_max.max(drained.min(GROWTH_MAX * held));
            if took > WAIT_MAX / 4 {
                self.until = now + KEPT_FOR;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_late_batch_sets_a_limit_that_prompt_ones_raise_and_time_lifts() {
        let mut drain = Drain::default();
        for (held, took, limit) in [
            (60_000, SECOND, u64::MAX),
            (1, 20 * SECOND, TRANSFERS_MIN),
            (20_000, 20 * SECOND, 2_000),
            (1_000, SECOND, 2_000),
            (1, SECOND, 2_000),
            (1_000, Duration::ZERO, 4_000),
        ] {
            drain.on_final(SECOND, held, took);
            assert_eq!(drain.transfers_max(SECOND), limit);
        }
        assert_eq!(drain.transfers_max(SECOND + KEPT_FOR), u64::MAX);
    }

    #[test]
    fn an_outage_makes_no_batch_late() {
        let mut progress = Progress::default();
        progress.on_final_block(600 * SECOND, true);
        assert!(progress.elapsed() < WAIT_MAX / 2);
    }

    #[test]
    fn a_catch_up_makes_no_batch_late() {
        let mut progress = Progress::default();
        (1..=50).for_each(|tenth| progress.on_final_block(tenth * SECOND / 10, false));
        progress.on_final_block(51 * SECOND / 10, true);
        assert_eq!(progress.elapsed(), SECOND / 10);
    }
}
