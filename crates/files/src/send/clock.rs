//! How far the ledger's date is known to be ahead of this machine's clock.
//!
//! An instant payment's time counts by its sender's clock, and the ledger compares its deadline with its own date. Without
//! this lead, a slow clock here or a date that is ahead there would have payments refused within their time.

use std::time::{Duration, Instant};

use jiff::{SignedDuration, Timestamp};
use kestrel_types::{Header, Height};
use parking_lot::Mutex;

use super::age;

#[derive(Default)]
pub(super) struct LedgerClock(Mutex<Option<Reading>>);

#[derive(Clone, Copy)]
struct Reading {
    /// Of the newest block.
    height: Height,
    at: Instant,
    /// The ledger's clock had at least this date then.
    date: Timestamp,
}

impl Reading {
    /// The reading that follows this one if the newest block is so.
    fn next(self, newest: Self) -> Self {
        let passed = newest.at.saturating_duration_since(self.at);
        let later = |date: Timestamp| date.saturating_add(passed).unwrap_or(date);
        // A new block is no older than the last reading, which corrects for a date that has stood still.
        let date = match newest.height > self.height {
            true => later(self.date).clamp(newest.date, later(newest.date)),
            false => later(self.date),
        };
        Self { date, ..newest }
    }
}

impl LedgerClock {
    /// Takes note of the newest header, which was read just now.
    pub(super) fn note(&self, newest: &Header) {
        let newest =
            Reading { height: newest.height, at: Instant::now(), date: age::time(newest.time) };
        let mut last = self.0.lock();
        *last = Some(last.map_or(newest, |last| last.next(newest)));
    }

    /// It is zero where the two clocks agree.
    pub(super) fn lead(&self) -> Duration {
        let Some(Reading { at, date, .. }) = *self.0.lock() else { return Duration::ZERO };
        let passed = SignedDuration::try_from(at.elapsed()).unwrap_or_default();
        Duration::try_from(date.duration_since(Timestamp::now()) + passed).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_date_runs_on_while_the_ledger_is_idle_and_follows_one_that_stands_still() {
        let start = Instant::now();
        let reading = |(height, at_s, date_s)| Reading {
            height: Height(height),
            at: start + Duration::from_secs(at_s),
            date: Timestamp::from_second(date_s).unwrap(),
        };
        let mut last = reading((1, 0, 100));
        for (newest, date_s) in [
            ((1, 30, 100), 130),
            ((2, 35, 131), 135),
            ((3, 40, 150), 150),
            ((4, 45, 150), 155),
            ((5, 50, 150), 155),
        ] {
            last = last.next(reading(newest));
            assert_eq!(last.date.as_second(), date_s);
        }
    }
}
