//! The pace of the bulk lanes.
//!
//! A lane of its own keeps a vote from waiting behind a snapshot in a socket, but not in the queue of
//! the site's uplink, which TCP fills if it is let. So all bulk together keeps one [pace](BulkPace).
//! A [large](large_message_bytes) block or batch counts as bulk in this, so that heartbeats pass it.

use std::{io, sync::Arc, time::Duration};

use kestrel_replica::{BulkPace, large_message_bytes};
use parking_lot::Mutex;
use tokio::{
    io::AsyncWrite,
    time::{Instant, sleep_until},
};

use super::wire::{self, TrafficClass};

/// Timers are this coarse, so a slice may go this much sooner to make up for the last.
const SLACK: Duration = Duration::from_millis(2);
/// Each slice is a packet at least, and a smaller one would be mostly headers.
const SLICE_BYTES_MIN: usize = 1100;

/// The pace that a link keeps for messages of at least `bytes_min`.
pub(super) struct Pace {
    pub(super) limiter: Arc<BulkLimiter>,
    pub(super) bytes_min: usize,
}

pub(super) struct BulkLimiter {
    bytes_per_ms: usize,
    process_clock: Instant,
    pace: Mutex<BulkPace>,
}

impl BulkLimiter {
    pub(super) fn new(link_mbit: u32) -> Self {
        let bytes_per_ms = link_mbit.max(1) as usize * 1000 / 8 / 2;
        let pace = Mutex::new(BulkPace::new(2000 * bytes_per_ms as u64, SLACK));
        Self { bytes_per_ms, process_clock: Instant::now(), pace }
    }

    /// Counts a message that is not bulk. A large one is counted as it is written.
    pub(super) fn on_urgent(&self, bytes: usize) {
        if bytes < self.large_bytes() {
            self.pace.lock().on_urgent(self.process_clock.elapsed(), bytes);
        }
    }

    fn large_bytes(&self) -> usize {
        large_message_bytes(2000 * self.bytes_per_ms as u64) as usize
    }

    /// What a lane of this class must pace.
    pub(super) fn pace(self: &Arc<Self>, traffic_class: TrafficClass) -> Option<Pace> {
        let bytes_min = match traffic_class {
            TrafficClass::Bulk => 0,
            TrafficClass::Urgent => self.large_bytes(),
            TrafficClass::Signal => return None,
        };
        Some(Pace { limiter: self.clone(), bytes_min })
    }

    /// Writes a millisecond's worth at a time, in turn with the other links.
    pub(super) async fn write(
        &self,
        writer: &mut (impl AsyncWrite + Unpin),
        bytes: &[u8],
    ) -> io::Result<()> {
        for slice in bytes.chunks(self.bytes_per_ms.max(SLICE_BYTES_MIN)) {
            let turn = self.take_turn(Instant::now(), slice.len());
            if turn > Instant::now() {
                sleep_until(turn).await;
            }
            wire::write(writer, slice).await?;
        }
        Ok(())
    }

    /// When this many bytes may be written.
    fn take_turn(&self, now: Instant, bytes: usize) -> Instant {
        let (mut pace, time) = (self.pace.lock(), now - self.process_clock);
        let wait = pace.wait(time);
        pace.on_bulk(time, bytes);
        now + wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_takes_half_of_a_thin_link_too() {
        let (bulk_limiter, now) = (BulkLimiter::new(10), Instant::now() + Duration::from_secs(1));
        let last = (0..=1000).map(|_| bulk_limiter.take_turn(now, 625)).last();
        assert_eq!(last, Some(now + Duration::from_secs(1) - SLACK));
    }

    #[test]
    fn bulk_takes_half_of_the_link_and_saves_nothing_up() {
        let bulk_limiter = BulkLimiter::new(1000);
        for idle_s in [1, 100] {
            let now = Instant::now() + Duration::from_secs(idle_s);
            let last = (0..=1000).map(|_| bulk_limiter.take_turn(now, 62_500)).last();
            assert_eq!(last, Some(now + Duration::from_secs(1) - SLACK));
        }
    }
}
