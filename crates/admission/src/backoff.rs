//! How much longer a gateway makes the send interval while a crowd's batches queue.
//!
//! Thousands of members send mostly batches of one, and each costs packets, a message and a signature on every
//! replica. So the cluster's capacity depends on the interval. The backoff is a proportional-integral controller of
//! the standing queue, as in PIE (RFC 8033). The proportional part drains a backlog, and ends with it. The integral
//! finds the interval at which the queue stops growing.
//!
//! Each try of a shorter interval ends in a queue, which falls on the largest members. So the integral is held for a
//! while before it leaks, and longer after each try that fails, unless the load has fallen. What is held is a margin
//! above the value at which the queue began. The value that the integral then reaches says only how long the trouble
//! lasted, which may have been a snapshot or cold caches.

use std::time::Duration;

/// A queue stands if it has lasted this many periods in a row, as in CoDel. The late answers of an election do not.
const STANDING_PERIODS: usize = 4;
/// A shorter one only waits for the next block.
const QUEUE_MIN: Duration = Duration::from_millis(4);
/// In a second the integral gains this many times a standing queue that grows. That of a stall only shrinks.
const GAIN: f64 = 4.0;
/// A longer queue counts as this plus a quarter of the integral, so that the backlog of a step does not wind it up.
const COUNTED_QUEUE_MAX: Duration = Duration::from_millis(30);
const HOLD_MIN: Duration = Duration::from_secs(8);
const HOLD_MAX: Duration = Duration::from_secs(128);
/// What is held is this many times the integral at which the queue began, and this much more.
const MARGIN: (f64, Duration) = (1.25, Duration::from_millis(25));
/// A queue that grows again sooner than this is still the same one.
const CALM_MIN: Duration = Duration::from_millis(300);
/// No more than this is held. At a longer interval, a try costs little beside the waiting that it may save.
const HELD_MAX: Duration = Duration::from_millis(100);
/// The load has fallen once it is this part of what made the queue.
const RELIEF: f64 = 0.75;
/// In a second the integral loses this part of itself: while the load lasts, and after it.
const LEAKS: (f64, f64) = (0.25, 3.0);
/// And this much besides, so that it ends.
const LEAK_MIN: Duration = Duration::from_millis(4);
/// Or this much, while it is above what is held. A try goes slowly, since the queue that ends it shows late.
const EXCESS_LEAK_MIN: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Backoff {
    /// The queue in each of the last periods, the newest first.
    queues: [Duration; STANDING_PERIODS],
    integral: Duration,
    /// How long ago the queue last grew, and at what load.
    calm_for: Duration,
    load: f64,
    hold: Duration,
    /// The most of the integral that is held.
    enough: Duration,
}

impl Backoff {
    /// The backoff after a period of this `length` with this `queue`, but not over `most`. The `load` is in messages
    /// a second, and zero if fewer of them would save little.
    pub(crate) fn next(
        &mut self,
        length: Duration,
        (queue, load): (Duration, f64),
        most: Duration,
    ) -> Duration {
        self.queues.rotate_right(1);
        self.queues[0] = queue;
        let standing = self.queues.into_iter().min().unwrap_or_default().saturating_sub(QUEUE_MIN);
        let seconds = length.as_secs_f64();
        if !standing.is_zero() && queue >= self.queues[STANDING_PERIODS - 1] {
            if self.calm_for >= self.hold {
                let has_failed = !self.integral.is_zero();
                self.hold = if has_failed { (4 * self.hold).min(HOLD_MAX) } else { HOLD_MIN };
            }
            if self.calm_for >= CALM_MIN || self.integral.is_zero() {
                self.enough = (self.integral.mul_f64(MARGIN.0) + MARGIN.1).min(HELD_MAX);
            }
            let counted = standing.min(COUNTED_QUEUE_MAX + self.integral / 4);
            self.integral += counted.mul_f64(GAIN * seconds);
            (self.calm_for, self.load) = (Duration::ZERO, load);
        } else if standing.is_zero() {
            self.calm_for += length;
            let is_relieved = load <= RELIEF * self.load;
            let is_held = !is_relieved && self.calm_for < self.hold;
            let held = if is_held { self.integral.min(self.enough) } else { Duration::ZERO };
            let kept = (-seconds * if is_relieved { LEAKS.1 } else { LEAKS.0 }).exp();
            let least = if self.integral > self.enough { EXCESS_LEAK_MIN } else { LEAK_MIN };
            let kept = self.integral.mul_f64(kept).saturating_sub(least.mul_f64(seconds));
            self.integral = kept.max(held);
        }
        self.integral = self.integral.min(most);
        (standing + self.integral).min(most)
    }
}
