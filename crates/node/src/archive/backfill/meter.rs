//! How fast the history is being copied, and how long the rest will take.

use std::time::Duration;

use kestrel_store::history::CopyProgress;

/// Each tick's figures count this much less than the next one's, so the last ten seconds matter.
const DECAY: f64 = 0.99;

#[derive(Default)]
pub(super) struct Meter {
    copied_bytes: u64,
    /// Decaying sums, since the history was last whole.
    blocks: f64,
    bytes: f64,
    seconds: f64,
    ticked_at: Option<Duration>,
}

impl Meter {
    pub(super) fn record(&mut self, blocks: usize, bytes: usize) {
        self.copied_bytes += bytes as u64;
        self.blocks += blocks as f64;
        self.bytes += bytes as f64;
    }

    pub(super) fn tick(&mut self, now: Duration, held_blocks: u64, left: u64) -> CopyProgress {
        let copied_bytes = self.copied_bytes;
        if left == 0 {
            *self = Self { copied_bytes, ..Self::default() };
            return CopyProgress { copied_bytes, ..CopyProgress::default() };
        }
        let elapsed = self.ticked_at.replace(now).map_or(Duration::ZERO, |then| now - then);
        self.seconds += elapsed.as_secs_f64();
        for sum in [&mut self.blocks, &mut self.bytes, &mut self.seconds] {
            *sum *= DECAY;
        }
        let is_moving = self.blocks >= 1.0 && self.seconds > 0.0;
        CopyProgress {
            copied_bytes,
            percent: (100 * u128::from(held_blocks) / u128::from(held_blocks + left)) as u8,
            bytes_per_second: if is_moving { (self.bytes / self.seconds) as u64 } else { 0 },
            seconds_left: is_moving
                .then(|| (left as f64 * self.seconds / self.blocks).ceil() as u64),
        }
    }
}
