//! How fast the history grows, which its segments' sizes and dates show as well after a restart as before.

use kestrel_types::{Height, Timestamp};

use super::HistoryReader;
use crate::Disk;

const DAY_US: u64 = 86_400_000_000;
/// A shorter history says too little of a day.
const SPAN_US_MIN: u64 = DAY_US / 24;
/// About so many of a day's segments are looked at, since a large ledger has 300,000.
const SAMPLES: usize = 512;

impl<D: Disk> HistoryReader<D> {
    /// About how much more its disk can take.
    pub fn free_bytes(&self) -> std::io::Result<u64> {
        self.shared.disk.free_bytes()
    }

    /// The bytes that the day up to `now` has added, with their share of all indexes. A history of less than a day
    /// is taken to go on as it has. `None` if it spans less than an hour, or is still being copied.
    pub fn bytes_per_day(&self, now: Timestamp) -> Option<u64> {
        let id_bytes = self.shared.id_index.read().stored_bytes();
        let catalog = self.shared.catalog.read();
        // A new ledger's blocks are dated zero until its clocks agree.
        let is_dated = |time: &Timestamp| *time > Timestamp(0);
        let began =
            catalog.segments_from(Height(0)).map(|it| it.summary.first_time).find(is_dated)?;
        let start = Timestamp(now.0.saturating_sub(DAY_US)).max(began);
        let span_us = now.0.saturating_sub(start.0);
        if span_us < SPAN_US_MIN || 100 * catalog.missing_blocks() > catalog.held_blocks() {
            return None;
        }
        let Some(first) = catalog.segment_at(start) else { return Some(0) };
        // Only a part of the first lies within the day.
        let (from, to) = (first.summary.first_time.0, first.summary.last_time.0);
        let share = if from < start.0 { (to - start.0) as f64 / (to - from) as f64 } else { 1.0 };
        let rest = catalog.segments_from(first.summary.last.next());
        let count = rest.len();
        let samples = Vec::from_iter(rest.step_by(1 + count / SAMPLES).map(|it| it.bytes()));
        let mean = samples.iter().sum::<u64>() as f64 / samples.len().max(1) as f64;
        let added = share * first.bytes() as f64 + count as f64 * mean;
        let all = catalog.extent().bytes;
        let with_indexes = (all + id_bytes) as f64 / (all - catalog.skips.bytes()) as f64;
        Some((added * with_indexes * DAY_US as f64 / span_us as f64) as u64)
    }
}
