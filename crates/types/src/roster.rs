//! Who the replicas are.

use serde::{Deserialize, Serialize};

use crate::{Digest, Epoch, ReplicaId, ReplicaMap, ReplicaSet, VerifyingKey};

/// What a replica is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReplicaRole {
    /// It orders blocks and signs their headers.
    Voter,
    /// It follows the final blocks and serves reads, and counts in no quorum.
    Observer,
}

/// One replica of a [`Roster`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RosterEntry {
    /// Whether it votes.
    pub role: ReplicaRole,
    /// The key with which it proves its connections, and votes.
    pub key: VerifyingKey,
    /// Where replicas dial it, as `host:port`. Empty if only their settings say so.
    pub peer_address: String,
    /// Where members dial it. Empty if only their profiles say so.
    pub client_address: String,
}

/// A cluster's replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// Names the voters and their keys.
    pub epoch: Epoch,
    /// The hash of the roster that this one replaces, or zero if that is the founding one.
    pub previous: Digest,
    /// The voters and the observers.
    pub replicas: ReplicaMap<RosterEntry>,
}

impl Roster {
    /// That of a new cluster, whose voters have these keys and the ids from zero.
    pub fn founding(keys: impl IntoIterator<Item = VerifyingKey>) -> Self {
        let voter = |key| RosterEntry {
            role: ReplicaRole::Voter,
            key,
            peer_address: String::new(),
            client_address: String::new(),
        };
        let replicas = (0..).map(ReplicaId).zip(keys.into_iter().map(voter)).collect();
        Self { replicas, ..Self::default() }
    }

    /// The replicas of which a majority makes a block final.
    pub fn voters(&self) -> ReplicaSet {
        self.in_role(ReplicaRole::Voter)
    }

    /// The other replicas.
    pub fn observers(&self) -> ReplicaSet {
        self.in_role(ReplicaRole::Observer)
    }

    /// The key of a voter or an observer.
    pub fn key(&self, id: ReplicaId) -> Option<&VerifyingKey> {
        self.replicas.get(id).map(|entry| &entry.key)
    }

    /// The key of a voter. An observer's signs no vote.
    pub fn voting_key(&self, id: ReplicaId) -> Option<&VerifyingKey> {
        self.replicas.get(id).filter(|it| it.role == ReplicaRole::Voter).map(|it| &it.key)
    }

    fn in_role(&self, role: ReplicaRole) -> ReplicaSet {
        self.replicas.iter().filter(|(_, entry)| entry.role == role).map(|(id, _)| id).collect()
    }
}
