//! How long a large message may take to leave, if the client's own line seems thin.
//!
//! A gateway owes no keep-alive until a whole message has come. On a thin line each one would therefore seem silent,
//! and the batch would go to the next over the same line, for ever. So a client that has left several in a row
//! with no reply suspects its line, and allows for the size of its messages. That doubles with each further departure.

use std::time::{Duration, Instant};

/// This many replicas may crash.
const DEPARTURES_MIN: u32 = 3;
const DOUBLINGS_MAX: u32 = 4;
/// The rate that is first assumed. The budget of departures already allows for a second's worth.
const BYTES_PER_SECOND: usize = 8_000;
const FIRST_ALLOWANCE_MAX: Duration = Duration::from_secs(12);
/// A silence that was allowed for and lasted this long bears the suspicion out.
const SLOW_UPLOAD: Duration = Duration::from_millis(250);
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Line {
    departures: u32,
    slow_at: Option<Instant>,
    /// The longest of the silences that have borne the suspicion out.
    slowest: Option<Duration>,
}

impl Line {
    pub(crate) fn seems_thin(&self) -> bool {
        self.departures >= DEPARTURES_MIN
    }

    /// The silence that a message of this size explains.
    pub(crate) fn allowance(&self, bytes: usize) -> Duration {
        // Earlier copies may still take half of the line.
        let first =
            Duration::from_secs(2 * (bytes / BYTES_PER_SECOND) as u64).min(FIRST_ALLOWANCE_MAX);
        let first = self.slowest.filter(|_| !first.is_zero()).map_or(first, |it| 3 * it);
        let doublings = self.departures.checked_sub(DEPARTURES_MIN);
        doublings.map_or(Duration::ZERO, |it| first * (1 << it.min(DOUBLINGS_MAX)))
    }

    pub(super) fn on_departure(&mut self) {
        self.departures = self.departures.saturating_add(1);
    }

    pub(super) fn on_silence_ended(
        &mut self,
        now: Instant,
        silence: Duration,
        allowance: Duration,
    ) {
        if (SLOW_UPLOAD..allowance).contains(&silence) {
            (self.slow_at, self.slowest) = (Some(now), self.slowest.max(Some(silence)));
        }
    }

    pub(super) fn on_reply(&mut self, now: Instant) {
        if self.slow_at.is_none_or(|at| at + REMEMBERED_FOR <= now) {
            *self = Self::default();
        } else {
            self.departures = self.departures.min(DEPARTURES_MIN);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_messages_are_allowed_for_from_the_third_departure_until_none_has_been_slow() {
        let (mut line, now) = (Line::default(), Instant::now());
        for seconds in [0, 0, 10, 20] {
            line.on_departure();
            assert_eq!([40_000, 500].map(|bytes| line.allowance(bytes).as_secs()), [seconds, 0]);
        }
        line.on_silence_ended(now, Duration::from_secs(5), line.allowance(40_000));
        line.on_reply(now);
        assert!(line.seems_thin());
        line.on_reply(now + REMEMBERED_FOR);
        assert!(!line.seems_thin());
    }
}
