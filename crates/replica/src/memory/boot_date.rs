//! The date at which a raw clock said zero, by a wall clock. Lost time makes it later.

use kestrel_types::Timestamp;

use crate::clocks::{DRIFT_DIVISOR, LOST_TIME_MAX};

/// One sighting of a machine's boot date.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct BootDate {
    pub(super) ms: i64,
    /// The machine's raw clock when it was seen.
    pub(super) at_ms: u64,
}

impl BootDate {
    pub(super) fn of(wall: Timestamp, raw_ms: u64) -> Self {
        Self { ms: ((wall.0 / 1000) as i64).saturating_sub_unsigned(raw_ms), at_ms: raw_ms }
    }

    /// Whether a later sighting shows no lost time. A time service steers only the wall clock, so the two drift.
    pub(super) fn admits(self, later: Self) -> bool {
        let drift_ms = later.at_ms.saturating_sub(self.at_ms) / DRIFT_DIVISOR;
        self.ms.abs_diff(later.ms) <= LOST_TIME_MAX.as_millis() as u64 + drift_ms
    }

    /// Whether a later sighting shows lost time.
    pub(super) fn is_overtaken_by(self, later: Self) -> bool {
        later.ms > self.ms && !self.admits(later)
    }

    /// Whether two sightings of about the same moment agree.
    pub(super) fn is_near(self, other: Self) -> bool {
        self.admits(Self { at_ms: self.at_ms, ..other })
    }

    /// By how much the dates that the two admit can differ.
    pub(super) fn error_ms(self, other: Self) -> u64 {
        self.ms.abs_diff(other.ms).saturating_add(self.at_ms.abs_diff(other.at_ms) / DRIFT_DIVISOR)
    }
}
