//! The client's failure detector: how long a replica that owes something may be silent.
//!
//! The timeout is twice the longest recent silence that turned out to be only a delay. So each false
//! alarm at least doubles it, as in Chandra and Toueg's eventually perfect detector. It is one for
//! all replicas, since what delays one usually delays them all, and a client that goes from each to
//! the next only adds to that. For the same reason, departures have a budget.

use std::time::{Duration, Instant};

use kestrel_api::KEEP_ALIVE;

use super::line::Line;

/// A replica sends a keep-alive every 50 ms while it owes an answer. This allows for losing two, and grows
/// likewise if the replica announces a longer pause.
const TIMEOUT_MIN: Duration = Duration::from_millis(170);
const TIMEOUT_MAX: Duration = Duration::from_secs(4);
/// How fast a long silence is forgotten.
const HALF_LIFE: Duration = Duration::from_secs(2);
/// The client may leave this many silent replicas in a row, which is as many as may crash,
const DEPARTURES_IN_A_ROW: u32 = 3;
/// and after that one in each such time.
const DEPARTURE_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct Detector {
    /// The longest recent silence, as it stood at `peak_at`.
    peak: Duration,
    peak_at: Instant,
    /// When the budget of departures will be full again.
    rested_at: Instant,
    pub(super) line: Line,
}

impl Detector {
    pub(super) fn new(now: Instant) -> Self {
        Self { peak: Duration::ZERO, peak_at: now, rested_at: now, line: Line::default() }
    }

    /// A replica has spoken after being silent this long.
    pub(super) fn on_silence_ended(&mut self, now: Instant, silence: Duration) {
        // Shorter ones change nothing, and nearly all are shorter.
        if 2 * silence > TIMEOUT_MIN {
            (self.peak, self.peak_at) = (self.peak(now).max(silence.min(TIMEOUT_MAX / 2)), now);
        }
    }

    /// When to give up on a replica whose next message could have come from `since` on.
    pub(super) fn deadline(&self, since: Instant, keep_alive: Duration) -> Instant {
        let least = TIMEOUT_MIN + 3 * (keep_alive - KEEP_ALIVE);
        let reserve = DEPARTURE_INTERVAL * (DEPARTURES_IN_A_ROW - 1);
        let affordable = self.rested_at.saturating_duration_since(since).saturating_sub(reserve);
        since + (2 * self.peak(since)).max(least).max(affordable)
    }

    /// The client has given up on a replica for its silence.
    pub(super) fn on_departure(&mut self, now: Instant) {
        self.rested_at = self.rested_at.max(now) + DEPARTURE_INTERVAL;
        self.line.on_departure();
    }

    fn peak(&self, at: Instant) -> Duration {
        if self.peak.is_zero() {
            return Duration::ZERO;
        }
        let age = at.saturating_duration_since(self.peak_at);
        self.peak.mul_f64(0.5f64.powf(age.div_duration_f64(HALF_LIFE)))
    }
}
