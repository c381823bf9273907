//! The settings that only an observer has.

use kestrel_types::{
    REPLICA_IDS, REPLICAS_MAX, ReplicaId, ReplicaKey, ReplicaRole, RosterEntry, VerifyingKey,
};
use serde::{Deserialize, Deserializer, de::Error as _};

use crate::ConfigError;

/// The `[observer]` section, which makes a replica one.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ObserverSettings {
    public_key: PublicKey,
    /// The replica to take new blocks from while that serves.
    pub(super) source: Option<ReplicaId>,
    /// Needed unless that is a founding voter, as is its address.
    source_public_key: Option<PublicKey>,
    pub(super) source_address: Option<String>,
}

#[derive(Clone, Debug)]
struct PublicKey(ReplicaKey);

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let key = parse_public_key(&String::deserialize(from)?).map(|key| Self(key.into()));
        key.ok_or_else(|| D::Error::custom("it must be an Ed25519 public key in 64 hex digits"))
    }
}

pub(super) fn parse_public_key(text: &str) -> Option<VerifyingKey> {
    VerifyingKey::from_bytes(&hex::FromHex::from_hex(text).ok()?).ok()
}

impl ObserverSettings {
    pub(super) fn check(&self, id: ReplicaId, voters: usize) -> Result<(), ConfigError> {
        let remedy = "use the file that `kestrel observer add` wrote";
        let fail = |key, problem: &str| Err(ConfigError::new(key, problem, remedy));
        if !(REPLICAS_MAX..REPLICA_IDS).contains(&id.index()) {
            return fail("id", "an observer's id is from 7 to 31");
        }
        let observer = self.source.filter(|source| source.index() >= voters);
        // Observers could otherwise follow each other in a circle.
        if observer.is_some_and(|source| !(REPLICAS_MAX..id.index()).contains(&source.index())) {
            return fail("observer.source", "it must be a voter, or an observer with a lower id");
        }
        if [self.source_public_key.is_some(), self.source_address.is_some()]
            != [observer.is_some(); 2]
        {
            let problem =
                "source_public_key and source_address go with a source that is an observer";
            return fail("observer.source", problem);
        }
        Ok(())
    }

    /// This observer and any other that it follows.
    pub(super) fn entries(&self, id: ReplicaId) -> impl Iterator<Item = (ReplicaId, RosterEntry)> {
        let source = self.source.zip(self.source_public_key.clone());
        [(id, self.public_key.clone())].into_iter().chain(source).map(|(id, PublicKey(key))| {
            let (peer_address, client_address) = Default::default();
            (id, RosterEntry { role: ReplicaRole::Observer, key, peer_address, client_address })
        })
    }
}
