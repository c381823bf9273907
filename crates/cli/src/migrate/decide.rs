//! Decides from the surveys where the old ledger ends, or refuses to.
//!
//! An acknowledged block is in the logs of a majority. So if at least one log of every majority is
//! at hand and has lost nothing, the best of those logs holds every acknowledged block. This is
//! Raft's rule for elections. Like a new leader, the migration makes all of that log final.

use anyhow::{Context, Result, bail, ensure};
use kestrel_format1::files::{Freshness, HistoryExtent};
use kestrel_types::{BlockId, ClusterKeys, Generations, Height, ReplicaId, Term, Timeline, quorum};
use serde::{Deserialize, Serialize};

use super::{LET_IT_SETTLE, survey::Survey};
use crate::{
    backup::holding::{Blocks, name_blocks},
    output::note,
};

/// What the surveys come to.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Decision {
    /// The last old block, unless the ledger has none after its genesis.
    pub(super) end: Option<BlockId>,
    /// The replicas on whose logs that rests. None of them may have gone on since.
    pub(super) counted: Vec<ReplicaId>,
    /// A term above that of every old leader.
    pub(super) term: Term,
    pub(super) timeline: Timeline,
    pub(super) generations: Generations,
    /// The first height that is retained, or zero for all.
    pub(super) floor: Height,
}

pub(super) fn decide(surveys: &[Survey], keys: &ClusterKeys) -> Result<Decision> {
    let replicas = keys.roster().voters().len();
    for (nth, Survey { cluster, replica, .. }) in surveys.iter().enumerate() {
        let is_member = *cluster == keys.cluster && replica.index() < replicas;
        ensure!(is_member, "a survey is of replica {replica} of cluster {:.12}", cluster.0);
        let is_repeated = surveys[..nth].iter().any(|it| it.replica == *replica);
        ensure!(!is_repeated, "two surveys are of replica {replica}");
    }
    let timelines = surveys.iter().map(|it| &it.timeline);
    let timeline = timelines.max_by_key(|it| it.first_term).context("there is no survey")?.clone();
    if let Some(Survey { replica, .. }) = surveys.iter().find(|it| it.is_outside(&timeline)) {
        bail!(
            "replica {replica} is in another timeline than the others. If it was left out of a \
             `kestrel recover`, rename its data directory. If that recovery was interrupted, finish \
             it with release 0.1.0. Then migrate again"
        );
    }
    let generations =
        surveys.iter().fold(Generations::default(), |all, it| all.merged(&it.generations));
    let sound = Vec::from_iter(surveys.iter().filter(|it| !is_stale(it, &generations)));
    let is_unused = |it: &Survey| it.awaits_bootstrap && it.end.is_none();
    if surveys.len() < replicas || !surveys.iter().all(is_unused) {
        require_quorum(&sound, surveys.len(), replicas)?;
    }
    let end = sound.iter().filter_map(|it| it.end).max();
    if let Some(ahead) = surveys.iter().find(|it| it.is_final_beyond(end.unwrap_or_default())) {
        bail!(
            "replica {} holds a final block that no sound log has. {LET_IT_SETTLE}",
            ahead.replica
        );
    }
    let terms = surveys.iter().flat_map(|it| [it.term, it.end.unwrap_or_default().term]);
    let terms = terms.filter(|term| term.timeline() == timeline.first_term);
    // Only a cluster that has never run still adopts the history that a restore gave it.
    let histories = surveys
        .iter()
        .map(|it| it.restored_history.as_ref().filter(|_| end.is_none()).unwrap_or(&it.history));
    let histories = Vec::from_iter(histories.cloned());
    let floor = floor(&histories);
    let holes = holes(&histories, floor);
    if !holes.is_empty() {
        note(format_args!(
            "The history has a hole: no replica's history holds {}. The blocks below it are kept. If `kestrel \
             status` then calls those blocks lost, follow its advice.",
            name_blocks(&holes)
        ));
    }
    Ok(Decision {
        end,
        counted: sound.iter().map(|it| it.replica).collect(),
        term: terms.fold(timeline.first_term, Ord::max).next(),
        floor,
        timeline,
        generations,
    })
}

/// Whether a disk has lost records, or its replica has since run on another.
pub(super) fn is_stale(survey: &Survey, known: &Generations) -> bool {
    survey.freshness == Freshness::Stale
        || survey.generations[survey.replica] < known[survey.replica]
}

/// An old copy of a disk looks like a current one. So this asks for what a starting cluster does:
/// a majority whose boot markers show them current, or else every replica.
fn require_quorum(sound: &[&Survey], surveyed: usize, replicas: usize) -> Result<()> {
    let majority = quorum(replicas);
    ensure!(
        sound.len() >= majority,
        "only {} of the {replicas} replicas have a sound log here, and {majority} are needed to \
         cover every acknowledged payment. The others are missing, empty, damaged or old. Check \
         that every replica is included, with the `data_dir` that it ran with. If those disks are \
         lost, first run `kestrel recover` with release 0.1.0",
        sound.len()
    );
    let current = sound.iter().filter(|it| it.freshness == Freshness::Current).count();
    ensure!(
        surveyed == replicas || current >= majority,
        "only {surveyed} of the {replicas} replicas are here, and boot markers show only {current} \
         of those disks to be current, where {majority} are needed. Include every replica, even if \
         its data directory is empty. Or, if you know that none of these disks is an old copy, say \
         so with --vouch, to `migrate --dir` or to each `migrate survey` and `migrate apply`"
    );
    Ok(())
}

/// Blocks count as expired only if some replica gave them up, and none holds them or any block below them.
fn floor(histories: &[HistoryExtent]) -> Height {
    let expired = histories.iter().map(|it| it.expired_through).max().unwrap_or_default();
    let floor =
        histories.iter().flat_map(|it| &it.runs).map(|it| it.0).fold(expired.next(), Ord::min);
    if floor > Height(1) { floor } else { Height(0) }
}

/// The runs of blocks from `floor` on that lie in no history, and below one that does.
fn holes(histories: &[HistoryExtent], floor: Height) -> Vec<Blocks> {
    let held =
        histories.iter().flat_map(|it| &it.runs).map(|&(first, last)| Blocks { first, last });
    let held = Vec::from_iter(held);
    let last = held.iter().map(|it| it.last).max().unwrap_or_default();
    Blocks { first: floor.max(Height(1)), last }
        .without(&held)
        .into_iter()
        .filter(|it| it.first <= it.last)
        .collect()
}

#[cfg(test)]
mod tests {
    use kestrel_types::{ClusterId, SigningKey};

    use super::*;

    /// Each word is a disk: `c`urrent, `u`nknown or `s`tale, then the term and the height at which
    /// its log ends.
    fn surveys(words: &str) -> Vec<Survey> {
        let survey = |(word, replica): (&str, u8)| {
            let [term, height] = [1, 2].map(|at| word[at..=at].parse().unwrap());
            Survey {
                cluster: ClusterId::default(),
                replica: ReplicaId(replica),
                freshness: match &word[..1] {
                    "c" => Freshness::Current,
                    "u" => Freshness::Unknown,
                    _ => Freshness::Stale,
                },
                awaits_bootstrap: false,
                timeline: Timeline::default(),
                generations: Generations::default(),
                term: Term(term),
                end: (term > 0).then_some(BlockId { term: Term(term), height: Height(height) }),
                last_final: None,
                history: HistoryExtent::default(),
                restored_history: None,
            }
        };
        words.split(' ').zip(0..).map(survey).collect()
    }

    fn decide_of_five(surveys: &[Survey]) -> Result<Decision> {
        let keys = vec![SigningKey::from_bytes(&[0; 32]).verifying_key(); 5];
        decide(
            surveys,
            &ClusterKeys::new(ClusterId::default(), kestrel_types::Roster::founding(keys)),
        )
    }

    #[track_caller]
    fn assert_refused(surveys: &[Survey], words: &str) {
        let error = decide_of_five(surveys).unwrap_err().to_string();
        assert!(error.contains(words), "{error}");
    }

    #[test]
    fn the_ledger_ends_with_the_best_sound_log() {
        for (disks, height, term) in [
            ("u15 u17 u16 u15 u12", 7, 2),
            ("u19 u25 u24 u14 u14", 5, 3),
            ("c15 c16 c14", 6, 2),
            ("c15 c15 c14 u17", 7, 2),
            ("u15 u16 u14 s00 s39", 6, 4),
        ] {
            let decision = decide_of_five(&surveys(disks)).unwrap();
            assert_eq!(
                (decision.end.unwrap().height.0, decision.term.0),
                (height, term),
                "{disks}"
            );
        }
    }

    #[test]
    fn disks_that_may_all_lack_an_acknowledged_block_decide_nothing() {
        assert_refused(&surveys("c15 c15"), "sound log");
        assert_refused(&surveys("c15 c15 s00 s00 s15"), "sound log");
        assert_refused(&surveys("s00 s00 s00 s00 s00"), "sound log");
        assert_refused(&surveys("c15 c15 u15 u15"), "--vouch");

        let mut moved = surveys("c15 c15 c15");
        moved[0].generations[ReplicaId(2)].term = Term(1);
        assert_refused(&moved, "sound log");

        let mut twice = surveys("c15 c15 c15");
        twice[2].replica = ReplicaId(0);
        assert_refused(&twice, "two surveys");

        let mut ahead = surveys("u15 u15 u15 u15 s00");
        ahead[4].last_final = Some(BlockId { term: Term(1), height: Height(6) });
        assert_refused(&ahead, "release 0.1.0");

        let mut recovering = surveys("u15 u15 u15 u15 u15");
        let end = recovering[0].end.unwrap();
        recovering[0].timeline = Timeline::default().branch(end, end.term, 0).unwrap();
        assert_refused(&recovering, "another timeline");
    }

    fn history(expired: u64, runs: impl IntoIterator<Item = (u64, u64)>) -> HistoryExtent {
        let runs = runs.into_iter().map(|(first, last)| (Height(first), Height(last))).collect();
        HistoryExtent { expired_through: Height(expired), runs, last: None }
    }

    #[test]
    fn the_floor_keeps_all_that_any_replica_holds_and_hides_no_loss() {
        for (histories, expected) in [
            ([(0, Some(1)), (40, Some(41))], 0),
            ([(20, Some(21)), (40, Some(41))], 21),
            ([(0, None), (40, Some(41))], 41),
            ([(0, Some(90)), (40, Some(60))], 41),
            ([(0, Some(90)), (0, Some(60))], 0),
        ] {
            let held =
                histories.map(|(expired, first)| history(expired, first.map(|it| (it, 200))));
            assert_eq!(floor(&held), Height(expected), "{histories:?}");
        }
    }

    #[test]
    fn a_history_that_ends_below_expired_blocks_lowers_the_floor_and_leaves_a_hole() {
        for (spans, expected, hole) in [
            ([(16, 71), (84, 200), (86, 200)], 16, Some("72-83")),
            ([(1, 82), (84, 200), (86, 200)], 0, Some("83-83")),
            ([(16, 83), (84, 200), (86, 200)], 16, None),
            ([(16, 71), (60, 85), (86, 200)], 16, None),
        ] {
            let held = spans.map(|(first, last)| history(first - 1, [(first, last)]));
            assert_eq!(floor(&held), Height(expected), "{spans:?}");
            let hole = Vec::from_iter(hole.map(|it| it.parse().unwrap()));
            assert_eq!(holes(&held, floor(&held)), hole, "{spans:?}");
        }
    }
}
