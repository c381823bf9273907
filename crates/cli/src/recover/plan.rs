//! What `kestrel recover` should do about the disks that it finds.

use anyhow::{Result, bail, ensure};
use kestrel_server::name_replicas;
use kestrel_types::{BlockId, Height, Incarnation, ReplicaId, Term, Timeline, Timestamp, quorum};

/// One replica's account of its disk.
#[derive(Clone, Debug, Default)]
pub(super) struct Disk {
    pub(super) replica: ReplicaId,
    pub(super) incarnation: Incarnation,
    pub(super) is_serving: bool,
    /// Whether it was empty, or is known to have lost records.
    pub(super) is_lost: bool,
    /// Whether it has never heard of the cluster, and so holds nothing of it.
    pub(super) is_blank: bool,
    pub(super) timeline: Timeline,
    pub(super) term_max: Term,
    pub(super) log_end: BlockId,
    pub(super) certified: Height,
    pub(super) final_height: Height,
    pub(super) final_time: Timestamp,
    pub(super) history_missing_blocks: u64,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Plan {
    /// No majority is lost.
    Nothing,
    /// An interrupted run left these replicas in a timeline that never began, and the others have
    /// their disks back. These return to the others' timeline, which loses nothing.
    Return { strays: Vec<ReplicaId>, to: Timeline },
    /// All enter a new timeline, which goes on from the log of `best`.
    Branch { best: ReplicaId, first_term: Term },
}

impl Plan {
    pub(super) fn of(disks: &[Disk]) -> Result<Self> {
        ensure!(
            !disks.iter().all(|disk| disk.is_blank),
            "every disk is empty, so there is nothing to go on from. If the cluster is new, run \
             `kestrel bootstrap`. If not, put a data directory back, or restore a backup: see \
             docs/backup.md"
        );
        let those = |test: &dyn Fn(&Disk) -> bool| {
            Vec::from_iter(disks.iter().filter(|disk| test(disk)).map(|disk| disk.replica))
        };
        let is_whole_majority = |timeline| {
            those(&|it| it.timeline == timeline && !it.is_lost).len() >= quorum(disks.len())
        };
        let has_begun = |timeline: Timeline| {
            disks.iter().any(|it| it.timeline == timeline && it.log_end.term >= timeline.first_term)
        };
        let held = || disks.iter().filter(|disk| !disk.is_blank).map(|disk| disk.timeline);
        let begun = held().filter(|timeline| has_begun(*timeline));
        let latest = begun.clone().max_by_key(|timeline| timeline.first_term);
        if let Some(older) = begun.into_iter().find(|timeline| Some(*timeline) != latest) {
            bail!(
                "an earlier `kestrel recover` left out the disks that are now at {}, and the others \
                 went on without them. The two may hold different transfers at the same heights, and \
                 cannot be merged. Stop those replicas, rename their data directories, and start them \
                 again: they are then rebuilt from the others. Keep those directories",
                name_replicas(&those(&|it| it.timeline == older && !it.is_blank))
            );
        }
        if let Some(to) = latest.filter(|timeline| is_whole_majority(*timeline)) {
            let strays = those(&|it| it.timeline != to && !it.is_blank);
            return Ok(if strays.is_empty() { Self::Nothing } else { Self::Return { strays, to } });
        }
        let timeline = disks[0].timeline;
        if disks.iter().all(|disk| disk.timeline == timeline) && is_whole_majority(timeline) {
            return Ok(Self::Nothing);
        }
        let best = disks.iter().max_by_key(|disk| (disk.log_end, !disk.is_lost));
        let term_max = disks.iter().map(|disk| disk.term_max).max().unwrap_or_default();
        let best = best.expect("a cluster has a replica").replica;
        Ok(Self::Branch { best, first_term: Term(term_max.0 + 1) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATER: Timeline = Timeline { first_term: Term(8), id: 1 };

    /// A word for each disk: the term in which its log ends, and then `w` if it is known to have
    /// gone back, or `t` if it is in a later timeline. A dash is an empty disk.
    fn plan(sketch: &str) -> Result<Plan> {
        let disk = |(id, word): (u8, &str)| {
            let term = Term(word[..1].parse().unwrap_or(0));
            Disk {
                replica: ReplicaId(id),
                is_lost: word.ends_with(['w', '-']),
                is_blank: word == "-",
                timeline: if word.ends_with('t') { LATER } else { Timeline::default() },
                term_max: if word.ends_with('t') { term.max(LATER.first_term) } else { term },
                log_end: BlockId { term, height: Height(100 - term.0) },
                ..Disk::default()
            }
        };
        Plan::of(&Vec::from_iter((0..).zip(sketch.split(' ')).map(disk)))
    }

    #[test]
    fn each_set_of_disks_has_its_plan() {
        let branch = |best, term| Plan::Branch { best: ReplicaId(best), first_term: Term(term) };
        let back = Plan::Return { strays: vec![ReplicaId(0)], to: Timeline::default() };
        for (sketch, expected) in [
            ("5 5 5 - -", Plan::Nothing),
            ("4 5 - - -", branch(1, 6)),
            ("4 4 5w 3w -", branch(2, 6)),
            ("5t 4t 4w - -", branch(0, 9)),
            ("5t 5t 5t 5t 4w", branch(3, 9)),
            ("5t 5t 5t 5t 4t", Plan::Nothing),
            ("5t 5 5 5 -", back),
            ("9t 9t 9t - -", Plan::Nothing),
            ("5t 9t - - -", branch(1, 10)),
        ] {
            assert_eq!(plan(sketch).unwrap(), expected, "{sketch}");
        }
    }

    #[test]
    fn it_neither_starts_from_nothing_nor_mixes_two_histories() {
        let refusal = |sketch| plan(sketch).unwrap_err().to_string();
        assert!(refusal("- - - - -").contains("every disk is empty"));
        assert!(refusal("9t 9t 9t 5 -").contains("now at replica 3,"));
        assert!(refusal("9t 5 5 5 5").contains("now at replicas 1, 2, 3 and 4,"));
    }
}
