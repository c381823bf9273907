//! How much of the time since the last stamp a leader's voters can be asked to accept, if the dates do not show it.
//!
//! Voters may have restarted while no majority of the clocks was heard to agree, and then have counted none of
//! the time before. Their [tolerance](super::bounds::TOLERANCE) allows for the minute between two blocks.

use std::time::Duration;

use super::TICK_INTERVAL_MAX;

/// Every time is a reading of the raw monotonic clock.
pub(super) struct Contact {
    /// When the clocks were last consulted.
    consulted_at: Duration,
    /// When they last did not agree, or the stamp came.
    parted_at: Duration,
    /// For how long they had agreed between the stamp and then.
    earlier: Duration,
}

impl Contact {
    /// From a new stamp or a start on.
    pub(super) fn new(now: Duration) -> Self {
        Self { consulted_at: now, parted_at: now, earlier: Duration::ZERO }
    }

    pub(super) fn note(&mut self, do_clocks_agree: bool, now: Duration) {
        let last = std::mem::replace(&mut self.consulted_at, now);
        if !do_clocks_agree {
            let agreed_for = last.saturating_sub(std::mem::replace(&mut self.parted_at, now));
            self.earlier = (self.earlier + agreed_for).min(TICK_INTERVAL_MAX);
        }
    }

    /// The time from which on all may be counted.
    pub(super) fn since(&self) -> Duration {
        self.parted_at.saturating_sub(self.earlier)
    }
}
