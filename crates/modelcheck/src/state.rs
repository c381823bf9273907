//! The state of the whole cluster: what each replica holds, and what only the checker knows.

use std::ops::{Index, IndexMut};

use crate::{
    Bounds,
    log::{BLOCKS_MAX, BlockSet, Log, Position, TERMS_MAX},
};

pub(crate) const REPLICAS_MAX: usize = 5;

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
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Replica {
    pub(crate) disk: Disk,
    pub(crate) stage: Stage,
    /// The peers whose answers count in the present stage.
    pub(crate) answered: ReplicaSet,
    /// Those of them that were trusted when they answered. Kept only while announcing.
    pub(crate) answered_trusted: ReplicaSet,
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    pub(crate) term: u8,
    pub(crate) has_voted: bool,
    pub(crate) log: Log,
    pub(crate) generations: [Position; REPLICAS_MAX],
    pub(crate) provenance: Provenance,
    /// Whether the replica was trusted on another host while this disk lay beside its boot marker.
    /// Only the checker knows.
    pub(crate) is_superseded: bool,
}

/// What a replica that starts on a disk can tell about it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Provenance {
    /// Its host has a boot marker that matches it.
    #[default]
    Marked,
    Unknown,
    WentBack,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Stage {
    #[default]
    Absent,
    Follower,
    Candidate,
    Leader,
    /// It has a boot marker, which its peers have yet to confirm.
    Confirming,
    /// It has none, and waits for its barrier.
    Waiting,
    /// The first phase of a recovery round, with the highest term so far.
    Asking {
        above: u8,
    },
    /// The second phase, with the highest term and the best log so far.
    Raising {
        above: u8,
        term: u8,
        best: Position,
        owner: u8,
    },
    Copying {
        above: u8,
        term: u8,
        best: Position,
        owner: u8,
    },
    /// Its earlier promises are void up to `term`, and its peers have yet to store its generation.
    Announcing {
        term: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ReplicaSet(u8);

impl Cluster {
    /// A cluster that has just been bootstrapped. If there is to be one term only, its election is
    /// over, and the last replica has won.
    pub(crate) fn new(bounds: &Bounds) -> Self {
        assert!(usize::from(bounds.replicas) <= REPLICAS_MAX);
        assert!(bounds.terms <= TERMS_MAX && bounds.blocks <= BLOCKS_MAX);
        let mut cluster = Self { faults_left: bounds.faults_max, ..Self::default() };
        for id in 0..bounds.replicas {
            (cluster[id].stage, cluster[id].is_victim) = (Stage::Follower, id < bounds.victims);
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

    pub(crate) fn counts_heartbeats(&self) -> bool {
        matches!(self.stage, Stage::Confirming | Stage::Announcing { .. })
    }

    pub(crate) fn enter(&mut self, stage: Stage) {
        (self.stage, self.answered, self.answered_trusted) = (stage, ReplicaSet(0), ReplicaSet(0));
    }

    /// Moves to a later term, in which it has not voted. An earlier one changes nothing.
    pub(crate) fn raise_term(&mut self, term: u8) {
        if term > self.disk.term {
            (self.disk.term, self.disk.has_voted) = (term, false);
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
        Self { provenance: self.provenance.max(Provenance::Unknown), ..self }
    }
}

impl ReplicaSet {
    pub(crate) fn contains(self, id: u8) -> bool {
        self.0 & 1 << id != 0
    }

    pub(crate) fn set(&mut self, id: u8, member: bool) {
        self.0 = self.0 & !(1 << id) | u8::from(member) << id;
    }

    pub(crate) fn len(self) -> u8 {
        self.0.count_ones() as u8
    }
}
