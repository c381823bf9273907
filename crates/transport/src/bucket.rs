//! A token bucket that may be overdrawn.

use std::time::Duration;

/// Counts bytes against a rate. What must be sent anyway is charged too, so that the level stays
/// low for as long as more is offered than the rate allows.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bucket {
    bytes_per_second: f64,
    depth: f64,
    /// How far it is from full: at most twice the depth, so that an overload is soon forgotten.
    spent: f64,
    refilled_at: Duration,
}

impl Bucket {
    pub(crate) fn resize(&mut self, bytes_per_second: f64, depth: f64) {
        (self.bytes_per_second, self.depth) = (bytes_per_second, depth);
    }

    pub(crate) fn charge(&mut self, now: Duration, bytes: usize) {
        self.spent = (self.spent_at(now) + bytes as f64).min(2.0 * self.depth);
        self.refilled_at = self.refilled_at.max(now);
    }

    /// Whether `bytes` can be taken from the top `share` of it. Traffic that may use only a smaller
    /// share gives way to the rest.
    pub(crate) fn holds(&self, now: Duration, bytes: usize, share: f64) -> bool {
        self.spent_at(now) + (bytes as f64) < self.depth * share
    }

    fn spent_at(&self, now: Duration) -> f64 {
        let refill = now.saturating_sub(self.refilled_at).as_secs_f64() * self.bytes_per_second;
        (self.spent - refill).max(0.0)
    }
}
