//! Exponentially weighted moving averages.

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

/// An amount a second, mostly over the last `MEMORY_MS`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rate<const MEMORY_MS: u64 = 100> {
    per_second: f64,
    at: Duration,
}

impl<const MEMORY_MS: u64> Rate<MEMORY_MS> {
    const MEMORY: Duration = Duration::from_millis(MEMORY_MS);

    pub(crate) fn add(&mut self, amount: u64, now: Duration) {
        let per_second = self.decayed(now) + amount as f64 / Self::MEMORY.as_secs_f64();
        *self = Self { per_second, at: now };
    }

    pub(crate) fn get(self, now: Duration) -> u64 {
        self.decayed(now) as u64
    }

    fn decayed(self, now: Duration) -> f64 {
        self.per_second * (-now.saturating_sub(self.at).div_duration_f64(Self::MEMORY)).exp()
    }
}
