//! How much of the disk the history's caches may take: its skip indexes, and the index of ids as it is made again.
//!
//! The history can do without either, so neither may use the reserve that keeps the log and the blocks going.

use std::sync::atomic::{AtomicU64, Ordering};

use super::HistoryReader;
use crate::Disk;

/// The free bytes above the reserve, as last reported. There is no bound until somebody reports one.
pub(super) struct Room(AtomicU64);

impl Default for Room {
    fn default() -> Self {
        Self(AtomicU64::new(u64::MAX))
    }
}

impl Room {
    pub(super) fn bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    /// Counts these bytes as written until the next report, and says whether they fit.
    pub(super) fn take(&self, bytes: u64) -> bool {
        self.0
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |it| it.checked_sub(bytes))
            .is_ok()
    }
}

impl<D: Disk> HistoryReader<D> {
    /// Says how many bytes the disk has free above its reserve. Work on the history's caches waits until it fits.
    pub fn report_room(&self, bytes: u64) {
        self.shared.room.0.store(bytes, Ordering::Relaxed);
    }

    /// Whether the last report left no room.
    pub fn is_short_of_room(&self) -> bool {
        self.shared.room.bytes() == 0
    }
}
