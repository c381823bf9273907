//! A machine's raw monotonic clock, which drifts, and stands still while the machine is paused.

use std::{ops::Range, time::Duration};

use crate::{event_queue::Moment, rng::Rng};

/// The most that docs/guarantees.md lets it gain or lose, in parts in a million.
pub(crate) const DRIFT_PPM_MAX: u32 = 200;
/// A machine that loses no more than this must keep running, by docs/guarantees.md.
pub(crate) const LOST_TIME_MAX: Duration = Duration::from_millis(500);
const MILLION: u32 = 1_000_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct RawClock {
    drift_ppm: i32,
    /// The latest pause, which may not be over.
    pause: Range<Moment>,
    /// The length of all the earlier ones.
    lost_before: Duration,
    pub(crate) gain: Option<Gain>,
}

/// A faulty clock gains one `step` after each `interval`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Gain {
    pub(crate) since: Moment,
    pub(crate) step: Duration,
    pub(crate) interval: Duration,
}

impl RawClock {
    /// One that is exact, or as fast or as slow as is allowed.
    pub(crate) fn draw(rng: &mut Rng) -> Self {
        Self { drift_ppm: DRIFT_PPM_MAX as i32 * rng.pick(&[-1, 0, 1]), ..Self::default() }
    }

    pub(crate) fn read(&self, now: Moment) -> Duration {
        let steps =
            |gain: Gain| ((now - gain.since).as_micros() / gain.interval.as_micros()) as u32;
        let gained = self.gain.map_or(Duration::ZERO, |gain| steps(gain) * gain.step);
        (now - self.lost(now)) * MILLION.strict_add_signed(self.drift_ppm) / MILLION + gained
    }

    /// For how long the machine has been paused in all.
    pub(crate) fn lost(&self, now: Moment) -> Duration {
        self.lost_before + (now.min(self.pause.end) - self.pause.start)
    }

    /// Stands still from `now` until then, in place of any pause that is in force.
    pub(crate) fn pause(&mut self, now: Moment, until: Moment) {
        (self.lost_before, self.pause) = (self.lost(now), now..until);
    }
}
