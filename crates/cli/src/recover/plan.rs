//! What `kestrel recover` should do about the disks that it finds.

use anyhow::{Result, bail, ensure};
use kestrel_server::name_replicas;
use kestrel_types::{BlockId, Height, Incarnation, ReplicaId, Term, Timeline, Timestamp, quorum};

/// A timeline's first term is a multiple of this. The lost disks may have gone on for some terms, and
/// no block of theirs must have the id of one that is made from now on.
const TERMS_APART: u64 = 1_000_000;

/// One replica's account of its disk.
#[derive(Clone, Debug, Default)]
pub(super) struct Disk {
    pub(super) replica: ReplicaId,
    pub(super) incarnation: Incarnation,
    pub(super) is_serving: bool,
    /// Whether it was empty, or is known to have lost records.
    pub(super) is_lost: bool,
    /// Whether it holds no block.
    pub(super) is_blank: bool,
    pub(super) timeline: Timeline,
    pub(super) term_max: Term,
    pub(super) log_end: BlockId,
    /// Its last block, if the log does not reach that.
    pub(super) stranded: Option<BlockId>,
    /// The first block for which an earlier start computed another header.
    pub(super) disputed: Option<Height>,
    pub(super) certified: Height,
    pub(super) final_height: Height,
    pub(super) final_time: Timestamp,
    pub(super) history_missing_blocks: u64,
}

impl Disk {
    /// The highest block anywhere on it.
    pub(super) fn height(&self) -> Height {
        self.log_end.height.max(self.stranded.unwrap_or_default().height)
    }

    /// The id of the timeline in which its last block was made.
    fn written_in(&self) -> u64 {
        let Timeline { first_term, id, parent, .. } = self.timeline;
        if self.log_end.term >= first_term { id } else { parent }
    }

    /// Whether the two are sure to hold the same final blocks, as far as both reach.
    fn agrees_with(&self, other: &Self) -> bool {
        let [own, theirs] = [self, other].map(|disk| [disk.timeline.id, disk.written_in()]);
        self.is_blank || other.is_blank || own.iter().any(|id| theirs.contains(id))
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Plan {
    /// A majority can go on by itself.
    Nothing,
    /// All enter a new timeline, which goes on from the log of `best`.
    Branch { best: ReplicaId, first_term: Term, parent: u64 },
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
        let is_majority = |test: &dyn Fn(&Disk) -> bool| those(test).len() >= quorum(disks.len());
        let is_sound = |disk: &Disk| !disk.is_lost && disk.disputed.is_none();
        let serves = |timeline| is_majority(&|it| it.timeline == timeline && it.is_serving);
        let strays = match disks.iter().map(|disk| disk.timeline).find(|it| serves(*it)) {
            Some(serving) => those(&|it| it.timeline != serving && !it.is_blank),
            None => those(&|it| {
                let is_later = |other: &Disk| other.timeline.first_term >= it.timeline.first_term;
                disks.iter().any(|other| is_later(other) && !other.agrees_with(it))
            }),
        };
        if !strays.is_empty() {
            bail!(
                "an earlier `kestrel recover` has parted the disks that are now at {} from the \
                 others. The two may hold different transfers at the same heights, and cannot be \
                 merged. Stop those replicas, rename their data directories, and start them again: \
                 they are then rebuilt from the others. Keep those directories",
                name_replicas(&strays)
            );
        }
        let timeline = disks.iter().find(|disk| !disk.is_blank).map(|disk| disk.timeline);
        if disks.iter().all(|it| it.is_blank || Some(it.timeline) == timeline)
            && is_majority(&is_sound)
        {
            return Ok(Self::Nothing);
        }

        let best = disks.iter().max_by_key(|disk| (disk.log_end, !disk.is_lost));
        let best = best.expect("a cluster has a replica");
        let stranded = those(&|it| it.stranded > Some(best.log_end));
        ensure!(
            stranded.is_empty(),
            "the disks of {} hold blocks that no replica can reach, so nothing was changed. Stop \
             those replicas, and put back any snapshots that they lack. If those are gone, or the \
             log is damaged, run `kestrel salvage --config replica.toml` on each. Start them, and \
             run this again. To give those blocks up instead, rename those data directories. Blocks that salvage \
             does not reach either are in the files `cut-log-*`: moving those away gives up no others",
            name_replicas(&stranded)
        );
        let term_max = disks.iter().map(|disk| disk.term_max).max().unwrap_or_default();
        let first_term = Term((term_max.0 + TERMS_APART / 2).next_multiple_of(TERMS_APART));
        Ok(Self::Branch { best: best.replica, first_term, parent: best.written_in() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Timeline =
        Timeline { first_term: Term(7), id: 1, parent: 0, inherited_max: Height(0) };
    const THIRD: Timeline =
        Timeline { first_term: Term(9), id: 2, parent: 1, inherited_max: Height(0) };

    /// A word for each disk: the term in which its log ends, and then `w` if it is known to have gone
    /// back, `s` if it also holds a block of term 6 that it cannot reach, `d` if it is in a dispute,
    /// `!` if it serves, and `t` or `u` if it is in the second or third timeline. A dash is empty.
    fn plan(sketch: &str) -> Result<Plan> {
        let disk = |(id, word): (u8, &str)| {
            let term = Term(word[..1].parse().unwrap_or(0));
            let later = [('t', SECOND), ('u', THIRD)].into_iter().find(|it| word.contains(it.0));
            Disk {
                replica: ReplicaId(id),
                is_serving: word.contains('!'),
                is_lost: word.contains(['w', 's', '-']),
                is_blank: word == "-",
                timeline: later.unwrap_or_default().1,
                term_max: term,
                log_end: BlockId { term, height: Height(100 - term.0) },
                stranded: word
                    .contains('s')
                    .then_some(BlockId { term: Term(6), height: Height(1) }),
                disputed: word.contains('d').then_some(Height(1)),
                ..Disk::default()
            }
        };
        Plan::of(&Vec::from_iter((0..).zip(sketch.split(' ')).map(disk)))
    }

    #[test]
    fn each_set_of_disks_has_its_plan() {
        let first_term = Term(TERMS_APART);
        let branch = |best, parent| Plan::Branch { best: ReplicaId(best), first_term, parent };
        for (sketch, expected) in [
            ("5 5 5 - -", Plan::Nothing),
            ("5 5 5 0s 0s", Plan::Nothing),
            ("5 5 5 5d 5d", Plan::Nothing),
            ("5 4 4d 4d 4d", branch(0, 0)),
            ("4 5 - - -", branch(1, 0)),
            ("4 4 5w 3w -", branch(2, 0)),
            ("6 0s - - -", branch(0, 0)),
            ("5t 4t 4w - -", branch(0, 0)),
            ("5t 5t 5t 5t 4w", branch(3, 0)),
            ("5t 5t 5t 5t 4t", Plan::Nothing),
            ("4t 5 4 4 -", branch(1, 0)),
            ("8t 8t 8t - -", Plan::Nothing),
            ("5t 8t - - -", branch(1, 1)),
            ("8u 7t - - -", branch(0, 1)),
        ] {
            assert_eq!(plan(sketch).unwrap(), expected, "{sketch}");
        }
    }

    #[test]
    fn it_neither_starts_from_nothing_nor_mixes_two_histories_nor_passes_over_a_block() {
        for (sketch, words) in [
            ("- - - - -", "every disk is empty"),
            ("8t 8t 8t 5 -", "now at replica 3 from"),
            ("8t 5 5 5 5", "now at replicas 1, 2, 3 and 4 from"),
            ("8u 5 5 - -", "now at replicas 1 and 2 from"),
            ("5t 5! 5! 5! -", "now at replica 0 from"),
            ("5 0s - - -", "the disks of replica 1 hold blocks"),
        ] {
            assert!(plan(sketch).unwrap_err().to_string().contains(words), "{sketch}");
        }
    }
}
