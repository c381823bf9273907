//! What a replica writes to its log. Term, vote, blocks and headers share that one log, so any
//! prefix of it is a state that the replica was once in.

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};

use crate::{
    Block, BlockId, Certificate, EpochEntry, Header, Height, REPLICAS_MAX, ReplicaId, Term,
    Timeline, Transition,
};

/// Raft's hard state: what a replica has promised in elections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// It heeds no leader of an earlier term.
    pub term: Term,
    /// Whom it voted for in that term. Naming itself spends the vote.
    pub voted_for: Option<ReplicaId>,
}

/// The newest known *generation* of each voter, by its [seat](crate::ReplicaSet::seat): the position that the log had reached when the
/// replica last recovered, with a count of its restarts since in the height's low bits. A disk that holds an earlier generation of its own replica is out of date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generations([BlockId; REPLICAS_MAX]);

impl Generations {
    /// The same for every voter.
    pub fn all(generation: BlockId) -> Self {
        Self([generation; REPLICAS_MAX])
    }

    /// The later of the two for each replica.
    #[must_use]
    pub fn merged(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index].max(other.0[index])))
    }

    /// That of any replica. An observer never recovers, and so has the least.
    pub fn of(&self, replica: ReplicaId) -> BlockId {
        self.0.get(replica.index()).copied().unwrap_or_default()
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

/// One entry of a replica's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Replaces the last promise.
    HardState(HardState),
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
    /// Drops every block above this height.
    Truncate(Height),
    /// Replaces the known handovers. The nth closes epoch n.
    Transitions(Vec<Transition>),
    /// Enters an epoch. It replaces the generations, and drops the old epoch's last blocks.
    Epoch(EpochEntry),
}

/// What a starting replica can tell about the disk that it finds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskState {
    /// The boot marker shows that it holds everything that was synced on this host.
    #[serde(rename = "Witnessed")]
    Current,
    /// There is no boot marker, as after a reboot. The disk may be current or old.
    #[default]
    Unknown,
    /// It is empty, has lost records that were synced, or was left behind when the replica ran on
    /// another. Nobody can vouch for it.
    #[serde(rename = "WentBack")]
    Stale,
}
