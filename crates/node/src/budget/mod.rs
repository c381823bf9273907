//! The one budget for all background work on a replica's disk: snapshots, the copy of history, indexes, the scrub and
//! deletions.
//!
//! Every vote waits for a sync of the log, and a disk serves its requests in order. So background work goes a slice at
//! a time, and a task takes a slice for one of two reasons.
//!
//! - **It is its turn.** All tasks share one rate, which follows the log's syncs as LEDBAT follows a link's delay. The
//!   rate grows while it is used and those syncs are as fast as on a calm disk, and is halved when they are late. So
//!   nobody has to say how fast the disk is.
//! - **It is behind its schedule.** A task whose backlog can grow has the most even pace that bounds it, and keeps to
//!   that whatever the rate is. A snapshot's follows time and memory, as a checkpoint's does in PostgreSQL. That of the
//!   history's indexes follows what is appended. A task is also behind while a peer waits for it, or the disk is short
//!   of the room that it would free.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;

/// The rate in bytes a second where it starts, and however late the log is. Any disk that carries a ledger has this to spare.
const RATE_MIN: f64 = (16 << 20) as f64;
/// The rate changes once in this time. No slice counts for longer, so that none keeps the other tasks waiting.
const PERIOD: Duration = Duration::from_millis(100);
/// It doubles in about a second, so the log is late in one period of twelve when the disk has no more to give.
const GROWTH: f64 = 17.0 / 16.0;
/// Syncs are late if they take half as long again as on a calm disk, and this much more.
const SLACK: Duration = Duration::from_micros(1500);
/// The time of a calm sync is the least of any period. It doubles in 14 s unless it is seen again, since a heavier load
/// makes the log's own writes larger.
const CALM_GROWTH: f64 = 1.005;
/// A turn that was not taken stays open for this long, to make up for a late timer.
const CREDIT: Duration = Duration::from_millis(5);
/// A slice may hold what the rate allows in this time, up to so many of the smallest slices.
const SLICE_TIME: Duration = Duration::from_millis(8);
const SLICE_BYTES_MIN: f64 = (256 << 10) as f64;
const SLICE_SCALE_MAX: usize = 8;
/// Freeing this many bytes counts as writing one. It costs much only where the file system tells the device.
pub(crate) const FREED_PER_BYTE: u64 = 4;

/// Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Budget(Arc<Mutex<State>>);

struct State {
    rate: f64,
    /// The end of the last turn that was given out.
    free_at: Duration,
    /// In seconds.
    calm_sync: f64,
    period: Period,
}

#[derive(Default)]
struct Period {
    began: Duration,
    bytes: u64,
    /// The sums of the log's syncs in seconds, and of their squares. More blocks wait for a longer sync, so the
    /// quotient is what a block sees.
    syncs: f64,
    squares: f64,
}

impl Default for State {
    fn default() -> Self {
        let (free_at, period) = Default::default();
        Self { rate: RATE_MIN, free_at, calm_sync: f64::INFINITY, period }
    }
}

impl State {
    fn advance(&mut self, now: Duration) {
        let length = now.saturating_sub(self.period.began);
        if length < PERIOD {
            return;
        }
        let Period { bytes, syncs, squares, .. } =
            std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
        let sync = (syncs > 0.0).then(|| squares / syncs);
        self.calm_sync = sync.map_or(self.calm_sync, |it| it.min(self.calm_sync * CALM_GROWTH));
        let factor = if sync.is_some_and(|it| it > 1.5 * self.calm_sync + SLACK.as_secs_f64()) {
            0.5
        } else if 2.0 * bytes as f64 >= self.rate * length.as_secs_f64() {
            GROWTH
        } else {
            // A rate that is not used is not tested either, and the next task would start with a burst.
            1.0 / (1.0 + (GROWTH - 1.0) * length.div_duration_f64(PERIOD))
        };
        self.rate = (self.rate * factor).max(RATE_MIN);
    }
}

impl Budget {
    /// Takes note of how long a sync of the log took.
    pub(crate) fn on_log_sync(&self, now: Duration, took: Duration) {
        let state = &mut *self.0.lock();
        state.period.syncs += took.as_secs_f64();
        state.period.squares += took.as_secs_f64() * took.as_secs_f64();
        state.advance(now);
    }

    /// The turns of one more task.
    pub(crate) fn turns(&self) -> Turns {
        Turns { budget: self.clone(), next: Duration::ZERO }
    }
}

/// One task's place in the queue for the [`Budget`]. The tasks that have work take turns.
pub(crate) struct Turns {
    budget: Budget,
    next: Duration,
}

impl Turns {
    /// When its next turn begins.
    pub(crate) fn next(&self) -> Duration {
        self.next
    }

    /// How many times its smallest slice a task may take at once. A fast disk is kept busy only by large ones.
    pub(crate) fn slice_scale(&self) -> usize {
        let bytes = self.budget.0.lock().rate * SLICE_TIME.as_secs_f64();
        ((bytes / SLICE_BYTES_MIN) as usize).clamp(1, SLICE_SCALE_MAX)
    }

    /// Counts the bytes that a slice has read and written. One that was taken out of turn delays nobody's turn, since
    /// the log's syncs show what it has left for the others.
    pub(crate) fn spend(&mut self, now: Duration, bytes: u64) {
        if bytes == 0 {
            return;
        }
        let state = &mut *self.budget.0.lock();
        state.advance(now);
        state.period.bytes += bytes;
        if now >= self.next {
            let length = Duration::from_secs_f64(bytes as f64 / state.rate).min(PERIOD);
            state.free_at = state.free_at.max(now.saturating_sub(CREDIT)) + length;
            self.next = state.free_at;
        }
    }

    /// Gives up its turns until this time.
    pub(crate) fn rest_until(&mut self, time: Duration) {
        self.next = self.next.max(time);
    }
}

#[cfg(test)]
mod tests;
