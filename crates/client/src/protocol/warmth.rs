//! How a busy client keeps TCP's windows open on its spare connection. No IO: time is passed in.
//!
//! TCP sends 14 KB in its first round trip and doubles that in each next one. CUBIC forgets half of its window in each
//! timeout in which that goes unused. So a member that sends 4 MB a second would lose 200 ms more by a failover than a
//! small one, and its feed as much. It therefore sends its spare a padded ping in each such timeout, whose pong is as long.

use std::time::{Duration, Instant};

use kestrel_api::PADDING_BYTES_MAX;

use super::outbox::FIRST_FLIGHT_BYTES;

/// Linux's timeout is 200 ms more than the round trip.
const PERIOD: Duration = Duration::from_millis(180);
/// The part of a round trip's load that a ping carries. TCP allows twice what was last in flight, so the window is then
/// one doubling short of the load.
const SHARE: f64 = 0.25;

pub(super) struct Warmth {
    since: Instant,
    sent_bytes: usize,
    /// That of the last period's ping, or zero.
    padding_bytes: usize,
}

impl Warmth {
    pub(super) fn new(now: Instant) -> Self {
        Self { since: now, sent_bytes: 0, padding_bytes: 0 }
    }

    pub(super) fn sent(&mut self, bytes: usize) {
        self.sent_bytes += bytes;
    }

    pub(super) fn is_due(&self, now: Instant) -> bool {
        self.since + PERIOD <= now
    }

    /// Ends the period, and says how much padding to send to a spare with this round trip, if one can take any.
    pub(super) fn next_padding(&mut self, now: Instant, round_trip: Option<Duration>) -> usize {
        let share = SHARE * round_trip.unwrap_or_default().div_duration_f64(now - self.since);
        let wanted = ((self.sent_bytes as f64 * share) as usize).min(PADDING_BYTES_MAX);
        // Each ping must fit the window that the last has opened.
        let room = (2 * self.padding_bytes).max(FIRST_FLIGHT_BYTES);
        let padding_bytes = if wanted < FIRST_FLIGHT_BYTES { 0 } else { wanted.min(room) };
        *self = Self { since: now, sent_bytes: 0, padding_bytes };
        padding_bytes
    }
}
