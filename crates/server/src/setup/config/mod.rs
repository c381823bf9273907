//! `replica.toml`: all that one replica is told. `docs/reference.md` describes each key.
//!
//! Unknown keys are errors, since a misspelt one would otherwise leave a default silently in force.

mod keys;
mod observer;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    num::{NonZeroU32, NonZeroU64, NonZeroUsize},
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use kestrel_net::memory_size;
use kestrel_replica::{Pipeline, Tuning};
use kestrel_store::RealDisk;
use kestrel_types::{
    ClusterId, ClusterKeys, Digest, REPLICA_IDS, ReplicaId, ReplicaMap, Roster, RulesSet,
    VerifyingKey,
};
use rustix::{
    fs::{StatVfsMountFlags, statvfs},
    process::geteuid,
};
use serde::{Deserialize, Deserializer, de::Error as _};
use toml::{Table, Value};

pub use self::keys::HANDOVERS_FILE;
use self::observer::{ObserverSettings, parse_public_key};
use crate::ConfigError;

/// The sizes that a cluster may have. An even one would bear no more failures than the next below.
pub const CLUSTER_SIZES: [usize; 4] = [1, 3, 5, 7];

/// One replica's settings. Relative paths start at the file's directory.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Which replica this is.
    pub id: ReplicaId,
    /// Of which cluster.
    #[serde(deserialize_with = "cluster_id")]
    pub cluster: ClusterId,
    /// Each founding voter's key, by id.
    #[serde(deserialize_with = "public_keys")]
    pub public_keys: Vec<VerifyingKey>,
    /// Where to dial each founding voter, by id: `host:port`.
    pub peers: Vec<String>,
    /// Where to dial any replica, in place of its address in the roster or in `peers`.
    #[serde(default, deserialize_with = "addresses_by_id")]
    peer_addresses: ReplicaMap<String>,
    /// The secret with which this replica votes.
    pub signing_key: PathBuf,
    /// The state that the cluster began with.
    pub genesis: PathBuf,
    /// The log, the snapshots and the history.
    #[serde(default = "default_data_dir")]
    pub data_dir: PathBuf,
    witness_dir: Option<PathBuf>,
    /// The VMClock device, if it is not in its usual place.
    pub(crate) vmclock: Option<PathBuf>,
    /// The directory of the file itself.
    #[serde(skip)]
    pub home: PathBuf,
    observer: Option<ObserverSettings>,
    /// Where it listens.
    pub listen: Listen,
    /// What it proves itself with.
    pub tls: TlsFiles,
    #[serde(default)]
    pub(crate) admin: AdminPort,
    #[serde(default)]
    pub(crate) execution: Execution,
    #[serde(default)]
    pub(crate) storage: Storage,
    #[serde(default)]
    tuning: Timers,
    /// How it logs.
    #[serde(default)]
    pub log: Log,
}

/// What the settings say of where to dial replicas.
#[derive(Default)]
pub(crate) struct PeerAddresses {
    /// These go before the roster's.
    pub(crate) overrides: ReplicaMap<String>,
    /// These are for the replicas of which the roster has none.
    pub(crate) fallbacks: ReplicaMap<String>,
}

impl PeerAddresses {
    /// Empty if nothing says where the replica is.
    pub(crate) fn find<'a>(&'a self, id: ReplicaId, roster: &'a Roster) -> &'a str {
        let listed = roster.replicas.get(id).map(|it| &it.peer_address).filter(|it| !it.is_empty());
        self.overrides.get(id).or(listed).or(self.fallbacks.get(id)).map_or("", String::as_str)
    }
}

/// A replica's three ports.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    /// For the other replicas: mutual TLS.
    pub peers: SocketAddr,
    /// For members: gRPC and HTTP over TLS.
    pub clients: SocketAddr,
    /// For the operator: metrics, health and the console over plain HTTP.
    pub admin: SocketAddr,
}

/// PEM files, and what they are used for.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The certificates of the authorities whose word is taken for a peer or a member: two during a rotation.
    pub authorities: PathBuf,
    /// This replica's certificate.
    pub certificate: PathBuf,
    /// Its secret.
    pub key: PathBuf,
    /// Whether a member must show its certificate as well as its key.
    #[serde(default)]
    pub require_member_certificates: bool,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct AdminPort {
    pub(crate) hosts: Vec<String>,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Execution {
    pub(crate) threads: Option<NonZeroUsize>,
    pub(crate) slowdown_ns: u64,
    trial_rules: bool,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Storage {
    pub(crate) snapshot_interval_blocks: Option<NonZeroU64>,
    pub(crate) retention_mib: Option<NonZeroU64>,
    pub(crate) retention_days: Option<NonZeroU64>,
    #[serde(deserialize_with = "replica_id")]
    pub(crate) trust_snapshot_of: Option<ReplicaId>,
    archive: Vec<String>,
    archive_days: Option<NonZeroU64>,
    archive_index_dir: Option<PathBuf>,
    pub(crate) payment_id_filter_mib: Option<std::num::NonZeroU32>,
}

fn replica_id<'de, D: Deserializer<'de>>(from: D) -> Result<Option<ReplicaId>, D::Error> {
    match u8::deserialize(from)? {
        id if usize::from(id) < REPLICA_IDS => Ok(Some(ReplicaId(id))),
        id => Err(D::Error::custom(format!("no replica has the id {id}"))),
    }
}

/// A day more than a payment can be returned for.
const ARCHIVE_DAYS: u64 = 91;

/// What an operator may have reason to tune.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Timers {
    pipeline: Pipeline,
    parcel_interval_us: Option<u32>,
    block_interval_us: Option<u32>,
    block_work_max_us: Option<u32>,
    election_timeout_ms: Option<u32>,
    place_leader: Option<bool>,
    client_threads: Option<NonZeroUsize>,
    link_mbit: Option<NonZeroU32>,
    memory_mib: Option<NonZeroUsize>,
}

/// How a replica logs, to standard error.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Log {
    /// See [`LogFormat`].
    pub format: LogFormat,
}

/// The form of a line of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// For people.
    #[default]
    Text,
    /// One JSON object.
    Json,
}

/// `key=value`, which takes the place of what the file says. A value that is not TOML is a string.
#[derive(Clone, Debug)]
pub struct Override {
    key: String,
    value: Value,
}

impl FromStr for Override {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (key, value) = text.split_once('=').ok_or("write KEY=VALUE, as in log.format=json")?;
        Ok(Self { key: key.trim().into(), value: value.parse().unwrap_or_else(|_| value.into()) })
    }
}

impl Override {
    fn apply(&self, mut table: &mut Table) -> Result<(), ConfigError> {
        let mut key = self.key.as_str();
        while let Some((section, rest)) = key.split_once('.') {
            let entry = table.entry(section).or_insert(Table::new().into()).as_table_mut();
            table = entry.ok_or_else(|| {
                ConfigError::new(&self.key, format!("`{section}` is no section"), "correct --set")
            })?;
            key = rest;
        }
        table.insert(key.into(), self.value.clone());
        Ok(())
    }
}

impl Config {
    /// Reads and checks a file. The files that it names are read only when the replica starts.
    pub fn load(path: &Path, overrides: &[Override]) -> Result<Self, ConfigError> {
        let text = read("--config", path)?;
        let mut table: Table = text.parse().map_err(|error: toml::de::Error| {
            // The parser's own text quotes the line, which is a secret if a key's file was named.
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            let line = before.matches('\n').count() + 1;
            let problem = format!("{}, line {line}: {}", path.display(), error.message());
            ConfigError::new("--config", problem.trim_end(), "correct the TOML")
        })?;
        overrides.iter().try_for_each(|one| one.apply(&mut table))?;
        let mut config: Self = serde_path_to_error::deserialize(table).map_err(|error| {
            let remedy = format!("edit {}; docs/reference.md lists the keys", path.display());
            ConfigError::new(&error.path().to_string(), error.inner().message(), remedy)
        })?;
        let home = path::absolute(path.with_file_name("."));
        let home = home.map_err(|error| ConfigError::new("--config", error, "give a full path"))?;
        let Self { signing_key, genesis, data_dir, witness_dir, vmclock, tls, .. } = &mut config;
        let TlsFiles { authorities, certificate, key, .. } = tls;
        let paths = [signing_key, genesis, data_dir, authorities, certificate, key];
        paths
            .into_iter()
            .chain(witness_dir)
            .chain(vmclock)
            .for_each(|path| *path = home.join(&path));
        config.home = home;
        config.check()?;
        Ok(config)
    }

    fn check(&self) -> Result<(), ConfigError> {
        let replicas = self.public_keys.len();
        let fail = |key, problem: String, remedy: &str| Err(ConfigError::new(key, problem, remedy));
        if !CLUSTER_SIZES.contains(&replicas) {
            let problem = format!("a cluster has 1, 3, 5 or 7 replicas, not {replicas}");
            return fail("public_keys", problem, "copy the list from another replica's file");
        }
        if let Some(observer) = &self.observer {
            observer.check(self.id, replicas)?;
        } else if self.id.index() >= replicas {
            let problem = format!("a cluster of {replicas} has no replica {}", self.id);
            return fail("id", problem, "count from 0");
        }
        if !self.storage.archive.is_empty() && !self.is_observer() {
            let problem = "only an observer answers from the archive".into();
            return fail("storage.archive", problem, "remove the setting, and add an observer");
        }
        if self.peers.len() != replicas {
            let problem = format!("it has {} addresses for {replicas} replicas", self.peers.len());
            return fail("peers", problem, "list one for each replica, this one included");
        }
        let has_port = |address: &&String| {
            address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
        };
        let PeerAddresses { overrides, fallbacks } = self.peer_addresses();
        if let Some(address) =
            fallbacks.values().chain(overrides.values()).find(|address| !has_port(address))
        {
            return fail("peers", format!("`{address}` has no port"), "write host:port");
        }
        if self.witness_dir().starts_with(&self.data_dir) {
            let problem = "it is inside data_dir, and would go back in time with it".into();
            return fail("witness_dir", problem, "name a directory under /run or /dev/shm");
        }
        if self.genesis.is_dir() {
            return fail("genesis", "it is a directory".into(), "name the genesis file");
        }
        if let Some(other) = self.data_dir.ancestors().find(|it| it.exists() && !it.is_dir()) {
            let problem = format!("{} is not a directory", other.display());
            return fail("data_dir", problem, "name one");
        }
        let Listen { peers, clients, admin } = self.listen;
        for (key, one, other) in [
            ("listen.clients", clients, peers),
            ("listen.admin", admin, peers),
            ("listen.admin", admin, clients),
        ] {
            let is_any = one.ip().is_unspecified() || other.ip().is_unspecified();
            let overlap = one.ip() == other.ip() || is_any && one.is_ipv4() == other.is_ipv4();
            if overlap && one.port() == other.port() && one.port() != 0 {
                let problem = format!("another key of `listen` has {other}");
                return fail(key, problem, "give each a port of its own");
            }
        }
        let tuning = self.tuning();
        if tuning.election_timeout < 3 * tuning.heartbeat_interval {
            let problem = "it is shorter than three heartbeats".into();
            let remedy = format!("give at least {}", 3 * tuning.heartbeat_interval.as_millis());
            return fail("tuning.election_timeout_ms", problem, &remedy);
        }
        // One replica's setting holds up the whole cluster once it leads.
        for (key, value, max) in [
            ("tuning.parcel_interval_us", self.tuning.parcel_interval_us, 100_000),
            ("tuning.block_interval_us", self.tuning.block_interval_us, 100_000),
            ("tuning.block_work_max_us", self.tuning.block_work_max_us, 100_000),
            ("tuning.election_timeout_ms", self.tuning.election_timeout_ms, 10_000),
        ] {
            if value.is_some_and(|it| it > max) {
                let problem = "transfers could wait until they time out".into();
                return fail(key, problem, &format!("give at most {max}"));
            }
        }
        Ok(())
    }

    /// Where the boot marker and the token for `kestrel vouch` are. It should be in memory.
    pub fn witness_dir(&self) -> PathBuf {
        self.witness_dir.clone().unwrap_or_else(|| {
            let memory = Some(PathBuf::from("/dev/shm")).filter(|path| path.is_dir());
            let name = format!("kestrel-{:.16}-{}", self.cluster.0, self.id);
            memory.unwrap_or_else(std::env::temp_dir).join(name)
        })
    }

    pub(crate) fn is_observer(&self) -> bool {
        self.observer.is_some()
    }

    /// The copies of the archive that it answers from, how far back, and the directory for their index.
    pub fn archive(&self) -> Option<(Vec<String>, std::time::Duration, PathBuf)> {
        let Storage { archive, archive_days, archive_index_dir, .. } = &self.storage;
        let located = |name: &String| match name.contains("://") {
            true => name.clone(),
            false => self.home.join(name).to_string_lossy().into_owned(),
        };
        let days = archive_days.map_or(ARCHIVE_DAYS, NonZeroU64::get).min(u32::MAX.into());
        let period = std::time::Duration::from_hours(24 * days);
        let parent = self.home.join(archive_index_dir.as_deref().unwrap_or(Path::new(".")));
        (!archive.is_empty())
            .then(|| (archive.iter().map(located).collect(), period, parent.join("archive-index")))
    }

    pub(crate) fn peer_addresses(&self) -> PeerAddresses {
        let source = self.observer.as_ref().and_then(|it| it.source.zip(it.source_address.clone()));
        let given = self.peer_addresses.iter().map(|(id, address)| (id, address.clone()));
        PeerAddresses {
            overrides: source.into_iter().chain(given).collect(),
            fallbacks: (0..).map(ReplicaId).zip(self.peers.iter().cloned()).collect(),
        }
    }

    /// The cluster's id, and the public keys that the settings give.
    pub fn keys(&self) -> ClusterKeys {
        let mut roster = Roster::founding(self.public_keys.iter().copied());
        for (id, entry) in self.observer.iter().flat_map(|it| it.entries(self.id)) {
            roster.replicas.insert(id, entry);
        }
        ClusterKeys::new(self.cluster, roster)
    }

    /// One is cheapest: it is often still awake when the next message comes.
    pub(crate) fn client_threads(&self) -> Option<usize> {
        self.tuning.client_threads.map(NonZeroUsize::get)
    }

    /// The size past which the replica closes connections.
    pub(crate) fn memory_bytes_max(&self) -> usize {
        let set = self.tuning.memory_mib.map(|mib| mib.get().saturating_mul(1 << 20));
        set.unwrap_or_else(|| {
            super::sizing::default_limit(memory_size::memory_bytes() as u64) as usize
        })
    }

    pub(crate) fn link_mbit(&self) -> u32 {
        self.tuning.link_mbit.map_or(1000, NonZeroU32::get)
    }

    /// The rules that the replica runs.
    pub(crate) fn supported_rules(&self) -> RulesSet {
        if self.execution.trial_rules { RulesSet::KNOWN } else { RulesSet::RELEASED }
    }

    pub(crate) fn tuning(&self) -> Tuning {
        let (default, timers) = (Tuning::default(), &self.tuning);
        let micros = |us: Option<u32>| us.map(|us| Duration::from_micros(us.into()));
        let election_timeout =
            timers.election_timeout_ms.map(|ms| Duration::from_millis(ms.into()));
        Tuning {
            pipeline: timers.pipeline,
            source: self.observer.as_ref().and_then(|it| it.source),
            parcel_interval: micros(timers.parcel_interval_us).unwrap_or(default.parcel_interval),
            block_interval: micros(timers.block_interval_us).unwrap_or(default.block_interval),
            relaxed_interval: micros(timers.block_interval_us).unwrap_or(default.relaxed_interval),
            block_work_max: micros(timers.block_work_max_us).unwrap_or(default.block_work_max),
            election_timeout: election_timeout.unwrap_or(default.election_timeout),
            place_leader: timers.place_leader.unwrap_or(default.place_leader),
            link_bytes_per_second: timers
                .link_mbit
                .map(|mbit| u64::from(mbit.get()) * 1_000_000 / 8),
            ..default
        }
    }

    /// The directory that holds the genesis, and its name there.
    pub fn genesis_file(&self) -> Result<(RealDisk, String), ConfigError> {
        let unusable = |why| ConfigError::new("genesis", why, "name the file that `init` wrote");
        let place = self.genesis.parent().zip(self.genesis.file_name());
        let (home, name) = place.ok_or_else(|| unusable("it names no file".into()))?;
        let home = RealDisk::new(home).map_err(|error| unusable(error.to_string()))?;
        Ok((home, name.to_string_lossy().into()))
    }
}

fn read(key: &str, path: &Path) -> Result<String, ConfigError> {
    fs::read_to_string(path).map_err(|error| {
        let problem = format!("cannot read {}: {error}", path.display());
        let remedy = match key {
            "signing_key" => {
                "put there the key that `kestrel init` or `kestrel key new-replica` made"
            }
            _ => "name a file that `kestrel init` wrote",
        };
        ConfigError::new(key, problem, remedy)
    })
}

/// The group may read a secret whose mode this user cannot change. That is how Kubernetes, systemd and an
/// administrator hand one to a service.
fn read_secret(key: &str, path: &Path) -> Result<String, ConfigError> {
    let Ok(file) = fs::metadata(path) else { return read(key, path) };
    let is_read_only = statvfs(path).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY));
    let (forbidden, remedy) = if is_read_only {
        (0o037, "mount it with the mode 0400 or 0440, which is `defaultMode` in Kubernetes".into())
    } else if file.uid() != geteuid().as_raw() && !geteuid().is_root() {
        (0o037, format!("have its owner run `chmod 640 {}`", path.display()))
    } else {
        (0o077, format!("run `chmod 600 {}`", path.display()))
    };
    if file.mode() & forbidden != 0 {
        return Err(ConfigError::new(key, "other users can get at this secret", remedy));
    }
    read(key, path)
}

fn default_data_dir() -> PathBuf {
    "data".into()
}

fn cluster_id<'de, D: Deserializer<'de>>(from: D) -> Result<ClusterId, D::Error> {
    let digest = String::deserialize(from)?.parse::<Digest>();
    digest.map(ClusterId).map_err(|_| D::Error::custom("a cluster's id is 64 hex digits"))
}

fn addresses_by_id<'de, D: Deserializer<'de>>(from: D) -> Result<ReplicaMap<String>, D::Error> {
    let entry = |(id, address): (String, String)| {
        Some((id.parse().ok().filter(|id: &ReplicaId| id.index() < REPLICA_IDS)?, address))
    };
    let all: Option<_> = BTreeMap::deserialize(from)?.into_iter().map(entry).collect();
    all.ok_or_else(|| D::Error::custom("each key must be a replica's id, from 0 to 31"))
}

fn public_keys<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<VerifyingKey>, D::Error> {
    let keys: Option<_> =
        Vec::<String>::deserialize(from)?.iter().map(|it| parse_public_key(it)).collect();
    keys.ok_or_else(|| D::Error::custom("each must be an Ed25519 public key in 64 hex digits"))
}
