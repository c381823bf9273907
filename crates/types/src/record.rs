//! What a replica writes to its log. Term, vote, blocks and headers share that one log, so any
//! prefix of it is a state that the replica was once in.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::{
    Block, BlockId, Certificate, ClusterId, Header, Height, Incarnation, REPLICAS_MAX, ReplicaId,
    Term,
};

/// Raft's hard state: what a replica has promised in elections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    /// It heeds no leader of an earlier term.
    pub term: Term,
    /// Whom it voted for in that term. Naming itself spends the vote.
    pub voted_for: Option<ReplicaId>,
}

/// The newest known *generation* of each replica: the position that the log had reached when the
/// replica last joined. A disk that holds an earlier generation of its own replica is out of date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generations([BlockId; REPLICAS_MAX]);

impl Generations {
    /// The later of the two for each replica.
    #[must_use]
    pub fn merged(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index].max(other.0[index])))
    }

    /// The latest of them all.
    pub fn latest(&self) -> BlockId {
        self.0.into_iter().max().unwrap_or_default()
    }
}

impl Index<ReplicaId> for Generations {
    type Output = BlockId;

    fn index(&self, replica: ReplicaId) -> &BlockId {
        &self.0[replica.index()]
    }
}

impl IndexMut<ReplicaId> for Generations {
    fn index_mut(&mut self, replica: ReplicaId) -> &mut BlockId {
        &mut self.0[replica.index()]
    }
}

/// One branch of a cluster's history, as in PostgreSQL. A cluster leaves its first, the default,
/// only when the operator makes it go on without a majority of its disks. Those may hold other
/// final blocks at the same heights, so replicas of different timelines ignore each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// Blocks of earlier terms are inherited. No disk that began the timeline knew of this term.
    pub first_term: Term,
    /// Random, because two sets of disks may each branch off at the same term.
    pub id: u64,
    /// The id of the timeline in which the last inherited block was made.
    pub parent: u64,
    /// No inherited block is higher: no disk that began the timeline went further.
    pub inherited_max: Height,
}

impl Timeline {
    /// Whether this block can only be from a disk that was left out.
    pub fn excludes(&self, block: BlockId) -> bool {
        block.term < self.first_term && block.height > self.inherited_max
    }
}

/// The operator's order to go on in a timeline, without whatever these disks lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RecoveryOrder {
    /// The timeline.
    pub timeline: Timeline,
    /// By replica, the lives whose disks the operator was shown. A later one may have another disk.
    pub incarnations: Vec<Incarnation>,
}

impl RecoveryOrder {
    /// What the holder of a replica's key signs in order to give it this order.
    pub fn message(&self, cluster: ClusterId) -> Vec<u8> {
        [&b"kestrel recover v1"[..], &crate::codec::encode(&(cluster, self))].concat()
    }
}

/// One entry of a replica's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Replaces the last promise.
    Promise(Promise),
    /// Appends a block, after dropping any at its height or above, with their headers.
    Block(Block),
    /// The header that executing a block of the log gave.
    Header(Header),
    /// A block of the log is final. Losing this costs only time.
    Certificate(Certificate),
    /// Drops every block: the log now follows the snapshot at this block.
    Restart(BlockId),
    /// Replaces the last generations.
    Generations(Generations),
    /// Replaces the last timeline.
    Timeline(Timeline),
}

/// What a starting replica can tell about the disk that it finds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Provenance {
    /// The boot marker shows that it holds everything that was synced on this host.
    Witnessed,
    /// There is no boot marker, as after a reboot. The disk may be current or old.
    #[default]
    Unknown,
    /// It is empty, has lost records that were synced, or was left behind when the replica ran on
    /// another. Nobody can vouch for it.
    WentBack,
}
