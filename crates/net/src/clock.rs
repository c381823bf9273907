//! The clocks of the machine, as the replica reads them.

use std::time::{Duration, Instant, SystemTime};

use kestrel_replica::Clock;
use kestrel_types::Timestamp;
use nix::time::ClockId;

/// The process's clock, which starts when the process does.
#[derive(Clone, Copy)]
pub struct ProcessClock(pub Instant);

impl ProcessClock {
    /// Reads all three clocks.
    pub fn clock(self) -> Clock {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let raw = ClockId::CLOCK_MONOTONIC_RAW.now().expect("the system has this clock").into();
        Clock { monotonic: self.monotonic(), raw, wall: Timestamp(wall.as_micros() as u64) }
    }

    /// The time since the process started.
    pub fn monotonic(self) -> Duration {
        self.0.elapsed()
    }

    /// `None` if it is too far off ever to come.
    pub fn instant(self, monotonic: Duration) -> Option<Instant> {
        self.0.checked_add(monotonic)
    }
}
