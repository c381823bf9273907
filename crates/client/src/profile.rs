//! `cluster.toml`: all that a member needs to reach a cluster and to check its word. It holds no
//! secret.
//!
//! ```toml
//! version = 1
//! cluster = "<64 hex digits>"
//! ca_certificate = """
//! -----BEGIN CERTIFICATE-----
//! ..."""
//! handovers = ["<hex>"]             # only after the voters have changed
//!
//! [[replica]]                       # one for each founding voter, by id
//! address = "10.0.0.1:7400"
//! public_key = "<64 hex digits>"
//!
//! [[observer]]                      # one for each, if there are any
//! id = 7
//! address = "10.0.0.8:7400"
//! public_key = "<64 hex digits>"
//!
//! [timeline]                        # only after `kestrel recover`
//! first_term = 268435456
//! branch_points = [{ term = 2, height = 60 }]
//! ```

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use kestrel_api::handover;
use kestrel_types::{
    ClusterId, ClusterKeys, Digest, Handover, REPLICAS_MAX, ReplicaId, ReplicaMap, Roster,
    Timeline, Unproven, VerifyingKey,
};
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;

/// A cluster as its members know it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Profile {
    /// The cluster.
    pub cluster: ClusterId,
    /// The PEM certificate of the authority that signs the replicas' TLS certificates. It may be
    /// followed by others while one is being replaced.
    pub ca_certificate: String,
    /// The founding voters, by id. [`voters`](Self::voters) gives the present ones.
    pub replicas: Vec<ReplicaProfile>,
    /// The replicas that only serve reads.
    pub observers: ReplicaMap<ReplicaProfile>,
    /// What the last recovery kept, if there has been one.
    pub timeline: Option<Timeline>,
    /// The proof of each change of the voters, the oldest first.
    pub handovers: Vec<Handover>,
    /// Where a client keeps the handovers that it learns, so that its next run finds the cluster after
    /// the profile's own replicas are gone.
    pub handovers_file: Option<PathBuf>,
}

/// One replica as members know it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaProfile {
    /// Where it serves members: `host:port`.
    pub address: String,
    /// What its connections and its votes are checked with.
    pub public_key: VerifyingKey,
}

/// Why a profile cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ProfileError {
    /// The file cannot be read.
    #[error("cannot read the cluster's profile {}: {}", .0.display(), .1)]
    Unreadable(PathBuf, io::Error),
    /// The text is not a profile.
    #[error("not a valid cluster profile: {0}")]
    Invalid(String),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProfileText {
    version: u32,
    #[serde(with = "hex")]
    cluster: [u8; 32],
    ca_certificate: String,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    handovers: Vec<String>,
    replica: Vec<ReplicaText>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    observer: Vec<ObserverText>,
    timeline: Option<Timeline>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ReplicaText {
    address: String,
    #[serde(with = "hex")]
    public_key: [u8; 32],
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ObserverText {
    id: ReplicaId,
    address: String,
    #[serde(with = "hex")]
    public_key: [u8; 32],
}

impl ReplicaProfile {
    fn parse(id: ReplicaId, address: String, public_key: &[u8; 32]) -> Result<Self, ProfileError> {
        let public_key = VerifyingKey::from_bytes(public_key).map_err(|_| {
            ProfileError::Invalid(format!("replica {id}'s public_key is no Ed25519 key"))
        })?;
        Ok(Self { address, public_key })
    }
}

impl Profile {
    /// The voters of the newest epoch that it knows. An address that the profile gives for one of them as
    /// an observer goes before the roster's.
    pub fn voters(&self) -> ReplicaMap<ReplicaProfile> {
        let keys = self.keys();
        self.locate(&keys, keys.roster().voters().iter())
    }

    /// The former voters that the newest handover keeps as observers. They may have been dropped since.
    pub fn released(&self) -> ReplicaMap<ReplicaProfile> {
        let keys = self.keys();
        let has_voted =
            |id: &ReplicaId| keys.roster().key(*id).is_some_and(|key| keys.has_voted(*id, key));
        self.locate(&keys, keys.roster().observers().iter().filter(has_voted))
    }

    /// The keys and addresses of these replicas of the newest handover.
    fn locate(
        &self,
        keys: &ClusterKeys,
        ids: impl Iterator<Item = ReplicaId>,
    ) -> ReplicaMap<ReplicaProfile> {
        let replica = |id: ReplicaId| {
            let (public_key, entry) = (*keys.roster().key(id)?, &keys.roster().replicas[id]);
            let own = self.observers.get(id).filter(|it| it.public_key == public_key);
            let listed = Some(&entry.client_address).filter(|it| !it.is_empty());
            let founding = self.replicas.get(id.index()).map(|it| &it.address);
            let address = own.map(|it| &it.address).or(listed).or(founding)?.clone();
            Some((id, ReplicaProfile { address, public_key }))
        };
        ids.filter_map(replica).collect()
    }

    /// The [voters](Self::voters) and the observers.
    pub fn all_replicas(&self) -> ReplicaMap<ReplicaProfile> {
        let mut all = self.observers.clone();
        self.voters().iter().for_each(|(id, voter)| all.insert(id, voter.clone()));
        all
    }

    /// The name for a client to expect if it checks only a replica's TLS certificate. It does not
    /// depend on the address, so a replica can be reached through a proxy or moved to another
    /// machine.
    pub fn server_name(replica: ReplicaId) -> String {
        format!("replica-{replica}.kestrel")
    }

    /// Reads a profile from a file, and any later handovers from `FILE.handovers`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ProfileError> {
        let path = path.as_ref();
        let text = fs::read_to_string(path);
        let profile =
            Self::from_toml(&text.map_err(|error| ProfileError::Unreadable(path.into(), error))?)?;
        let (file, mut keys) = (path.with_added_extension("handovers"), profile.keys());
        // It is only a cache, and may be of another cluster whose profile had this name.
        drop(handover::load(&file, &mut keys));
        Ok(Self { handovers: keys.handovers().to_vec(), handovers_file: Some(file), ..profile })
    }

    /// Parses a profile.
    pub fn from_toml(text: &str) -> Result<Self, ProfileError> {
        let invalid = ProfileError::Invalid;
        let text: ProfileText = toml::from_str(text).map_err(|error| {
            // The parser's own text quotes the line, which is a secret if a key's file was named.
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            invalid(format!("line {}: {}", before.matches('\n').count() + 1, error.message()))
        })?;
        if text.version != VERSION {
            return Err(invalid(format!("its version is {}, not {VERSION}", text.version)));
        }
        if !(1..=REPLICAS_MAX).contains(&text.replica.len()) {
            return Err(invalid(format!("it must list 1 to {REPLICAS_MAX} replicas")));
        }
        let replicas = (0..).map(ReplicaId).zip(text.replica);
        let replicas =
            replicas.map(|(id, it)| ReplicaProfile::parse(id, it.address, &it.public_key));
        let observer = |it: ObserverText| {
            Ok((it.id, ReplicaProfile::parse(it.id, it.address, &it.public_key)?))
        };
        let observers: Vec<_> =
            text.observer.into_iter().map(observer).collect::<Result<_, _>>()?;
        let observers = (ReplicaMap::try_from(observers).ok())
            .filter(|all| all.ids().iter().all(|id| id.index() >= REPLICAS_MAX))
            .ok_or_else(|| {
                invalid("it must list its observers by rising id, from 7 to 31".into())
            })?;
        let profile = Self {
            cluster: ClusterId(Digest(text.cluster)),
            ca_certificate: text.ca_certificate,
            replicas: replicas.collect::<Result<_, _>>()?,
            observers,
            timeline: text.timeline,
            handovers: Vec::new(),
            handovers_file: None,
        };
        let mut keys = profile.keys();
        for (epoch, line) in text.handovers.iter().enumerate() {
            let bad =
                |why: String| invalid(format!("the handover that closes epoch {epoch}: {why}"));
            match keys.extend(handover::from_hex(line).map_err(|why| bad(why.to_string()))?) {
                Err(Unproven::OtherTimeline) => break,
                extended => _ = extended.map_err(|why| bad(why.to_string()))?,
            }
        }
        Ok(Self { handovers: keys.handovers().to_vec(), ..profile })
    }

    /// The text of the file.
    pub fn to_toml(&self) -> String {
        let replicas = self.replicas.iter().map(|replica| ReplicaText {
            address: replica.address.clone(),
            public_key: replica.public_key.to_bytes(),
        });
        let observers = self.observers.iter().map(|(id, observer)| ObserverText {
            id,
            address: observer.address.clone(),
            public_key: observer.public_key.to_bytes(),
        });
        let text = ProfileText {
            observer: observers.collect(),
            version: VERSION,
            handovers: self.keys().handovers().iter().map(handover::to_hex).collect(),
            cluster: self.cluster.0.0,
            ca_certificate: self.ca_certificate.clone(),
            replica: replicas.collect(),
            timeline: self.timeline.clone(),
        };
        toml::to_string_pretty(&text).expect("a profile is plain TOML")
    }

    /// What receipts and proofs are checked against.
    pub fn keys(&self) -> ClusterKeys {
        let roster = Roster::founding(self.replicas.iter().map(|replica| replica.public_key));
        let mut keys = ClusterKeys::new(self.cluster, roster).in_timeline(self.timeline.clone());
        _ = self.handovers.iter().try_for_each(|it| keys.extend(it.clone()).map(drop));
        keys
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::SigningKey;

    use super::*;

    fn profile() -> Profile {
        let public_key = SigningKey::from_bytes(&[1; 32]).verifying_key();
        Profile {
            cluster: ClusterId(Digest([7; 32])),
            ca_certificate: "-----BEGIN CERTIFICATE-----\nAAAA\n".into(),
            replicas: vec![ReplicaProfile { address: "bank.example:7400".into(), public_key }],
            observers: [(
                ReplicaId(9),
                ReplicaProfile { address: "reads.example:7400".into(), public_key },
            )]
            .into_iter()
            .collect(),
            timeline: Timeline::default().branch(Default::default(), Default::default(), 7),
            handovers: Vec::new(),
            handovers_file: None,
        }
    }

    #[test]
    fn a_profile_survives_its_file() {
        assert_eq!(Profile::from_toml(&profile().to_toml()).unwrap(), profile());
    }

    #[test]
    fn a_key_that_is_taken_for_a_profile_is_not_quoted() {
        let error = Profile::from_toml("\n0123secret\n").unwrap_err().to_string();
        assert!(error.contains("line 2") && !error.contains("secret"), "{error}");
    }

    #[test]
    fn an_unknown_version_is_refused_by_name() {
        let text = profile().to_toml().replace("version = 1", "version = 2");
        assert!(Profile::from_toml(&text).unwrap_err().to_string().contains("version is 2"));
    }
}
