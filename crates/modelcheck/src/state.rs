//! The state of the whole cluster: what each replica holds, and what only the checker knows.

use std::ops::{Index, IndexMut};

use kestrel_replica::recovery_protocol as rules;
use kestrel_types::{BlockId, DiskState, Generations, Height, ReplicaId, ReplicaSet};

use crate::{
    Bounds,
    log::{BLOCKS_MAX, BlockSet, Log, Position, TERMS_MAX},
};

pub(crate) const REPLICAS_MAX: usize = 5;
const LIVES_MAX: u64 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Cluster {
    /// Those beyond the cluster's size are [`Stage::Absent`].
    pub(crate) replicas: [Replica; REPLICAS_MAX],
    pub(crate) faults_left: u8,
    /// The blocks that a majority has signed.
    pub(crate) certified: BlockSet,
    /// The log up to the highest of them: all that a member may have been told.
    pub(crate) settled: Log,
    /// Whether a block was certified that conflicts with `settled`.
    pub(crate) forked: bool,
    /// A bit for each term that has had a leader.
    pub(crate) terms_led: u16,
    pub(crate) led_twice: bool,
    /// For each term from the first on, the blocks that a candidate of that term or a later one has
    /// replaced in its own log.
    pub(crate) replaced_since: [BlockSet; TERMS_MAX as usize],
    /// For each term from the first on, its leader's log up to the last block that it cut.
    pub(crate) leaders_logs: [Log; TERMS_MAX as usize],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Replica {
    pub(crate) disk: Disk,
    pub(crate) stage: Stage,
    /// The peers that have voted for it, while it is a candidate.
    pub(crate) votes: ReplicaSet,
    /// The end of the log for which it asks for those votes.
    pub(crate) stands_for: Position,
    pub(crate) early_votes: EarlyVotes,
    /// The blocks cut since this incarnation began, any of which may hold its barrier. `None` once
    /// it has taken its generation.
    pub(crate) fresh: Option<BlockSet>,
    /// Its signatures that may yet join a certificate. They outlive it, in the network.
    pub(crate) signed: BlockSet,
    /// An old copy of its disk, or the disk on a host that it has left.
    pub(crate) spare: Option<Disk>,
    /// Whether its disk may go back at all.
    pub(crate) is_victim: bool,
    /// Whether its disk has gone back since it last recovered.
    pub(crate) has_forgotten: bool,
    /// Whether its disk has gone back since the cluster was last healthy.
    pub(crate) counts_as_lost: bool,
}

/// The votes that a replica holds for a term that it has yet to enter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct EarlyVotes {
    pub(crate) voters: ReplicaSet,
    pub(crate) term: u8,
    /// The end of the log for which they were given.
    pub(crate) end: Position,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    pub(crate) term: u8,
    pub(crate) has_voted: bool,
    pub(crate) log: Log,
    pub(crate) generations: [Position; REPLICAS_MAX],
    pub(crate) disk_state: DiskState,
    /// Whether the replica was trusted on another host while this disk lay beside its boot marker.
    /// Only the checker knows.
    pub(crate) is_superseded: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Stage {
    #[default]
    Absent,
    Follower,
    Candidate,
    Leader,
    Recovering(rules::Protocol),
}

impl Cluster {
    /// A cluster that has just been bootstrapped. If there is to be one term only, its election is
    /// over, and the last replica has won.
    pub(crate) fn new(bounds: &Bounds) -> Self {
        assert!(usize::from(bounds.replicas) <= REPLICAS_MAX);
        assert!(bounds.terms <= TERMS_MAX && bounds.blocks <= BLOCKS_MAX);
        let mut cluster = Self { faults_left: bounds.faults_max, ..Self::default() };
        for id in 0..bounds.replicas {
            (cluster[id].stage, cluster[id].is_victim) = (Stage::Follower, id < bounds.victims);
            cluster[id].disk.disk_state = DiskState::Current;
        }
        if bounds.terms == 1 {
            (0..bounds.replicas).for_each(|id| cluster[id].raise_term(1));
            (0..bounds.replicas).for_each(|id| cluster[id].disk.has_voted = true);
            cluster[bounds.replicas - 1].enter(Stage::Leader);
        }
        cluster
    }
}

impl Index<u8> for Cluster {
    type Output = Replica;

    fn index(&self, id: u8) -> &Replica {
        &self.replicas[usize::from(id)]
    }
}

impl IndexMut<u8> for Cluster {
    fn index_mut(&mut self, id: u8) -> &mut Replica {
        &mut self.replicas[usize::from(id)]
    }
}

impl Replica {
    pub(crate) fn is_trusted(&self) -> bool {
        matches!(self.stage, Stage::Follower | Stage::Candidate | Stage::Leader)
    }

    pub(crate) fn recovery(&self) -> Option<rules::Protocol> {
        if let Stage::Recovering(recovery) = self.stage { Some(recovery) } else { None }
    }

    pub(crate) fn enter(&mut self, stage: Stage) {
        (self.stage, self.votes, self.stands_for) = (stage, Default::default(), Default::default());
    }

    /// Moves to a later term, in which it has not voted. An earlier one changes nothing.
    pub(crate) fn raise_term(&mut self, term: u8) {
        if term > self.disk.term {
            (self.disk.term, self.disk.has_voted) = (term, false);
            if term >= self.early_votes.term {
                self.early_votes = EarlyVotes::default();
            }
            if self.is_trusted() {
                self.enter(Stage::Follower);
            }
        }
    }

    /// Takes blocks by another way than Raft's. Their term's election is over.
    pub(crate) fn pull(&mut self, log: Log) {
        if log.end().term > self.disk.term {
            self.raise_term(log.end().term);
            self.disk.has_voted = true;
        }
        self.disk.log.adopt(log);
    }
}

impl Disk {
    /// The same disk, without its boot marker.
    pub(crate) fn rebooted(self) -> Self {
        let is_lost = self.disk_state == DiskState::Stale;
        Self { disk_state: if is_lost { self.disk_state } else { DiskState::Unknown }, ..self }
    }

    pub(crate) fn generations(&self) -> Generations {
        let mut all = Generations::default();
        (0..).zip(self.generations).for_each(|(id, it)| all[ReplicaId(id)] = unpack(it));
        all
    }

    pub(crate) fn set_generations(&mut self, all: &Generations) {
        self.generations = std::array::from_fn(|id| pack(all[ReplicaId(id as u8)]));
    }
}

/// A generation in two bytes.
fn pack(BlockId { term, height }: BlockId) -> Position {
    let (height, lives) = (height.0 / rules::LIVES_MAX, height.0 % rules::LIVES_MAX);
    assert!(lives < LIVES_MAX, "the bounds allow few faults");
    BlockId { term, height: Height(height * LIVES_MAX + lives) }.into()
}

fn unpack(position: Position) -> BlockId {
    let BlockId { term, height: Height(packed) } = position.into();
    BlockId { term, height: Height(packed / LIVES_MAX * rules::LIVES_MAX + packed % LIVES_MAX) }
}
