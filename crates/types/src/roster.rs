//! Who the replicas are.

use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::{Digest, Epoch, ReplicaId, ReplicaMap, ReplicaSet, VerifyingKey, merkle::Domain};

const EPOCH: Domain = Domain::named("kestrel epoch v1");

/// The longest address in a roster: any name in the DNS, with a port.
pub const ADDRESS_BYTES_MAX: usize = 260;

/// A replica's Ed25519 public key. It is decompressed only when it is first used, because any member
/// can make every replica decode a roster.
#[derive(Clone, Debug, Eq, Serialize, Deserialize)]
pub struct ReplicaKey {
    bytes: [u8; 32],
    #[serde(skip)]
    point: OnceLock<Option<Box<VerifyingKey>>>,
}

impl ReplicaKey {
    /// The compressed key.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.bytes
    }

    /// `None` if the bytes are no key, so that nothing verifies under them.
    pub fn verifying(&self) -> Option<&VerifyingKey> {
        self.point
            .get_or_init(|| VerifyingKey::from_bytes(&self.bytes).ok().map(Box::new))
            .as_deref()
    }
}

impl PartialEq for ReplicaKey {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl From<[u8; 32]> for ReplicaKey {
    fn from(bytes: [u8; 32]) -> Self {
        Self { bytes, point: OnceLock::new() }
    }
}

impl From<VerifyingKey> for ReplicaKey {
    fn from(key: VerifyingKey) -> Self {
        Self { bytes: key.to_bytes(), point: Some(Box::new(key)).into() }
    }
}

/// What the [`Globals`](crate::Globals), and so each header, say of the roster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterId {
    /// Its epoch.
    pub epoch: Epoch,
    /// Its [hash](Roster::hash), or zero until the operator first sets one.
    pub hash: Digest,
}

impl RosterId {
    /// The `rest` of a state digest, given the digest of everything else. After the first epoch the roster
    /// is hashed in last, so that a [handover](crate::Handover) is checked without decoding the globals.
    pub fn bind(&self, remainder: Digest) -> Digest {
        if self.epoch == Epoch::FIRST {
            return remainder;
        }
        Digest(EPOCH.hash([self.hash.0, remainder.0].as_flattened()))
    }
}

/// What a replica is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReplicaRole {
    /// It orders blocks and signs their headers.
    Voter,
    /// It follows the final blocks and serves reads, and counts in no quorum.
    Observer,
    /// An observer that a growth may promote. While it is listed, a recovery round needs its word too.
    Candidate,
}

/// One replica of a [`Roster`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    /// Whether it votes.
    pub role: ReplicaRole,
    /// The key with which it proves its connections, and votes.
    pub key: ReplicaKey,
    /// Where replicas dial it, as `host:port`. Empty if only their settings say so.
    pub peer_address: String,
    /// Where members dial it. Empty if only their profiles say so.
    pub client_address: String,
}

/// A cluster's replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
        let voter = |key: VerifyingKey| RosterEntry {
            role: ReplicaRole::Voter,
            key: key.into(),
            peer_address: String::new(),
            client_address: String::new(),
        };
        let replicas = (0..).map(ReplicaId).zip(keys.into_iter().map(voter)).collect();
        Self { replicas, ..Self::default() }
    }

    /// BLAKE3 of `"kestrel roster v1"` and all its fields, as `docs/receipts.md` lays them out.
    pub fn hash(&self) -> Digest {
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"kestrel roster v1").update(&self.epoch.0.to_le_bytes());
        hasher.update(&self.previous.0);
        for (id, entry) in self.replicas.iter() {
            hasher.update(&u64::from(id.0).to_le_bytes());
            let role = match entry.role {
                ReplicaRole::Observer => 0,
                ReplicaRole::Voter => 1,
                ReplicaRole::Candidate => 2,
            };
            hasher.update(&[role]).update(&entry.key.bytes);
            for address in [&entry.peer_address, &entry.client_address] {
                hasher.update(&(address.len() as u64).to_le_bytes()).update(address.as_bytes());
            }
        }
        hasher.finalize().into()
    }

    /// The replicas of which a majority makes a block final.
    pub fn voters(&self) -> ReplicaSet {
        self.in_role(ReplicaRole::Voter)
    }

    /// The other replicas, the candidates among them.
    pub fn observers(&self) -> ReplicaSet {
        self.voters().iter().fold(self.replicas.ids(), ReplicaSet::without)
    }

    /// The observers that a growth may promote.
    pub fn candidates(&self) -> ReplicaSet {
        self.in_role(ReplicaRole::Candidate)
    }

    /// Makes every candidate a plain observer.
    pub fn withdraw_candidates(&mut self) {
        self.candidates().iter().for_each(|id| self.replicas[id].role = ReplicaRole::Observer);
    }

    /// The key of a voter or an observer.
    pub fn key(&self, id: ReplicaId) -> Option<&VerifyingKey> {
        self.replicas.get(id)?.key.verifying()
    }

    /// The key of a voter. An observer's signs no vote.
    pub fn voting_key(&self, id: ReplicaId) -> Option<&VerifyingKey> {
        self.replicas.get(id).filter(|it| it.role == ReplicaRole::Voter)?.key.verifying()
    }

    fn in_role(&self, role: ReplicaRole) -> ReplicaSet {
        self.replicas.iter().filter(|(_, entry)| entry.role == role).map(|(id, _)| id).collect()
    }
}
