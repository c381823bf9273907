//! What `kestrel recover` should do about the disks that it finds.

use anyhow::{Context, Result, bail, ensure};
use kestrel_server::name_replicas;
use kestrel_types::{
    BlockId, ClusterId, Epoch, Height, Incarnation, KeyId, ReplicaId, RulesVersion, Term, Timeline,
    Timestamp, quorum,
};

/// One replica's account of its disk.
#[derive(Clone, Debug, Default)]
pub(super) struct Disk {
    pub(super) replica: ReplicaId,
    pub(super) incarnation: Incarnation,
    pub(super) is_serving: bool,
    /// The replicas that it hears, and that are not yet trusted.
    pub(super) recovering_peers: Vec<ReplicaId>,
    /// Whether it was empty, or is known to have lost records.
    pub(super) is_lost: bool,
    /// Whether it holds no block.
    pub(super) is_blank: bool,
    pub(super) timeline: Timeline,
    pub(super) term_max: Term,
    pub(super) log_end: BlockId,
    /// Whether its whole log is durable.
    pub(super) is_synced: bool,
    /// Its last block, if the log does not reach that.
    pub(super) stranded: Option<BlockId>,
    /// The first block for which an earlier start computed another header.
    pub(super) disputed: Option<Height>,
    pub(super) certified: BlockId,
    pub(super) final_term: Term,
    pub(super) final_epoch: Epoch,
    /// Those of the block after its last final one.
    pub(super) rules: RulesVersion,
    pub(super) final_height: Height,
    pub(super) final_time: Timestamp,
    pub(super) history_missing_blocks: u64,
    /// The operator's key that it honours, if it says that it is closed.
    pub(super) only_key: Option<KeyId>,
}

impl Disk {
    /// The last block anywhere on it.
    pub(super) fn last_block(&self) -> BlockId {
        self.stranded.unwrap_or(self.log_end)
    }

    /// Whether it has entered a timeline, and holds no block of a leader of that one yet.
    pub(super) fn is_between_timelines(&self) -> bool {
        self.log_end.term < self.timeline.first_term || self.cut_after().is_some()
    }

    /// Whether it missed the recovery that began this timeline, and has final blocks which that did not keep.
    pub(super) fn was_given_up_by(&self, timeline: &Timeline) -> bool {
        !self.timeline.descends_from(timeline.first_term)
            && self.final_term < timeline.first_term
            && !timeline.admits(BlockId { term: self.final_term, height: self.final_height })
    }

    /// The last block that it has kept, if its log ends in the empty block that a cut leaves.
    pub(super) fn cut_after(&self) -> Option<BlockId> {
        let is_cut = self.log_end.term == self.timeline.first_term;
        self.timeline.branch_points.last().copied().filter(|_| is_cut && self.stranded.is_none())
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Plan {
    /// A majority can go on by itself.
    Nothing,
    /// All enter a new timeline, which goes on from the log of `best`. If an interrupted run has cut
    /// that log, the others are cut at the same place.
    Branch { best: ReplicaId, timeline: Timeline },
}

impl Plan {
    /// Draws until the new timeline's cursors can be told from those of all that these disks know of.
    pub(super) fn draw(
        disks: &[Disk],
        cluster: ClusterId,
        mut random: impl FnMut() -> u64,
    ) -> Result<Self> {
        let taken = Vec::from_iter(disks.iter().flat_map(|disk| disk.timeline.tags(cluster)));
        loop {
            match Self::of(disks, random())? {
                Self::Branch { timeline, .. }
                    if taken.contains(&timeline.first_term.timeline_tag(cluster)) => {}
                plan => return Ok(plan),
            }
        }
    }

    fn of(disks: &[Disk], random: u64) -> Result<Self> {
        ensure!(
            !disks.iter().all(|disk| disk.is_blank),
            "every disk is empty, so there is nothing to go on from. If the cluster is new, run \
             `kestrel bootstrap`. If not, put a data directory back, or restore a backup: see \
             docs/backup.md"
        );
        let is_sound = |disk: &Disk| !disk.is_lost && disk.disputed.is_none();
        let best = disks.iter().max_by_key(|disk| (disk.log_end, !disk.is_lost));
        let best = best.expect("a cluster has a replica");
        let term_max = disks.iter().map(|disk| disk.term_max).max().unwrap_or_default();
        let branch = |disk: &Disk| {
            let end = disk.cut_after().unwrap_or(disk.last_block());
            let timeline = disk.timeline.branch(end, term_max, random);
            timeline.context("this cluster has used up its timelines: restore a backup of it")
        };

        let serves = |timeline: &Timeline| {
            is_majority(disks, |it| it.timeline == *timeline && it.is_serving)
        };
        let strays = match disks.iter().map(|disk| &disk.timeline).find(|it| serves(it)) {
            Some(serving) => those(disks, |it| it.timeline != *serving && !it.is_blank),
            None => {
                let furthest = disks.iter().max_by_key(|disk| disk.last_block()).unwrap_or(best);
                strays(disks, furthest, &branch(furthest)?)
            }
        };
        if !strays.is_empty() {
            bail!(
                "an earlier `kestrel recover` has parted the disks that are now at {} from the \
                 others. The two may hold different transfers at the same heights, and cannot be \
                 merged. Check by the times below that the others hold the ledger that you want. \
                 Then stop those replicas, rename their data directories, and start them again: \
                 they are rebuilt from the others. Keep those directories",
                name_replicas(&strays)
            );
        }
        let timeline = disks.iter().find(|disk| !disk.is_blank).map(|disk| &disk.timeline);
        if disks.iter().all(|it| it.is_blank || Some(&it.timeline) == timeline)
            && is_majority(disks, is_sound)
        {
            return Ok(Self::Nothing);
        }

        let stranded = those(disks, |it| it.stranded > Some(best.log_end));
        ensure!(
            stranded.is_empty(),
            "the disks of {} hold blocks that no replica can reach, so nothing was changed. Stop \
             those replicas, and put back any snapshots that they lack. If those are gone, or the \
             log is damaged, or the machine was paused and not restored, \
             run `kestrel salvage --config replica.toml` on each. Start them, and \
             run this again. To give those blocks up instead, and no others, add \
             --give-up-unreachable to that command: it still keeps all that it can reach",
            name_replicas(&stranded)
        );
        Ok(Self::Branch { best: best.replica, timeline: branch(best)? })
    }
}

fn those(disks: &[Disk], test: impl Fn(&Disk) -> bool) -> Vec<ReplicaId> {
    disks.iter().filter(|disk| test(disk)).map(|disk| disk.replica).collect()
}

fn is_majority(disks: &[Disk], test: impl Fn(&Disk) -> bool) -> bool {
    those(disks, test).len() >= quorum(disks.len())
}

/// The disks that cannot go on together with the others, if `onward` follows the `furthest` of them.
fn strays(disks: &[Disk], furthest: &Disk, onward: &Timeline) -> Vec<ReplicaId> {
    let is_cut = |disk: &Disk| disk.cut_after().is_some();
    // Disks that have been found since a cut began know better what was certified.
    if let Some(kept) = furthest.cut_after()
        && (is_majority(disks, |it| !it.is_lost && !is_cut(it))
            || disks.iter().any(|it| !is_cut(it) && it.final_height > kept.height))
    {
        return those(disks, is_cut);
    }
    let made_in = furthest.cut_after().unwrap_or(furthest.last_block()).term.timeline();
    // A disk that missed a whole timeline would count as kept, and hide what is lost.
    let fits = |disk: &Disk| {
        let end = disk.cut_after().unwrap_or(disk.last_block());
        let awaits_cut = is_cut(furthest) && end.term.timeline() == made_in;
        disk.timeline.descends_from(made_in) && (onward.admits(disk.last_block()) || awaits_cut)
    };
    those(disks, |disk| !disk.is_blank && !fits(disk))
}

#[cfg(test)]
mod tests {
    use kestrel_types::TIMELINE_TERMS;

    use super::*;

    /// Terms 7 and 8 stand for those of the second timeline.
    fn block(term: u64) -> BlockId {
        let height = Height(100 - term);
        BlockId { term: Term(if term < 7 { term } else { TIMELINE_TERMS + term }), height }
    }

    fn timeline(word: &str) -> Timeline {
        let second = Timeline::default().branch(block(5), Term(5), 0).unwrap();
        match word {
            _ if word.contains('t') => second,
            _ if word.contains('u') => second.branch(block(8), Term(0), 0).unwrap(),
            _ if word.contains('v') => Timeline::default().branch(block(5), Term(5), 9).unwrap(),
            _ => Timeline::default(),
        }
    }

    /// A word for each disk: the term in which its log ends, and then `w` if it is known to have gone
    /// back, `s` if it also holds a block of term 6 that it cannot reach, `d` if it is in a dispute,
    /// `!` if it serves, and `t` or `u` if it is in the second or third timeline, or `v` if in another
    /// child of the first. A dash is empty.
    fn plan(sketch: &str) -> Result<Plan> {
        let disk = |(id, word): (u8, &str)| {
            let (log_end, timeline) = (block(word[..1].parse().unwrap_or(0)), timeline(word));
            Disk {
                replica: ReplicaId(id),
                is_serving: word.contains('!'),
                is_lost: word.contains(['w', 's', '-']),
                is_blank: word == "-",
                term_max: log_end.term.max(timeline.first_term),
                timeline,
                log_end,
                stranded: word
                    .contains('s')
                    .then_some(BlockId { term: Term(6), height: Height(1) }),
                disputed: word.contains('d').then_some(Height(1)),
                ..Disk::default()
            }
        };
        Plan::of(&Vec::from_iter((0..).zip(sketch.split(' ')).map(disk)), 0)
    }

    #[test]
    fn each_set_of_disks_has_its_plan() {
        let branch = |best, parent| Some((ReplicaId(best), parent));
        for (sketch, expected) in [
            ("5 5 5 - -", None),
            ("5 5 5 0s 0s", None),
            ("5 5 5 5d 5d", None),
            ("5 4 4d 4d 4d", branch(0, 0)),
            ("4 5 - - -", branch(1, 0)),
            ("4 4 5w 3w -", branch(2, 0)),
            ("6 0s - - -", branch(0, 0)),
            ("5t 4t 4w - -", branch(0, 0)),
            ("5t 5t 5t 5t 4w", branch(3, 0)),
            ("5t 5t 5t 5t 4t", None),
            ("4t 5 4 4 -", branch(1, 0)),
            ("8t 8t 8t - -", None),
            ("5t 8t - - -", branch(1, 1)),
            ("8u 7t - - -", branch(0, 1)),
        ] {
            let found = match plan(sketch).unwrap() {
                Plan::Nothing => None,
                Plan::Branch { best, timeline } => {
                    Some((best, timeline.branch_points.last().unwrap().term.0 / TIMELINE_TERMS))
                }
            };
            assert_eq!(found, expected, "{sketch}");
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
            ("8t 5v - - -", "now at replica 1 from"),
            ("5 0s - - -", "the disks of replica 1 hold blocks"),
        ] {
            assert!(plan(sketch).unwrap_err().to_string().contains(words), "{sketch}");
        }
    }

    #[test]
    fn an_interrupted_cut_is_finished_unless_the_lost_disks_are_back() {
        let at = |height| BlockId { term: Term(5), height: Height(height) };
        let timeline = Timeline::default().branch(at(10), Term(5), 0).unwrap();
        let log_end = BlockId { term: timeline.first_term, height: Height(11) };
        let cut = Disk { log_end, timeline, ..Disk::default() };
        let whole = Disk { log_end: at(14), ..Disk::default() };
        let lost = Disk { is_lost: true, ..whole.clone() };
        let plan = |others: [&Disk; 2]| {
            let other =
                |id: u8| Disk { replica: ReplicaId(id), ..others[usize::from(id) - 1].clone() };
            Plan::of(&[cut.clone(), other(1), other(2)], 0)
        };
        let Plan::Branch { best, timeline } = plan([&lost, &lost]).unwrap() else { panic!() };
        assert_eq!((best, timeline.branch_points), (ReplicaId(0), vec![at(10)]));
        for others in
            [[&whole, &whole], [&lost, &Disk { final_height: Height(11), ..lost.clone() }]]
        {
            assert!(plan(others).unwrap_err().to_string().contains("now at replica 0 from"));
        }
    }

    #[test]
    fn a_new_timeline_never_has_the_tag_of_an_earlier_one() {
        let cluster = ClusterId::restored([7; 32]);
        let timeline = Timeline::default().branch(block(1), Term(1), 0).unwrap();
        let survivor = Disk { log_end: block(7), timeline: timeline.clone(), ..Disk::default() };
        let empty =
            |id| Disk { replica: ReplicaId(id), is_lost: true, is_blank: true, ..Disk::default() };
        let (disks, mut draws) = ([survivor, empty(1), empty(2)], 0..);
        for _ in 0..5000 {
            let plan = Plan::draw(&disks, cluster, || draws.next().unwrap()).unwrap();
            let Plan::Branch { timeline: new, .. } = plan else { panic!("it plans nothing") };
            assert!(timeline.tags(cluster).all(|tag| tag != new.first_term.timeline_tag(cluster)));
        }
    }
}
