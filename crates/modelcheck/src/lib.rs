//! A model of Kestrel's protocol, which [stateright] checks in every state within given [`Bounds`].
//!
//! The simulator runs the real code along a few million of its possible schedules. This runs the
//! real rules of recovery, with a small copy of Raft's, along all of them. Each part of the protocol is
//! a module with a `Step`, a function that lists the steps that are possible, and one that takes a step:
//!
//! | Module | What it models | In `kestrel-replica` |
//! |---|---|---|
//! | `election` | standing, voting, copying a better log and winning | `voter`, `order` |
//! | `replication` | cutting, appending, signing and pulling blocks | `order`, `certify`, `catch_up` |
//! | `recovery` | boot markers, barriers, recovery rounds, generations, vouching | `recovery` |
//! | `faults` | restarts, reboots, and old, empty and moved disks | |
//!
//! There are no timers, so any step may come at any time, and a replica that is down or cut off is
//! one that takes no steps. A request and the reply to it are one step, and acting on the replies is
//! another, by which time their senders may have moved on or lost their disks.
//!
//! Left to the simulator are requests and heartbeats that arrive late, incarnations, writes that
//! are not synced yet, execution and snapshots. Only safety is checked.

mod election;
mod faults;
mod log;
mod recovery;
mod replication;
mod state;
mod symmetry;

use stateright::{Checker, HasDiscoveries, Model, Property};

pub use crate::faults::Fault;
use crate::state::{Cluster, Stage};

/// No two certified blocks conflict.
pub const AGREEMENT: &str = "certified blocks form one chain";
/// Raft's Leader Completeness.
pub const COMPLETENESS: &str = "a leader holds all that was certified in earlier terms";
/// Raft's Election Safety.
pub const ONE_LEADER: &str = "a term has one leader";
/// What generations are for. It can fail with no second election, and so within bounds that are
/// small enough for five replicas.
pub const CURRENT_MARKER: &str = "a boot marker that was left behind is never believed";
/// A candidate that copies a log gives up no more than a follower does, whatever it had signed.
pub const KEPT: &str = "a block that a candidate replaces can become final only in a later term";
/// All of them.
pub const PROPERTIES: [&str; 5] = [AGREEMENT, COMPLETENESS, ONE_LEADER, CURRENT_MARKER, KEPT];

/// How far the search goes. Within these, it is exhaustive.
#[derive(Clone, Debug)]
pub struct Bounds {
    /// Three or five.
    pub replicas: u8,
    /// The highest term. With one, the search begins after its election.
    pub terms: u8,
    /// The longest log.
    pub blocks: u8,
    /// The kinds of fault.
    pub faults: Vec<Fault>,
    /// How many faults may happen in all. A move and its return are two.
    pub faults_max: u8,
    /// How many replicas may ever lose a disk.
    pub victims: u8,
    /// How many may lose one between two moments at which the cluster is healthy.
    pub lost_max: u8,
    /// Whether an honest operator vouches for disks.
    pub vouching: bool,
    /// Whether replicas vote for a candidate that has not stood yet.
    pub early_votes: bool,
    /// Whether a replica stands for a better log than its own, and copies it.
    pub copying: bool,
}

/// A mistake to put into the model's own rules, which shows that the check can fail. Those of
/// recovery are planted in the replica's code instead: see `check/planted/model`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A replica signs blocks of earlier terms: Figure 8 of the Raft paper.
    SignOlderTerm,
    /// An early vote counts although the candidate's log has grown since it was given.
    VoteForAnyLaterLog,
    /// An early vote is given although no majority has reached the term before.
    VoteWithoutPreVotes,
    /// A candidate copies a better log before a majority has voted for that log.
    CopyWithoutVotes,
    /// It copies another log than the one that was voted for.
    CopyAnyLog,
    /// It leads before it has the log that was voted for.
    WinBeforeCopying,
}

/// The protocol within some bounds, perhaps with a bug.
#[derive(Clone, Debug)]
pub struct Protocol {
    /// How far to search.
    pub bounds: Bounds,
    /// `None` for the protocol as it is built.
    pub bug: Option<Bug>,
}

/// What a search found.
#[derive(Debug)]
pub struct Verdict {
    /// How many distinct states it visited, counting once those that differ only in replicas' names.
    pub states: usize,
    /// A property that fails, and the steps that lead there.
    pub violation: Option<(&'static str, Vec<String>)>,
}

impl Protocol {
    /// Searches every state, or until one of `properties` fails.
    pub fn check(self, properties: &[&'static str], threads: usize) -> Verdict {
        let wanted = HasDiscoveries::AnyOf(properties.iter().copied().collect());
        let checker = Search(self).checker().threads(threads).finish_when(wanted);
        let checker = checker.spawn_bfs().join();
        let violation = properties.iter().find_map(|&name| {
            // With several threads, the path may run on beyond the first state that fails.
            let (model, path) = (checker.model(), checker.discovery(name)?.into_vec());
            let holds = model.property(name).condition;
            let sound = path.into_iter().take_while(|(state, _)| holds(model, state));
            Some((name, sound.filter_map(|(_, step)| Some(format!("{:?}", step?))).collect()))
        });
        Verdict { states: checker.unique_state_count(), violation }
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn ids(&self) -> std::ops::Range<u8> {
        0..self.bounds.replicas
    }

    fn peers(&self, of: u8) -> impl Iterator<Item = u8> + use<> {
        self.ids().filter(move |id| *id != of)
    }

    fn majority(&self) -> u8 {
        self.bounds.replicas / 2 + 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Election(election::Step),
    Replication(replication::Step),
    Recovery(recovery::Step),
    Fault(faults::Step),
}

struct Search(Protocol);

impl Model for Search {
    type State = symmetry::UpToNames;
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        vec![symmetry::UpToNames(Cluster::new(&self.0.bounds))]
    }

    fn actions(&self, state: &Self::State, steps: &mut Vec<Step>) {
        let (protocol, cluster) = (&self.0, &state.0);
        election::steps(protocol, cluster, &mut |step| steps.push(Step::Election(step)));
        replication::steps(protocol, cluster, &mut |step| steps.push(Step::Replication(step)));
        recovery::steps(protocol, cluster, &mut |step| steps.push(Step::Recovery(step)));
        faults::steps(protocol, cluster, &mut |step| steps.push(Step::Fault(step)));
    }

    fn next_state(&self, state: &Self::State, step: Step) -> Option<Self::State> {
        let (protocol, mut cluster) = (&self.0, state.0);
        match step {
            Step::Election(step) => election::take(protocol, &mut cluster, step),
            Step::Replication(step) => replication::take(&mut cluster, step),
            Step::Recovery(step) => recovery::take(protocol, &mut cluster, step),
            Step::Fault(step) => faults::take(protocol, &mut cluster, step),
        }
        replication::certify(protocol, &mut cluster);
        election::remember_logs(protocol, &mut cluster);
        (cluster != state.0).then_some(symmetry::UpToNames(cluster))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AGREEMENT, |_, state: &Self::State| !state.0.forked),
            Property::always(ONE_LEADER, |_, state: &Self::State| !state.0.led_twice),
            Property::always(CURRENT_MARKER, |_, state: &Self::State| {
                !state.0.replicas.iter().any(|it| it.is_trusted() && it.disk.is_superseded)
            }),
            Property::always(KEPT, |_, state: &Self::State| {
                let Cluster { settled, certified, replaced_since, .. } = &state.0;
                settled.blocks().filter(|it| certified.contains(*it)).all(|last| {
                    let replaced = replaced_since[usize::from(last.term - 1)];
                    settled.through(last.height).blocks().all(|it| !replaced.contains(it))
                })
            }),
            Property::always(COMPLETENESS, |_, state: &Self::State| {
                let (replicas, settled) = (&state.0.replicas, state.0.settled);
                let leaders = replicas.iter().filter(|it| it.stage == Stage::Leader);
                let mut later = leaders.filter(|it| it.disk.term >= settled.end().term);
                later.all(|leader| leader.disk.log.extends(&settled))
            }),
        ]
    }
}
