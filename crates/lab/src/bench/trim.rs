//! Bounds the history of a long run, as an archiver would, but keeps no copy.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use kestrel_client::{Client, Error, Retention};
use kestrel_types::Height;

/// The replicas take a moment to delete, and their size says nothing until then.
const PAUSE: Duration = Duration::from_secs(2);
/// Every load process has heard of a new `since` after this long.
const SINCE_KNOWN_AFTER_US: u64 = 3_000_000;

pub(super) struct Trimmer {
    bytes_max: u64,
    due: Instant,
    /// How far the audit had read the log at some times of the run. Later offers give at least that as `since`.
    checked: VecDeque<(u64, Height)>,
}

impl Trimmer {
    pub(super) fn new(mib: u64) -> Self {
        Self { bytes_max: mib << 20, due: Instant::now(), checked: VecDeque::new() }
    }

    pub(super) fn is_due(&self) -> bool {
        self.due <= Instant::now()
    }

    pub(super) fn note(&mut self, now_us: u64, checked: Height) {
        self.checked.push_back((now_us, checked));
    }

    /// Raises the floor if the history is too large. It keeps what a retry of a row due from `unfinished_from_us`
    /// on would need.
    pub(super) async fn trim(
        &mut self,
        operator: &Client,
        unfinished_from_us: u64,
    ) -> Result<(), Error> {
        self.due = Instant::now() + PAUSE;
        let is_old =
            |(at_us, _): &mut (u64, Height)| *at_us + SINCE_KNOWN_AFTER_US <= unfinished_from_us;
        let Some((_, checked)) = std::iter::from_fn(|| self.checked.pop_front_if(is_old)).last()
        else {
            return Ok(());
        };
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
        Ok(())
    }
}
