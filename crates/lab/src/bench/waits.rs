//! From each row's wait to the figures: exact percentiles, stalls, a timeline, recoveries.

use std::ops::Range;

use rayon::prelude::*;
use serde::Serialize;

const TIMELINE_STEP_US: u64 = 100_000;

/// What became of one row that was offered.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub(super) due_us: u64,
    /// Until its answer, or until the run gave up on it.
    pub(super) wait_us: u32,
    pub(super) site: u8,
    pub(super) answered: bool,
    pub(super) wrong: bool,
    /// It is part of a burst or a flood.
    pub(super) heavy: bool,
    /// Its member sends no burst or flood.
    pub(super) bystander: bool,
}

impl Sample {
    fn end_us(&self) -> u64 {
        self.due_us + u64::from(self.wait_us)
    }
}

/// The figures for some of the rows. A row with no answer counts with all that it waited.
#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Waits {
    pub(super) offered: u64,
    pub(super) answered: u64,
    pub(super) wrong: u64,
    /// Answers a second, over the planned time or the time in which they came, if that is longer.
    pub(super) rate: f64,
    pub(super) p50_ms: f64,
    pub(super) p99_ms: f64,
    pub(super) p999_ms: f64,
    pub(super) max_ms: f64,
}

/// A tenth of a second.
#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Moment {
    pub(super) at_ms: u64,
    /// The rows that fell due in it. The waits below are theirs.
    pub(super) offered: u64,
    /// The answers that came in it.
    pub(super) answered: u64,
    pub(super) p50_ms: f64,
    pub(super) p99_ms: f64,
    pub(super) max_ms: f64,
}

/// Every offered row, in the order in which they fell due.
pub(super) struct Samples(Vec<Sample>);

impl Samples {
    pub(super) fn new(mut samples: Vec<Sample>) -> Self {
        samples.par_sort_unstable_by_key(|sample| sample.due_us);
        Self(samples)
    }

    /// The figures for the rows that fell due in a span of time and pass a test.
    pub(super) fn waits(&self, due_us: Range<u64>, test: impl Fn(&Sample) -> bool) -> Waits {
        let [start, end] =
            [due_us.start, due_us.end].map(|at| self.0.partition_point(|one| one.due_us < at));
        let (mut figures, mut waits) = (Waits::default(), Vec::new());
        let (mut first_us, mut last_us) = (u64::MAX, 0);
        for sample in self.0[start..end].iter().filter(|sample| test(sample)) {
            waits.push(sample.wait_us);
            figures.wrong += u64::from(sample.wrong);
            if sample.answered {
                figures.answered += 1;
                (first_us, last_us) = (first_us.min(sample.end_us()), last_us.max(sample.end_us()));
            }
        }
        figures.offered = waits.len() as u64;
        let span_us = last_us.saturating_sub(first_us).max(due_us.end - due_us.start).max(1);
        figures.rate = (figures.answered as f64 * 1e7 / span_us as f64).round() / 10.0;
        [figures.p50_ms, figures.p99_ms, figures.p999_ms, figures.max_ms] =
            [500, 990, 999, 1000].map(|per_mille| percentile_ms(&mut waits, per_mille));
        figures
    }

    /// Likewise, but the latencies are only of the rows that fell due from `measured_from_us` on.
    pub(super) fn measured(
        &self,
        due_us: Range<u64>,
        measured_from_us: u64,
        test: impl Fn(&Sample) -> bool,
    ) -> Waits {
        let all = self.waits(due_us.clone(), &test);
        if measured_from_us <= due_us.start {
            return all;
        }
        let Waits { p50_ms, p99_ms, p999_ms, max_ms, .. } =
            self.waits(measured_from_us.min(due_us.end)..due_us.end, test);
        Waits { p50_ms, p99_ms, p999_ms, max_ms, ..all }
    }

    /// From when the first row that passes a test fell due, until the last had ended.
    pub(super) fn span_us(&self, test: impl Fn(&Sample) -> bool) -> Range<u64> {
        let chosen = || self.0.iter().filter(|sample| test(sample));
        chosen().next().map_or(0, |first| first.due_us)
            ..chosen().map(Sample::end_us).max().unwrap_or(0)
    }

    /// The longest time in which a site had a row due and heard no answer to any.
    pub(super) fn stall_ms(&self, site: u8, due_us: Range<u64>) -> f64 {
        let samples = self.0.iter().filter(|sample| sample.site == site);
        let mut spans: Vec<_> = samples.map(|sample| (sample.end_us(), sample.due_us)).collect();
        spans.par_sort_unstable();
        let (mut waiting_since_us, mut stall_us) = (u64::MAX, 0);
        for (at, &(end_us, due)) in spans.iter().enumerate().rev() {
            waiting_since_us = waiting_since_us.min(due);
            let last_answer_us = at.checked_sub(1).map_or(0, |before| spans[before].0);
            let start_us = waiting_since_us.max(last_answer_us);
            if start_us < due_us.end && end_us >= due_us.start {
                stall_us = stall_us.max(end_us - start_us);
            }
        }
        stall_us as f64 / 1e3
    }

    pub(super) fn timeline(&self) -> Vec<Moment> {
        let steps = self.0.iter().map(|one| one.end_us() / TIMELINE_STEP_US + 1).max().unwrap_or(0);
        let moment = |step| {
            let at_us = step * TIMELINE_STEP_US;
            let Waits { offered, p50_ms, p99_ms, max_ms, .. } =
                self.waits(at_us..at_us + TIMELINE_STEP_US, |_| true);
            Moment { at_ms: at_us / 1000, offered, answered: 0, p50_ms, p99_ms, max_ms }
        };
        let mut timeline: Vec<_> = (0..steps).into_par_iter().map(moment).collect();
        for sample in self.0.iter().filter(|sample| sample.answered) {
            timeline[(sample.end_us() / TIMELINE_STEP_US) as usize].answered += 1;
        }
        timeline
    }
}

/// By nearest rank: the least wait that this share of all waits does not exceed.
fn percentile_ms(waits_us: &mut [u32], per_mille: usize) -> f64 {
    let rank = (waits_us.len() * per_mille).div_ceil(1000).checked_sub(1);
    rank.map_or(0.0, |rank| f64::from(*waits_us.select_nth_unstable(rank).1) / 1e3)
}

/// How waits settled after a disturbance.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(super) struct Recovery {
    /// The new normal: the median, over the last third of the span, of each moment's p99.
    pub(super) steady_p99_ms: f64,
    /// From the disturbance until the p99 is within a fifth of that, for a whole second.
    pub(super) normal_after_ms: u64,
}

/// The recovery in a span of the timeline that starts with a disturbance, if there was one.
pub(super) fn recovery(timeline: &[Moment], span_us: Range<u64>) -> Option<Recovery> {
    const CALM_STEPS: usize = 10;
    let within = |one: &&Moment| one.offered > 0 && span_us.contains(&(one.at_ms * 1000));
    let moments: Vec<_> = timeline.iter().filter(within).collect();
    let mut last: Vec<_> = moments[moments.len() * 2 / 3..].iter().map(|one| one.p99_ms).collect();
    last.sort_by(f64::total_cmp);
    let steady_p99_ms = *last.get(last.len() / 2)?;
    let is_calm = |run: &&[&Moment]| run.iter().all(|one| one.p99_ms <= 1.2 * steady_p99_ms);
    let calm_from = moments.windows(CALM_STEPS).find(is_calm)?[0];
    Some(Recovery { steady_p99_ms, normal_after_ms: calm_from.at_ms - span_us.start / 1000 })
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALWAYS: Range<u64> = 0..u64::MAX;

    /// Rows as `(due, wait)` in milliseconds.
    fn samples(rows: impl IntoIterator<Item = (u64, u32)>) -> Samples {
        let sample = |(due_ms, wait_ms): (u64, u32)| Sample {
            due_us: due_ms * 1000,
            wait_us: wait_ms * 1000,
            site: 0,
            answered: true,
            wrong: false,
            heavy: false,
            bystander: true,
        };
        Samples::new(rows.into_iter().map(sample).collect())
    }

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let waits = samples((1..=1000).map(|wait| (0, wait))).waits(0..2_000_000, |_| true);
        assert_eq!(
            [waits.p50_ms, waits.p99_ms, waits.p999_ms, waits.max_ms],
            [500.0, 990.0, 999.0, 1000.0]
        );
        assert_eq!(waits.rate, 500.0);
    }

    #[test]
    fn rows_due_before_the_measurement_are_counted_but_not_timed() {
        let waits = samples([(0, 900), (1000, 100)]).measured(0..2_000_000, 1_000_000, |_| true);
        assert_eq!((waits.offered, waits.answered, waits.max_ms), (2, 2, 100.0));
    }

    #[test]
    fn a_stall_needs_a_row_that_waits_and_ends_with_any_answer() {
        assert_eq!(samples([(0, 100), (5000, 120)]).stall_ms(0, ALWAYS), 120.0);
        assert_eq!(samples([(0, 100), (50, 850), (300, 100)]).stall_ms(0, ALWAYS), 500.0);
    }

    #[test]
    fn recovery_ends_when_the_backlog_has_cleared() {
        let wait_ms = |due| if (1000..1700).contains(&due) { 1840 - due as u32 } else { 140 };
        let timeline = samples((0..9000).map(|due| (due, wait_ms(due)))).timeline();
        let expected = Recovery { steady_p99_ms: 140.0, normal_after_ms: 700 };
        assert_eq!(recovery(&timeline, 1_000_000..9_000_000), Some(expected));
    }
}
