//! Histograms of microseconds, as load processes pass them on and as reports show them.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Each recorded value, and how often it occurred.
#[derive(Serialize, Deserialize)]
pub(super) struct Recorded(Vec<(u64, u64)>);

impl From<&Histogram<u64>> for Recorded {
    fn from(histogram: &Histogram<u64>) -> Self {
        let recorded = histogram.iter_recorded();
        Self(recorded.map(|it| (it.value_iterated_to(), it.count_at_value())).collect())
    }
}

/// How many values all the parts have, and their median and p99 in milliseconds.
pub(super) fn summarize<'a>(parts: impl Iterator<Item = &'a Recorded>) -> (u64, [f64; 2]) {
    let mut all = Histogram::<u64>::new(3).expect("three digits are allowed");
    for &(value, count) in parts.flat_map(|part| &part.0) {
        all.record_n(value, count).expect("the histogram grows as needed");
    }
    (all.len(), [0.5, 0.99].map(|share| all.value_at_quantile(share) as f64 / 1e3))
}
