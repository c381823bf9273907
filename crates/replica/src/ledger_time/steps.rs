//! Adds up the steps of the wall clocks, so that many small ones carry the date no further than one jump may.

use std::time::Duration;

use kestrel_types::DATE_JUMP_MAX;

use super::hearsay::EXCESS_MAX;

/// Every `now` is a reading of the raw monotonic clock, and dates count from the Unix epoch.
#[derive(Default)]
pub(super) struct Steps {
    /// The first date that this process has followed since the last confirmation, and when it did.
    origin: Option<(Duration, Duration)>,
}

impl Steps {
    /// The latest date that needs no confirmation. The log or a peer has `reached` some date already. If that
    /// is beyond this process's own count, others have decided, and the count ends.
    pub(super) fn date_max(&self, reached: Duration, now: Duration) -> Duration {
        let own = self.limit(now).filter(|limit| reached <= *limit + EXCESS_MAX);
        own.unwrap_or(Duration::MAX).min(reached + DATE_JUMP_MAX)
    }

    /// The replica goes by this date.
    pub(super) fn follow(&mut self, date: Duration, now: Duration) {
        if self.limit(now).is_none_or(|limit| date > limit + EXCESS_MAX) {
            self.origin = Some((date, now));
        }
    }

    fn limit(&self, now: Duration) -> Option<Duration> {
        self.origin.map(|(date, at)| date + now.saturating_sub(at) + DATE_JUMP_MAX)
    }
}
