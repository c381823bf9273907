//! An exponentially weighted moving average of times.

use std::time::Duration;

/// It mostly reflects the last eight samples, as TCP's smoothed round trip does.
#[derive(Clone, Copy, Default)]
pub(crate) struct Average(Duration);

impl Average {
    pub(crate) fn add(&mut self, sample: Duration) {
        self.0 = (self.0 * 7 + sample) / 8;
    }

    pub(crate) fn get(self) -> Duration {
        self.0
    }
}
