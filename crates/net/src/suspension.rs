//! Notices that the machine was suspended. The monotonic clock then stands still, and the wall clock does not.
//!
//! A wall clock that is set ahead looks the same. A pause that stops both clocks goes unnoticed.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

/// The wall clock may gain this much in all before it counts as a suspension.
pub const UNNOTICED_MAX: Duration = Duration::from_millis(50);

/// Notices that the machine was suspended, by what its wall clock gains on its monotonic one.
pub struct SuspensionWatch(Mutex<Watch>);

struct Watch {
    /// The readings at which the wall clock was least far ahead, since the machine last woke.
    base: (Instant, SystemTime),
    awake_since: Instant,
}

/// Starts to watch now.
impl Default for SuspensionWatch {
    fn default() -> Self {
        let now = Instant::now();
        Self(Mutex::new(Watch { base: (now, SystemTime::now()), awake_since: now }))
    }
}

impl SuspensionWatch {
    /// Compares the clocks, and returns the moment since which the monotonic one is known to have run.
    pub fn awake_since(&self) -> Instant {
        // The clocks are read outside the lock, which the protocol's thread takes too.
        let (before, wall, after) = (Instant::now(), SystemTime::now(), Instant::now());
        self.0.lock().observe(before, wall, after)
    }
}

impl Watch {
    /// The wall clock was read between `before` and `after`, so a thread that is preempted sees no gain.
    fn observe(&mut self, before: Instant, wall: SystemTime, after: Instant) -> Instant {
        let (base_at, base_wall) = self.base;
        let expected = |at: Instant| base_wall + at.saturating_duration_since(base_at);
        if wall > expected(after) + UNNOTICED_MAX {
            (self.base, self.awake_since) = ((before, wall), self.awake_since.max(after));
        } else if before >= base_at && wall < expected(before) {
            self.base = (before, wall);
        }
        self.awake_since
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_gain_of_the_wall_clock_counts_as_a_suspension() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut watch = Watch { base: (start, SystemTime::UNIX_EPOCH), awake_since: start };
        for (what, before, wall, after, awake_since) in [
            ("both run", 1000, 1000, 1000, 0),
            ("the thread is preempted", 2000, 3000, 4000, 0),
            ("both run on", 5000, 5000, 5000, 0),
            ("a reading arrives late", 4500, 4500, 4500, 0),
            ("the wall clock is set back", 6000, 1000, 6000, 0),
            ("a suspension that is shorter than that step", 7000, 4000, 7000, 7000),
            ("a small gain", 8000, 5030, 8000, 7000),
            ("small gains add up", 9000, 6060, 9000, 9000),
        ] {
            let wall = SystemTime::UNIX_EPOCH + ms(wall);
            let found = watch.observe(start + ms(before), wall, start + ms(after));
            assert_eq!(found, start + ms(awake_since), "{what}");
        }
    }
}
