//! A machine's wall clock, which is never quite exact and may be set to any time.

use std::time::Duration;

use kestrel_types::Timestamp;

use crate::rng::{Rng, ms};

/// A clock is right within this of the true time, by docs/guarantees.md.
const ERROR_MAX: Duration = ms(100);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WallClock {
    error_us: i64,
    /// A peer may remember a wrong reading for as long as it runs, so a clock counts as wrong for good.
    was_ever_wrong: bool,
}

impl WallClock {
    pub(crate) fn read(self, true_time: Duration) -> Timestamp {
        Timestamp((true_time.as_micros() as u64).strict_add_signed(self.error_us))
    }

    pub(crate) fn was_ever_wrong(self) -> bool {
        self.was_ever_wrong
    }

    /// Sets it to a time that counts as right, and often only just.
    pub(crate) fn set_right(&mut self, rng: &mut Rng) {
        let error = if rng.chance(0.3) { ERROR_MAX } else { rng.up_to(ERROR_MAX) };
        self.set_off_by(error, rng);
    }

    /// Sets it ahead or back by up to two hours.
    pub(crate) fn set_wrong(&mut self, rng: &mut Rng) {
        self.set_off_by(rng.spread(ms(1), ms(7_200_000)), rng);
    }

    fn set_off_by(&mut self, error: Duration, rng: &mut Rng) {
        self.error_us = error.as_micros() as i64 * rng.pick(&[-1, 1]);
        self.was_ever_wrong |= error > ERROR_MAX;
    }
}
