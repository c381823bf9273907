//! How much of a file may be on its way at once, as in TCP's slow start.
//!
//! Each request has the client's deadline from when it is queued, so a thin line must not be given more than it carries
//! in a part of that.

use std::time::Duration;

use kestrel_types::{Operation, codec};
use parking_lot::Mutex;

/// A line of 256 kbit/s carries this in half a second.
const FIRST_BYTES: usize = 16 << 10;
/// Once so much has been asked for, the rest is sent without rounds.
const OPEN_BYTES: usize = 2 << 20;
/// A round should take about this long. A client that leaves a slow gateway sends the round again, up to three times.
const ROUND: Duration = Duration::from_secs(1);
const GROWTH_MAX: f64 = 32.0;
/// What a request takes on the line besides its operation.
const REQUEST_BYTES: usize = 32;

/// What the runs of one sender have learned of its line.
pub(super) struct Pace(Mutex<Round>);

#[derive(Clone, Copy)]
struct Round {
    bytes: usize,
    /// That of the round before.
    bytes_per_second: f64,
}

impl Default for Pace {
    fn default() -> Self {
        Self(Mutex::new(Round { bytes: FIRST_BYTES, bytes_per_second: 0.0 }))
    }
}

impl Pace {
    /// How many of these operations make the next round, and their size if that is not all of them.
    pub(super) fn round<'a>(
        &self,
        operations: impl ExactSizeIterator<Item = &'a Operation>,
    ) -> (usize, Option<usize>) {
        let (count, bytes_max, mut bytes) = (operations.len(), self.0.lock().bytes, 0);
        let is_full = |it: &Operation| {
            bytes += REQUEST_BYTES + codec::encoded_len(it);
            bytes >= bytes_max
        };
        let taken = operations.take_while(|_| bytes_max < OPEN_BYTES).position(is_full);
        taken.map_or((count, None), |last| (last + 1, Some(bytes)))
    }

    /// Takes note that a full round was answered in this time.
    pub(super) fn note(&self, bytes: usize, took: Duration) {
        let mut round = self.0.lock();
        let bytes_per_second = bytes as f64 / took.as_secs_f64();
        // If more has taken no longer, the time goes to the ledger and not to the line.
        let least = if bytes_per_second > 1.5 * round.bytes_per_second { 2.0 } else { 0.5 };
        let growth = ROUND.div_duration_f64(took).clamp(least, GROWTH_MAX);
        *round =
            Round { bytes: ((bytes as f64 * growth) as usize).max(FIRST_BYTES), bytes_per_second };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time of each round until the line is open, or else of the first twenty.
    fn rounds(bytes_per_second: f64, latency_s: f64) -> Vec<f64> {
        let pace = Pace::default();
        let round = |_| {
            let bytes = Some(pace.0.lock().bytes).filter(|it| *it < OPEN_BYTES)?;
            let took = latency_s + bytes as f64 / bytes_per_second;
            pace.note(bytes, Duration::from_secs_f64(took));
            Some(took)
        };
        (0..20).map_while(round).collect()
    }

    #[test]
    fn a_thin_line_gets_short_rounds_and_a_wide_one_few_however_slow_the_ledger() {
        let thin = rounds(32e3, 0.1);
        assert!(thin.len() == 20 && thin.iter().all(|it| *it < 2.0), "{thin:?}");
        assert_eq!(rounds(1e8, 0.01).len(), 2);
        assert_eq!(rounds(1e8, 0.15).len(), 3);
        assert_eq!(rounds(1e8, 3.0).len(), 7);
    }
}
