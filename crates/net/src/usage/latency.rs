//! How long this gateway's members have lately waited, and whether they suffer.
//!
//! A percentile cannot tell: one member that floods has most of the requests, and waits because it
//! floods. So members are counted, each once.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use kestrel_types::MemberId;
use serde::{Deserialize, Serialize};

/// Members suffer when more than one in this many is answered late.
const LATE_ONE_IN: usize = 10;
/// That must go on for this long, which a change of leader does not.
const LASTING: Duration = Duration::from_secs(1);
/// With no answers at all for this long, nothing is known any more.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

/// The answers of the current interval, and the verdict on those before.
pub struct Latencies {
    /// In microseconds, for each request.
    histogram: hdrhistogram::Histogram<u64>,
    longest: HashMap<MemberId, Duration, foldhash::fast::RandomState>,
    /// The first and the last of an unbroken run of bad intervals, and the last one's figures.
    spell: Option<(Instant, Instant, Late)>,
}

/// Members that are answered late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Late {
    /// How many were, in the last interval.
    pub members: usize,
    /// How many were answered at all.
    pub of_members: usize,
    /// What counts as late on this network.
    pub limit_ms: u64,
    /// The longest that any of them waited.
    pub longest_ms: u64,
}

impl Default for Latencies {
    fn default() -> Self {
        let histogram = hdrhistogram::Histogram::new_with_max(3_600_000_000, 2);
        let histogram = histogram.expect("the bounds are valid");
        Self { histogram, longest: HashMap::default(), spell: None }
    }
}

impl Latencies {
    /// Records that a batch of this many requests took `latency`.
    pub fn record(&mut self, member: MemberId, latency: Duration, requests: usize) {
        self.histogram.saturating_record_n(latency.as_micros() as u64, requests as u64);
        let longest = self.longest.entry(member).or_default();
        *longest = latency.max(*longest);
    }

    /// Ends the interval. Gives its median and 99th percentile in milliseconds, if it had answers.
    pub fn close_interval(&mut self, now: Instant, limit: Duration) -> Option<[f64; 2]> {
        self.spell.take_if(|(_, last, _)| now - *last > FORGOTTEN_AFTER);
        let late = Late {
            longest_ms: self.longest.values().max()?.as_millis() as u64,
            members: self.longest.values().filter(|&&longest| longest > limit).count(),
            of_members: self.longest.len(),
            limit_ms: limit.as_millis() as u64,
        };
        let first = self.spell.map_or(now, |(first, ..)| first);
        self.spell = (late.members * LATE_ONE_IN > late.of_members).then_some((first, now, late));
        let quantiles = [0.5, 0.99].map(|at| self.histogram.value_at_quantile(at) as f64 / 1e3);
        self.histogram.reset();
        self.longest.clear();
        Some(quantiles)
    }

    /// `None` unless members suffer.
    pub fn late(&self) -> Option<Late> {
        self.spell.filter(|(first, last, _)| *last - *first >= LASTING).map(|(.., late)| late)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A character for each half second: how many of twenty members are late, or `-` for no answers.
    fn suffer_after(intervals: &str) -> bool {
        let (mut latencies, mut now) = (Latencies::default(), Instant::now());
        for interval in intervals.chars() {
            for (late, member) in interval.to_digit(10).iter().flat_map(|&n| [n; 20]).zip(0..) {
                let (seconds, requests) = if member < late { (9, 1000) } else { (0, 1) };
                latencies.record(MemberId(member.into()), Duration::from_secs(seconds), requests);
            }
            now += Duration::from_millis(500);
            latencies.close_interval(now, Duration::from_secs(1));
        }
        latencies.late().is_some()
    }

    #[test]
    fn members_suffer_when_many_are_late_for_a_while() {
        for (case, intervals, suffer) in [
            ("one member floods", "111111", false),
            ("the leader changes", "00-99", false),
            ("many are late", "0333", true),
            ("answers come in bursts", "9------9---", true),
            ("it is over", "9990", false),
            ("all have left", "999---------------------", false),
        ] {
            assert_eq!(suffer_after(intervals), suffer, "{case}");
        }
    }
}
