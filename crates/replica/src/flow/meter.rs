//! Measures how many transfers an executor gets through in a second of work.

use std::time::Duration;

/// What is assumed until there is evidence: this many transfers in this many seconds. It weighs
/// about as much as one block at peak.
const PRIOR: (f64, f64) = (64.0, 0.000_256);
/// The part of the evidence that is kept at each heartbeat.
const KEPT: f64 = 7.0 / 8.0;

/// Transfers over busy time, both decaying exponentially. Heavy work outweighs light, so the
/// estimate follows a step in the load within a few blocks.
#[derive(Default)]
pub(crate) struct Meter {
    transfers: f64,
    busy_seconds: f64,
    /// Busy time has been counted up to here.
    counted_until: Duration,
    finished_at: Duration,
}

impl Meter {
    /// Takes note that the executor has finished a block that it was given at `since`.
    pub(crate) fn record(&mut self, now: Duration, since: Duration, transfers: u64) {
        self.count(now, since);
        self.transfers += transfers as f64;
        self.finished_at = now;
    }

    /// Runs at every heartbeat. A block in hand counts as it goes, so that an executor which is
    /// stuck shows as slow.
    pub(crate) fn decay(&mut self, now: Duration, busy_since: Option<Duration>) {
        self.count(now, busy_since.unwrap_or(now));
        self.transfers *= KEPT;
        self.busy_seconds *= KEPT;
    }

    /// When the executor last finished a block.
    pub(crate) fn finished_at(&self) -> Duration {
        self.finished_at
    }

    /// In transfers a second.
    pub(crate) fn rate(&self) -> u64 {
        ((self.transfers + PRIOR.0) / (self.busy_seconds + PRIOR.1)) as u64
    }

    fn count(&mut self, now: Duration, since: Duration) {
        self.busy_seconds += (now - since.max(self.counted_until)).as_secs_f64();
        self.counted_until = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn idle_time_does_not_count_and_time_in_a_queue_counts_once() {
        let mut meter = Meter::default();
        meter.record(1100 * MS, 1000 * MS, 10_000);
        meter.record(1200 * MS, 1000 * MS, 10_000);
        assert_eq!(meter.rate() / 1000, 100);
    }

    #[test]
    fn an_executor_that_is_stuck_shows_as_slow() {
        let mut meter = Meter::default();
        meter.record(100 * MS, Duration::ZERO, 100_000);
        (1..=30).for_each(|beat| meter.decay(100 * MS + beat * 30 * MS, Some(100 * MS)));
        assert!(meter.rate() < 10_000, "{}", meter.rate());
    }
}
