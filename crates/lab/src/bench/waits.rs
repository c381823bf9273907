//! From each row's wait to the figures: percentiles, stalls, a timeline, recoveries.
//!
//! Waits are kept by the step of time in which they began, so the memory does not grow with the rate. They are
//! exact until a step has many, and are then rounded up by at most 0.2%.

use std::ops::Range;

use rayon::prelude::*;
use serde::Serialize;

const TIMELINE_STEP_US: u64 = 100_000;
/// A step is the shortest of these that a run has at most [`STEPS_MAX`] of.
const STEPS_US: [u64; 2] = [1000, 10_000];
const STEPS_MAX: u64 = 20_000;
/// The waits of one step and group that are kept as they are.
const EXACT_WAITS_MAX: usize = 256;
const SIGNIFICANT_BITS: u32 = 10;

/// Rows whose waits are kept together.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Group {
    pub(super) site: u8,
    /// Its member uses the real client.
    pub(super) is_real: bool,
    /// It is part of a burst or a flood.
    pub(super) is_heavy: bool,
    /// Its member sends no burst or flood.
    pub(super) is_bystander: bool,
}

/// What became of one row that was offered.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub(super) due_us: u64,
    /// The time among whose rows it counts.
    pub(super) counted_us: u64,
    /// When it had its answer, or the run gave up on it.
    pub(super) end_us: u64,
    pub(super) is_answered: bool,
    pub(super) is_wrong: bool,
    pub(super) group: Group,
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

/// How many things happened, and the first and the last of their times.
#[derive(Clone, Copy)]
struct Times {
    count: u64,
    first_us: u64,
    last_us: u64,
}

impl Times {
    const NONE: Self = Self { count: 0, first_us: u64::MAX, last_us: 0 };

    fn and(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            first_us: self.first_us.min(other.first_us),
            last_us: self.last_us.max(other.last_us),
        }
    }

    fn add(&mut self, at_us: u64) {
        *self = self.and(Self { count: 1, first_us: at_us, last_us: at_us });
    }
}

/// The rows of one group that fell due in one step.
struct Begun {
    group: Group,
    ends: Times,
    answers: Times,
    wrong: u64,
    wait_us_max: u32,
    /// Each with how many rows had it.
    waits_us: Vec<(u32, u32)>,
}

impl Begun {
    fn add(&mut self, sample: &Sample) {
        self.ends.add(sample.end_us);
        if sample.is_answered {
            self.answers.add(sample.end_us);
        }
        self.wrong += u64::from(sample.is_wrong);
        let wait_us = (sample.end_us - sample.due_us).try_into().unwrap_or(u32::MAX);
        self.wait_us_max = self.wait_us_max.max(wait_us);
        let waits = &mut self.waits_us;
        if waits.len() == waits.capacity() && waits.len() >= EXACT_WAITS_MAX {
            for (wait_us, _) in &mut *waits {
                *wait_us |= u32::MAX.unbounded_shr(wait_us.leading_zeros() + SIGNIFICANT_BITS);
            }
            waits.sort_unstable_by_key(|(wait_us, _)| *wait_us);
            waits.dedup_by(|next, kept| {
                kept.1 += if next.0 == kept.0 { next.1 } else { 0 };
                next.0 == kept.0
            });
            waits.reserve_exact(waits.len().max(EXACT_WAITS_MAX / 2));
        }
        waits.push((wait_us, 1));
    }
}

/// The rows of one site that ended in one step.
#[derive(Clone, Copy)]
struct Ended {
    ends: Times,
    answered: u64,
    first_due_us: u64,
}

/// Every offered row.
pub(super) struct Samples {
    step_us: u64,
    /// By step.
    begun: Vec<Vec<Begun>>,
    /// By site, then by step.
    ended: Vec<Vec<Ended>>,
}

impl Samples {
    pub(super) fn new(planned_us: u64, sites: usize) -> Self {
        let step_us = STEPS_US.into_iter().find(|step_us| planned_us <= step_us * STEPS_MAX);
        Self {
            step_us: step_us.unwrap_or(TIMELINE_STEP_US),
            begun: Vec::new(),
            ended: vec![Vec::new(); sites],
        }
    }

    pub(super) fn add(&mut self, sample: Sample) {
        let (group, step) = (sample.group, |at_us| (at_us / self.step_us) as usize);
        let begun = grown(&mut self.begun, step(sample.counted_us), Vec::new);
        let nth = begun.iter().position(|it| it.group == group).unwrap_or_else(|| {
            let (ends, answers) = (Times::NONE, Times::NONE);
            begun.push(Begun {
                group,
                ends,
                answers,
                wrong: 0,
                wait_us_max: 0,
                waits_us: Vec::new(),
            });
            begun.len() - 1
        });
        begun[nth].add(&sample);
        let none = || Ended { ends: Times::NONE, answered: 0, first_due_us: u64::MAX };
        let ended = grown(&mut self.ended[usize::from(group.site)], step(sample.end_us), none);
        ended.ends.add(sample.end_us);
        ended.answered += u64::from(sample.is_answered);
        ended.first_due_us = ended.first_due_us.min(sample.due_us);
    }

    /// The groups of the steps that a span of time touches, if they pass a test of that step's time and the group.
    fn chosen(&self, due_us: Range<u64>, test: impl Fn(u64, Group) -> bool) -> Vec<(u64, &Begun)> {
        let steps = (due_us.start / self.step_us..due_us.end.div_ceil(self.step_us))
            .map_while(|step| Some((step * self.step_us, self.begun.get(step as usize)?)));
        let all = steps.flat_map(|(at_us, groups)| groups.iter().map(move |it| (at_us, it)));
        all.filter(|(at_us, it)| test(*at_us, it.group)).collect()
    }

    /// The figures for the rows that fell due in a span of time and pass a test. The latencies are only of those
    /// from `measured_from_us` on.
    pub(super) fn waits(
        &self,
        due_us: Range<u64>,
        measured_from_us: u64,
        test: impl Fn(u64, Group) -> bool,
    ) -> Waits {
        let (mut figures, mut answers) = (Waits::default(), Times::NONE);
        let (mut waits_us, mut wait_us_max) = (Vec::new(), 0);
        for (at_us, begun) in self.chosen(due_us.clone(), test) {
            figures.offered += begun.ends.count;
            figures.wrong += begun.wrong;
            answers = answers.and(begun.answers);
            if at_us + self.step_us > measured_from_us {
                waits_us.extend_from_slice(&begun.waits_us);
                wait_us_max = wait_us_max.max(begun.wait_us_max);
            }
        }
        figures.answered = answers.count;
        let span_us = answers.last_us.saturating_sub(answers.first_us);
        let span_us = span_us.max(due_us.end.saturating_sub(due_us.start)).max(1);
        figures.rate = (figures.answered as f64 * 1e7 / span_us as f64).round() / 10.0;
        waits_us.par_sort_unstable_by_key(|(wait_us, _)| *wait_us);
        [figures.p50_ms, figures.p99_ms, figures.p999_ms, figures.max_ms] = [500, 990, 999, 1000]
            .map(|per_mille| f64::from(percentile(&waits_us, per_mille).min(wait_us_max)) / 1e3);
        figures
    }

    /// From when the first row of some groups fell due, until the last had ended.
    pub(super) fn span_us(&self, test: impl Fn(Group) -> bool) -> Range<u64> {
        let chosen = self.chosen(0..u64::MAX, |_, group| test(group));
        let end_us = chosen.iter().map(|(_, begun)| begun.ends.last_us).max();
        chosen.first().map_or(0, |(at_us, _)| *at_us)..end_us.unwrap_or(0)
    }

    /// The longest time in which a site had a row due and heard no answer to any. One within a step is missed.
    pub(super) fn stall_ms(&self, site: u8, due_us: Range<u64>) -> f64 {
        let steps =
            Vec::from_iter(self.ended[usize::from(site)].iter().filter(|it| it.ends.count > 0));
        let (mut waiting_since_us, mut stall_us) = (u64::MAX, 0);
        for (at, Ended { ends, first_due_us, .. }) in steps.iter().enumerate().rev() {
            waiting_since_us = waiting_since_us.min(*first_due_us);
            let last_answer_us = at.checked_sub(1).map_or(0, |before| steps[before].ends.last_us);
            let start_us = waiting_since_us.max(last_answer_us);
            if start_us < due_us.end && ends.first_us >= due_us.start {
                stall_us = stall_us.max(ends.first_us - start_us);
            }
        }
        stall_us as f64 / 1e3
    }

    pub(super) fn timeline(&self) -> Vec<Moment> {
        let steps_each = (TIMELINE_STEP_US / self.step_us) as usize;
        let steps = self.ended.iter().map(Vec::len).max().unwrap_or(0);
        let moment = |nth: usize| {
            let at_us = nth as u64 * TIMELINE_STEP_US;
            let Waits { offered, p50_ms, p99_ms, max_ms, .. } =
                self.waits(at_us..at_us + TIMELINE_STEP_US, 0, |_, _| true);
            let ended =
                self.ended.iter().flat_map(|it| it.iter().skip(nth * steps_each).take(steps_each));
            let answered = ended.map(|it| it.answered).sum();
            Moment { at_ms: at_us / 1000, offered, answered, p50_ms, p99_ms, max_ms }
        };
        (0..steps.div_ceil(steps_each)).into_par_iter().map(moment).collect()
    }
}

fn grown<T>(items: &mut Vec<T>, nth: usize, new: impl FnMut() -> T) -> &mut T {
    if nth >= items.len() {
        items.resize_with(nth + 1, new);
    }
    &mut items[nth]
}

/// By nearest rank: the least of these sorted and counted values that this share of all does not exceed.
fn percentile(counted: &[(u32, u32)], per_mille: u64) -> u32 {
    let total: u64 = counted.iter().map(|(_, count)| u64::from(*count)).sum();
    let (rank, mut seen) = ((total * per_mille).div_ceil(1000), 0);
    let reaches = |(_, count): &&(u32, u32)| {
        seen += u64::from(*count);
        seen >= rank
    };
    counted.iter().find(reaches).map_or(0, |(value, _)| *value)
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
        let mut samples = Samples::new(9_000_000, 1);
        for (due_ms, wait_ms) in rows {
            let (due_us, end_us) = (due_ms * 1000, (due_ms + u64::from(wait_ms)) * 1000);
            samples.add(Sample {
                due_us,
                counted_us: due_us,
                end_us,
                is_answered: true,
                ..Sample::default()
            });
        }
        samples
    }

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let rows = (1..=1000).map(|wait| (u64::from(wait) % 10, wait));
        let waits = samples(rows).waits(0..2_000_000, 0, |_, _| true);
        assert_eq!(
            [waits.p50_ms, waits.p99_ms, waits.p999_ms, waits.max_ms],
            [500.0, 990.0, 999.0, 1000.0]
        );
        assert_eq!(waits.rate, 500.0);
    }

    #[test]
    fn a_crowded_step_keeps_few_waits_and_rounds_them_only_up() {
        let samples = samples((0..100_000).map(|nth| (0, nth % 200 + 1)));
        assert!(samples.begun[0][0].waits_us.capacity() <= 2 * EXACT_WAITS_MAX);
        let waits = samples.waits(0..1, 0, |_, _| true);
        assert!(
            (100.0..100.2).contains(&waits.p50_ms) && (198.0..198.4).contains(&waits.p99_ms),
            "{waits:?}"
        );
        assert_eq!((waits.offered, waits.max_ms), (100_000, 200.0));
    }

    #[test]
    fn rows_due_before_the_measurement_are_counted_but_not_timed() {
        let waits = samples([(0, 900), (1000, 100)]).waits(0..2_000_000, 1_000_000, |_, _| true);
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
