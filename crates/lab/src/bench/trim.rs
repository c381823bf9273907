//! Bounds the history of a long run, as an archiver would, but keeps no copy.

use std::time::{Duration, Instant};

use kestrel_client::{Client, Error, Retention};
use kestrel_types::Height;

/// The replicas take a moment to delete, and their size says nothing until then.
const PAUSE: Duration = Duration::from_secs(2);

pub(super) struct Trimmer {
    bytes_max: u64,
    due: Instant,
}

impl Trimmer {
    pub(super) fn new(mib: u64) -> Self {
        Self { bytes_max: mib << 20, due: Instant::now() }
    }

    /// Raises the floor if the history is too large. The audit has read the log up to `checked`.
    pub(super) async fn trim(&mut self, operator: &Client, checked: Height) -> Result<(), Error> {
        if Instant::now() < self.due {
            return Ok(());
        }
        let Retention { floor, history_bytes, .. } = operator.retention().await?;
        let excess = 1.0 - self.bytes_max as f64 / history_bytes as f64;
        let height = Height(floor.0 + (checked.above(floor) as f64 * excess) as u64);
        if height > floor {
            match operator.header(Some(height)).await {
                // That floor came from a replica that lags.
                Err(Error::TooOld) => {}
                found => _ = operator.set_floor(height, found?.0.parent).await?,
            }
        }
        self.due = Instant::now() + PAUSE;
        Ok(())
    }
}
