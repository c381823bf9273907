//! How long a read stays with a replica that seems silent.
//!
//! On a thin line, a pong waits behind the very page that is being read. Each replica that is asked then seems
//! to fail, and the page would be dropped half way for ever. So a read that has lost three voters gives the
//! next a *grace*, in which silence does not count. That doubles with each further loss.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

/// This many voters may crash.
const LOSSES_WITHOUT_GRACE: u32 = 3;
const FIRST_GRACE: Duration = Duration::from_secs(12);
const DOUBLINGS_MAX: u32 = 10;
/// The failure detector adapts to shorter silences by itself.
const SLOW_READ: Duration = Duration::from_secs(2);
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// The grace that a client's reads have lately needed, and when. Each page would otherwise be lost three times first.
#[derive(Default)]
pub(crate) struct RecentGrace(Mutex<Option<(Duration, Instant)>>);

impl RecentGrace {
    /// The grace of a read that begins now.
    pub(crate) fn begin(&self) -> Grace<'_> {
        let recent = self.0.lock().filter(|(_, at)| at.elapsed() < REMEMBERED_FOR);
        let least = recent.map_or(Duration::ZERO, |(grace, _)| grace);
        Grace { recent: self, least, losses: AtomicU32::new(0) }
    }
}

/// The grace of one read, over all its attempts.
pub(crate) struct Grace<'a> {
    recent: &'a RecentGrace,
    least: Duration,
    losses: AtomicU32,
}

impl Grace<'_> {
    pub(crate) fn get(&self) -> Duration {
        let doublings = self.losses.load(Relaxed).checked_sub(LOSSES_WITHOUT_GRACE);
        let own = doublings.map(|it| FIRST_GRACE * (1 << it.min(DOUBLINGS_MAX)));
        own.unwrap_or_default().max(self.least)
    }

    /// An attempt was given up with no word from its replica.
    pub(crate) fn on_lost(&self) {
        self.losses.fetch_add(1, Relaxed);
    }

    /// An attempt was answered after this long.
    pub(crate) fn on_answered(&self, took: Duration) {
        if took > SLOW_READ && !self.get().is_zero() {
            *self.recent.0.lock() = Some((2 * took, Instant::now()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_grace_doubles_from_the_third_loss_and_is_kept_only_if_it_was_needed() {
        let recent = RecentGrace::default();
        let grace = recent.begin();
        grace.on_answered(Duration::from_secs(5));
        for seconds in [0, 0, 0, 12, 24] {
            assert_eq!(grace.get().as_secs(), seconds);
            grace.on_lost();
        }
        for (took_s, next_s) in [(1, 0), (5, 10), (1, 10)] {
            grace.on_answered(Duration::from_secs(took_s));
            assert_eq!(recent.begin().get().as_secs(), next_s);
        }
    }

    #[test]
    #[should_panic(expected = "a small read waits as long as a page")]
    fn a_slow_page_does_not_keep_other_reads_at_a_replica_that_hangs() {
        let recent = RecentGrace::default();
        let page = recent.begin();
        (0..LOSSES_WITHOUT_GRACE).for_each(|_| page.on_lost());
        page.on_answered(Duration::from_secs(4));
        assert!(recent.begin().get() <= SLOW_READ, "a small read waits as long as a page");
    }
}
