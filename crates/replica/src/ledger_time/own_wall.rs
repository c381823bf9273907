//! Compares the raw monotonic clock with the same machine's wall clock, for a replica with too few peers to outvote it.
//!
//! A wall clock that is set back looks just like a raw one that gains. So this may only take time off a count.

use std::time::Duration;

use super::since_epoch;
use crate::{
    clocks::{DRIFT_DIVISOR, LOST_TIME_MAX},
    interface::Clock,
};

pub(super) struct OwnWall {
    /// The least that the wall clock could have said at this reading of the raw one, had the two kept pace.
    least: Duration,
    raw: Duration,
}

impl OwnWall {
    pub(super) fn new(clock: Clock) -> Self {
        Self { least: since_epoch(clock.wall), raw: clock.raw }
    }

    /// Returns what the raw clock has gained, once that is more than a live migration explains.
    pub(super) fn read(&mut self, clock: Clock) -> Option<Duration> {
        let (passed, wall) = (clock.raw.saturating_sub(self.raw), since_epoch(clock.wall));
        let least = self.least + passed - passed / DRIFT_DIVISOR as u32;
        let gain = least.checked_sub(wall).filter(|gain| *gain > LOST_TIME_MAX);
        *self = Self { least: if gain.is_some() { wall } else { least.max(wall) }, raw: clock.raw };
        gain
    }
}
