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

    /// Sets it ahead or back by up to two hours, or now and then by days.
    pub(crate) fn set_wrong(&mut self, rng: &mut Rng) {
        let days = if rng.chance(0.25) { rng.within(2..=400) } else { 0 };
        let error = Duration::from_hours(24 * days) + rng.spread(ms(1), ms(7_200_000));
        self.set_off_by(error, rng);
    }

    /// It has stood still for this long, or is set back by as much.
    pub(crate) fn lose(&mut self, time: Duration) {
        self.error_us -= time.as_micros() as i64;
        self.was_ever_wrong = true;
    }

    fn set_off_by(&mut self, error: Duration, rng: &mut Rng) {
        self.error_us = error.as_micros() as i64 * rng.pick(&[-1, 1]);
        self.was_ever_wrong |= error > ERROR_MAX;
    }
}
