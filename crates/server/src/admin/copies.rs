//! How many copies of the history the replicas hold, by their reports.
//!
//! A rebuilt replica votes and serves long before it has copied the history. These are the rules that
//! keep an operator from replacing the disks that it copies from.

use std::ops::RangeInclusive;

use kestrel_replica::Standing;
use kestrel_types::{Height, ReplicaId};

use crate::{ObserverReport, Report, Reports};

/// The reports of the voters, and those of the observers.
pub(super) struct Copies<'a>(pub(super) &'a Reports, pub(super) &'a [ObserverReport]);

/// Only a replica that is trusted and has caught up knows all that it lacks.
fn is_current(report: &Report) -> bool {
    matches!(report.standing, Standing::Active | Standing::Draining)
}

fn holds(report: &Report, height: Height) -> bool {
    (report.history_floor..=report.final_height).contains(&height)
        && !report.history_gaps.iter().any(|gap| gap.contains(&height))
}

fn holds_any(report: &Report, heights: &RangeInclusive<Height>) -> bool {
    let after_gaps = report.history_gaps.iter().map(|gap| gap.end().next());
    let mut starts = after_gaps.chain([report.history_floor, *heights.start()]);
    starts.any(|start| heights.contains(&start) && holds(report, start))
}

/// Whether the report shows that its disk has none of these blocks. A replica that is behind its own
/// history says nothing of the rest, and one with many gaps reports the last ones merged.
fn surely_lacks(report: &Report, heights: &RangeInclusive<Height>) -> bool {
    is_current(report)
        && *heights.end() <= report.final_height
        && count(&report.history_gaps) <= report.history_missing_blocks
        && !holds_any(report, heights)
}

pub(super) fn count(ranges: &[RangeInclusive<Height>]) -> u64 {
    ranges.iter().map(|it| it.end().next().above(*it.start())).sum()
}

impl Copies<'_> {
    fn reached(&self) -> impl Iterator<Item = &Report> {
        self.0.values().flatten()
    }

    fn released(&self) -> impl Iterator<Item = &Option<Report>> {
        self.1.iter().filter(|it| it.is_released).map(|it| &it.report)
    }

    /// Whether it has a gap that a voter, present or released, can fill. A gap is filled from its top.
    pub(super) fn is_copying(&self, report: &Report) -> bool {
        let sources = || self.reached().chain(self.released().flatten());
        report.history_gaps.iter().any(|gap| sources().any(|peer| holds(peer, *gap.end())))
    }

    /// An observer that holds any block which this replica lacks. No voter copies from an observer.
    pub(super) fn observer_holding(&self, report: &Report) -> Option<ReplicaId> {
        let fills = |other: &Report| report.history_gaps.iter().any(|gap| holds_any(other, gap));
        self.1
            .iter()
            .find(|it| !it.is_released && it.report.as_ref().is_some_and(fills))
            .map(|it| it.id)
    }

    /// Those that durably hold all that they can get. Blocks that are unreadable or not yet synced count as
    /// missing, and are in no gap. A report from before the present epoch's first block may be an observer's,
    /// which serves blocks that it has not synced.
    fn complete(&self) -> impl Iterator<Item = &Report> {
        let all = self.reached().chain(self.released().flatten());
        let closing_height = all.filter_map(|it| it.closing_height).max();
        self.reached().filter(move |it| {
            is_current(it)
                && Some(it.final_height) > closing_height
                && it.serving
                && !self.is_copying(it)
                && it.history_missing_blocks <= count(&it.history_gaps)
        })
    }

    /// Whether a rolling replacement must wait for this replica: it is still copying, and one more disk
    /// would leave the history on less than a majority.
    pub(super) fn must_wait_for(&self, id: ReplicaId) -> bool {
        self.0.get(id).and_then(Option::as_ref).is_some_and(|it| self.is_copying(it))
            && self.complete().count() <= self.0.ids().quorum()
    }

    /// Whether a majority would still hold the whole history without this replica's disk.
    pub(super) fn is_replaceable(&self, id: ReplicaId) -> bool {
        let own = self.0.get(id).and_then(Option::as_ref);
        let has_all_of_its = |other: &&Report| {
            other.id != id
                && !other.history_gaps.iter().any(|gap| own.is_none_or(|it| holds_any(it, gap)))
        };
        self.complete().filter(has_all_of_its).count() >= self.0.ids().quorum()
    }

    /// Whether the voters need nothing more of a released voter: a majority of them holds the whole
    /// history, and none lacks a block that it may have.
    pub(super) fn is_needless(&self, released: Option<&Report>) -> bool {
        let mut gaps = self.reached().flat_map(|it| &it.history_gaps);
        let closing_height = released.and_then(|it| it.closing_height);
        let begun = self.complete().filter(|it| Some(it.final_height) > closing_height);
        begun.count() >= self.0.ids().quorum()
            && gaps.all(|gap| released.is_some_and(|it| surely_lacks(it, gap)))
    }

    /// The blocks that every replica, voter or not, says it lacks. While one is silent or catching up, none counts as lost.
    pub(super) fn lost(&self) -> Vec<RangeInclusive<Height>> {
        let mut lost = vec![Height(1)..=Height(u64::MAX)];
        for report in self.0.values().chain(self.1.iter().map(|it| &it.report)) {
            let Some(report) = report.as_ref().filter(|it| is_current(it)) else {
                return Vec::new();
            };
            let pairs =
                lost.iter().flat_map(|one| report.history_gaps.iter().map(move |gap| (one, gap)));
            let common =
                pairs.map(|(one, gap)| *one.start().max(gap.start())..=*one.end().min(gap.end()));
            lost = common.filter(|it| !it.is_empty()).collect();
        }
        lost
    }
}
