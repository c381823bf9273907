//! How long a client has been without a usable replica.

use std::time::{Duration, Instant};

/// The time before the first usable replica is no outage.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outages {
    has_usable: bool,
    /// When it lost its last usable replica, if it has none.
    lost_at: Option<Instant>,
    /// The longest outage that has ended.
    longest: Duration,
}

impl Outages {
    pub(crate) fn note(&mut self, now: Instant, has_usable: bool) {
        if std::mem::replace(&mut self.has_usable, has_usable) && !has_usable {
            self.lost_at = Some(now);
        } else if let Some(lost_at) = self.lost_at.take_if(|_| has_usable) {
            self.longest = self.longest.max(now - lost_at);
        }
    }

    /// The present one included.
    pub(crate) fn longest(&self) -> Duration {
        self.longest.max(self.lost_at.map_or(Duration::ZERO, |at| at.elapsed()))
    }
}
