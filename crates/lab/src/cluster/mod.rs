//! A cluster of real `kestrel` processes on loopback, and the faults that can befall it.
//!
//! ```no_run
//! # async fn example() -> anyhow::Result<()> {
//! use kestrel_lab::cluster::{Cluster, Spec};
//! use kestrel_types::MemberId;
//!
//! let cluster = Cluster::launch(Spec::with_accounts(3, &[(10, 1, 500), (20, 2, 0)])).await?;
//! let bank = cluster.client(MemberId(1))?;
//! cluster.kill(cluster.leader().await?);
//! # Ok(()) }
//! ```
//!
//! The binary is the one beside the running executable, so build the whole workspace first.

mod direct;
mod network;
mod observers;
mod ports;
mod power;
mod process;
mod roster;
mod sandbox;
mod spec;
mod status;

use std::{
    collections::VecDeque,
    fs, io,
    path::{Path, PathBuf},
    process::{Command, ExitStatus},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kestrel_client::{Client, Options, Profile};
use kestrel_types::{Height, MemberId, MemberKey, Outcome, ReplicaId, ReplicaMap, ReplicaSet};
use kestrel_wan::Site;
use parking_lot::Mutex;

pub use self::{
    direct::Direct,
    network::{NO_NAMESPACE, Network},
    ports::{Addresses, Ports},
    power::{Lost, Machine},
    process::{kestrel_binary, raise_open_files_limit},
    spec::{Genesis, Spec, WriteCsv},
    status::{Counters, ReplicaView, Status, StorageView, eventually},
};
pub(crate) use self::{
    network::delays,
    process::{confine_this_thread, is_allowed},
};
use self::{
    observers::Placement, process::Process, sandbox::Sandbox, spec::run_init, status::Admin,
};

/// How long the harness waits for what must happen. Only a failing run ever waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Says why a test cannot run on this machine. Under `CI=true` every test must run, so this fails it.
#[track_caller]
pub fn skip_outside_ci(why: &str) {
    assert!(!std::env::var("CI").is_ok_and(|it| it == "true"), "CI must run this test: {why}");
    eprintln!("skipped: {why}");
}

/// Replicas, their network and their files. However the program ends, they all go away.
pub struct Cluster {
    /// The voters and the observers.
    replicas: ReplicaMap<Mutex<Replica>>,
    /// Those that were added as observers, whether they vote by now or not.
    observers: ReplicaMap<Placement>,
    /// Those of the next observers.
    planned: VecDeque<Placement>,
    voters: Mutex<ReplicaSet>,
    network: Network,
    profile: Profile,
    admin: Admin,
    cores: Option<usize>,
    /// The cores of the observers that start from now on, if they have their own.
    pub(crate) observer_cores: Option<std::ops::Range<usize>>,
    /// Those of earlier lives.
    crashes: Mutex<Vec<String>>,
    sandbox: Sandbox,
    ports: Ports,
}

struct Replica {
    /// From its start until the harness ends it or sees it end.
    process: Option<Process>,
    settings: Vec<String>,
    /// The program that it runs, if not the one that was built.
    program: Option<PathBuf>,
}

impl Cluster {
    /// Makes a cluster, starts it, and waits until it is [`ready`](Self::ready). One that is restored
    /// is then opened to members.
    pub async fn launch(spec: Spec) -> Result<Self> {
        let is_restored = matches!(spec.genesis, Genesis::Backup(..) | Genesis::ShortBackup(..));
        let cluster = Self::init(spec)?;
        cluster.start_all()?;
        cluster.ready().await?;
        if is_restored {
            cluster.open().await?;
        }
        Ok(cluster)
    }

    /// Runs `kestrel init` and lays the network, but starts no replica.
    pub fn init(spec: Spec) -> Result<Self> {
        let sites = spec.network.delays.sites();
        ensure!(sites >= spec.replicas, "{} replicas do not fit on {sites} sites", spec.replicas);
        raise_open_files_limit();
        let sandbox = Sandbox::new(&spec.parent_dir)?;
        let ports = Ports::claim()?;
        let addresses: Vec<_> = ids(spec.replicas).map(|id| ports.addresses(id)).collect();
        let dir = sandbox.dir().join("cluster");
        run_init(
            &dir,
            spec.genesis,
            spec.members,
            spec.is_unlimited,
            spec.policy,
            spec.rules,
            &addresses,
        )?;

        let network = Network::lay(spec.network, spec.packets.as_ref(), &addresses)?;
        let replica = |id| {
            let boot_marker = sandbox.volatile_dir().join(format!("witness-{id}"));
            let mut settings = vec![
                format!("peers={}", serde_json::json!(network.peers_of(id))),
                format!("witness_dir={}", serde_json::json!(boot_marker)),
            ];
            settings.extend_from_slice(&spec.settings);
            Mutex::new(Replica { process: None, settings, program: None })
        };
        Ok(Self {
            replicas: ids(spec.replicas).map(|id| (id, replica(id))).collect(),
            observers: ReplicaMap::default(),
            planned: VecDeque::new(),
            voters: Mutex::new(ReplicaSet::first(spec.replicas)),
            network,
            profile: Profile::load(dir.join("cluster.toml"))?,
            admin: Admin::new(),
            cores: spec.cores,
            observer_cores: None,
            crashes: Mutex::default(),
            sandbox,
            ports,
        })
    }

    /// The ids of all voters, running or not.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = ReplicaId> + Clone + use<> {
        Vec::from_iter(self.voters.lock().iter()).into_iter()
    }

    /// The links between sites, to cut and heal.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Where a replica really listens.
    pub fn addresses(&self, id: ReplicaId) -> Addresses {
        let observer = self.observers.get(id).map(|it| it.ports.addresses(ReplicaId(0)));
        observer.unwrap_or_else(|| self.ports.addresses(id))
    }

    /// What `kestrel init` wrote: `cluster.toml`, `keys/` and a directory for each replica.
    pub fn dir(&self) -> PathBuf {
        self.sandbox.dir().join("cluster")
    }

    /// A replica's configuration and secrets.
    pub fn replica_dir(&self, id: ReplicaId) -> PathBuf {
        self.dir().join(format!("replica-{id}"))
    }

    /// A replica's log, snapshots and history.
    pub fn data_dir(&self, id: ReplicaId) -> PathBuf {
        self.replica_dir(id).join("data")
    }

    /// The key that `init` gave a member or the operator.
    pub fn key(&self, member: MemberId) -> Result<MemberKey> {
        read_key(&self.dir(), member)
    }

    /// The cluster as seen from nowhere: every replica is reached with no delay.
    pub fn profile(&self) -> &Profile {
        &self.profile
    }

    /// The cluster as seen from a site: the other sites' replicas are reached over the network.
    pub fn profile_at(&self, site: Site) -> Profile {
        let mut profile = Profile { handovers_file: None, ..self.profile.clone() };
        for (replica, address) in profile.replicas.iter_mut().zip(self.network.gateways_from(site))
        {
            replica.address = address.to_string();
        }
        // The network has no links from members to other sites' observers, unless they were planned.
        for (id, placement) in self.observers.iter().filter(|(_, it)| it.site != site) {
            match profile.observers.get_mut(id).zip(placement.gateways.get(site)) {
                Some((observer, way)) => observer.address = way.to_string(),
                None => _ = profile.observers.remove(id),
            }
        }
        profile
    }

    /// A client for a member at its own site, which waits as long as [`TIMEOUT`].
    pub fn client(&self, member: MemberId) -> Result<Client> {
        let site = site_of(member, self.profile.replicas.len());
        self.client_at(site, member, Options { deadline: TIMEOUT, ..Options::default() })
    }

    /// A client for a member at any site.
    pub fn client_at(&self, site: Site, member: MemberId, options: Options) -> Result<Client> {
        Ok(Client::new(&self.profile_at(site), self.key(member)?, options)?)
    }

    /// Raises the floor to this height, and waits until every running replica knows of it.
    pub async fn raise_floor(&self, height: Height) -> Result<()> {
        let operator = self.client(MemberId::OPERATOR)?;
        let outcome =
            operator.set_floor(height, operator.header(Some(height)).await?.0.parent).await?;
        ensure!(outcome == Outcome::Settled, "raising the floor was {outcome}");
        for id in self.running() {
            let knows = || async {
                operator.pinned(id).retention().await.ok().filter(|it| it.floor >= height)
            };
            eventually(knows).await.with_context(|| format!("replica {id} keeps its old floor"))?;
        }
        Ok(())
    }

    /// Adds a `KEY=VALUE` override for one replica, from its next start.
    pub fn set(&self, id: ReplicaId, setting: &str) {
        self.replicas[id].lock().settings.push(setting.into());
    }

    /// Has one replica run another program from its next start, or the built one again.
    pub fn install(&self, id: ReplicaId, program: Option<&Path>) {
        self.replicas[id].lock().program = program.map(PathBuf::from);
    }

    /// `kestrel <subcommand> --config <the replica's> --set ...`, ready to run.
    pub fn command(&self, subcommand: &str, id: ReplicaId) -> Result<Command> {
        let program = self.replicas[id].lock().program.clone();
        let mut command = Command::new(program.map_or_else(kestrel_binary, Ok)?);
        command.args([subcommand, "--config"]).arg(self.replica_dir(id).join("replica.toml"));
        for setting in &self.replicas[id].lock().settings {
            command.args(["--set", setting]);
        }
        Ok(command)
    }

    /// Starts a replica, unless it runs already.
    pub fn start(&self, id: ReplicaId) -> Result<()> {
        if self.pid(id).is_some() {
            return Ok(());
        }
        self.kill(id);
        let mut command = self.command("start", id)?;
        self.plug_in(id, &mut command)?;
        let log = fs::File::options().create(true).append(true).open(self.log_path(id))?;
        self.sandbox.adopt(command.stdout(log.try_clone()?).stderr(log));
        let process = &mut self.replicas[id].lock().process;
        if process.is_none() {
            let own = self.observer_cores.as_ref().filter(|_| self.observers.get(id).is_some());
            let confine = || match (own, self.cores) {
                (Some(own), _) => confine_this_thread(|core| own.contains(&core), usize::MAX),
                (None, Some(count)) => confine_this_thread(is_allowed, count),
                (None, None) => Ok(()),
            };
            *process = Some(Process::spawn(&mut command, confine)?);
        }
        Ok(())
    }

    /// Starts every replica that does not run.
    pub fn start_all(&self) -> Result<()> {
        self.ids().try_for_each(|id| self.start(id))
    }

    /// The replicas whose processes exist, paused ones included.
    pub fn running(&self) -> Vec<ReplicaId> {
        self.ids().filter(|&id| self.pid(id).is_some()).collect()
    }

    /// A replica's process, if it runs.
    pub fn pid(&self, id: ReplicaId) -> Option<u32> {
        let mut replica = self.replicas[id].lock();
        let process = replica.process.as_mut()?;
        process.exit_status().is_none().then(|| process.id())
    }

    /// How a replica ended, if it did so by itself and nobody has waited for it.
    pub fn crashed(&self, id: ReplicaId) -> Option<ExitStatus> {
        let mut replica = self.replicas[id].lock();
        replica.process.as_mut().filter(|process| !process.is_terminating())?.exit_status()
    }

    /// Each time that a replica has [`crashed`](Self::crashed), with its last words.
    pub fn crashes(&self) -> Vec<String> {
        let earlier = self.crashes.lock().clone();
        earlier
            .into_iter()
            .chain(self.replicas.ids().iter().filter_map(|id| self.describe_crash(id)))
            .collect()
    }

    fn describe_crash(&self, id: ReplicaId) -> Option<String> {
        let status = self.crashed(id)?;
        Some(format!("replica {id} ended by itself ({status}):\n{}", self.log_tail(id)))
    }

    /// SIGKILL. The replica is gone when this returns.
    pub fn kill(&self, id: ReplicaId) {
        self.crashes.lock().extend(self.describe_crash(id));
        let process = self.replicas[id].lock().process.take();
        drop(process);
    }

    /// SIGSTOP. Every thread has stopped when this returns.
    pub fn pause(&self, id: ReplicaId) {
        self.with_process(id, Process::pause);
    }

    /// SIGCONT.
    pub fn resume(&self, id: ReplicaId) {
        self.with_process(id, Process::resume);
    }

    /// SIGTERM, and a wait for the replica to drain and end.
    pub async fn terminate(&self, id: ReplicaId) -> Result<ExitStatus> {
        self.with_process(id, Process::terminate).context("the replica does not run")?;
        self.exited(id).await
    }

    /// Waits for a replica to end.
    pub async fn exited(&self, id: ReplicaId) -> Result<ExitStatus> {
        let ended = eventually(|| async { self.with_process(id, Process::exit_status)? }).await;
        self.replicas[id].lock().process = None;
        ended.with_context(|| format!("replica {id} did not end\n{}", self.logs()))
    }

    /// Kills a replica and loses its boot marker, as a reboot of its machine does.
    pub fn reboot(&self, id: ReplicaId) -> Result<()> {
        self.kill(id);
        remove_dir(&self.marker_dir(id))
    }

    /// Kills a replica and moves it, with a copy of its disk, to a host that it has never run on.
    /// The host that it leaves keeps the disk and the boot marker.
    pub fn move_away(&self, id: ReplicaId) -> Result<()> {
        self.kill(id);
        let left = self.replica_dir(id).join("former-host");
        fs::create_dir_all(&left)?;
        copy_dir(&self.data_dir(id), &left.join("data"))?;
        copy_dir(&self.marker_dir(id), &left.join("marker"))?;
        self.reboot(id)
    }

    /// Kills a replica and returns it to the host that it last [left](Self::move_away), which has
    /// not rebooted since.
    pub fn move_back(&self, id: ReplicaId) -> Result<()> {
        self.kill(id);
        let left = self.replica_dir(id).join("former-host");
        copy_dir(&left.join("data"), &self.data_dir(id))?;
        copy_dir(&left.join("marker"), &self.marker_dir(id))
    }

    /// Where a replica keeps its boot marker.
    pub fn marker_dir(&self, id: ReplicaId) -> PathBuf {
        self.sandbox.volatile_dir().join(format!("witness-{id}"))
    }

    /// Kills a replica and empties its disk. Its boot marker stays.
    pub fn wipe(&self, id: ReplicaId) -> Result<()> {
        self.kill(id);
        remove_dir(&self.data_dir(id))
    }

    /// Copies a replica's disk, replacing the last copy. The replica is paused meanwhile.
    pub fn copy_disk(&self, id: ReplicaId) -> Result<()> {
        let was_awake = self.with_process(id, |process| !process.is_paused()) == Some(true);
        self.pause(id);
        let copied = copy_dir(&self.data_dir(id), &self.replica_dir(id).join("old-data"));
        if was_awake {
            self.resume(id);
        }
        copied
    }

    /// Kills a replica and gives it back the disk that [`copy_disk`](Self::copy_disk) saw.
    pub fn restore_disk(&self, id: ReplicaId) -> Result<()> {
        self.kill(id);
        copy_dir(&self.replica_dir(id).join("old-data"), &self.data_dir(id))
    }

    /// All that a replica has printed, over all its lives.
    pub fn log(&self, id: ReplicaId) -> String {
        String::from_utf8_lossy(&fs::read(self.log_path(id)).unwrap_or_default()).into_owned()
    }

    /// The last lines of every replica's log. A test that panics prints them by itself.
    pub fn logs(&self) -> String {
        self.replicas
            .ids()
            .iter()
            .map(|id| format!("--- replica {id} ---\n{}\n", self.log_tail(id)))
            .collect()
    }

    fn log_tail(&self, id: ReplicaId) -> String {
        const LINES: usize = 20;
        let log = self.log(id);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LINES)..].join("\n")
    }

    fn log_path(&self, id: ReplicaId) -> PathBuf {
        self.sandbox.dir().join(format!("replica-{id}.log"))
    }

    fn with_process<T>(&self, id: ReplicaId, act: impl FnOnce(&mut Process) -> T) -> Option<T> {
        self.replicas[id].lock().process.as_mut().map(act)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.logs());
        }
        self.replicas.ids().iter().for_each(|id| self.kill(id));
        if let Some(dir) = std::env::var_os("KESTREL_LAB_LOGS").map(PathBuf::from) {
            let keep = |id| fs::write(dir.join(format!("replica-{id}.log")), self.log(id));
            if let Err(error) =
                fs::create_dir_all(&dir).and(self.replicas.ids().iter().try_for_each(keep))
            {
                eprintln!("cannot keep the replicas' logs in {}: {error}", dir.display());
            }
        }
    }
}

/// Where a member sits.
pub fn site_of(member: MemberId, sites: usize) -> Site {
    (member.0 % sites as u64) as Site
}

/// Reads a member's key from a directory that `kestrel init` wrote.
pub fn read_key(dir: &Path, member: MemberId) -> Result<MemberKey> {
    let path = match member {
        MemberId::OPERATOR => dir.join("keys/operator.key"),
        member => dir.join(format!("keys/member-{member}.key")),
    };
    let text = fs::read_to_string(&path).with_context(|| format!("reading {}", path.display()))?;
    Ok(text.trim().parse()?)
}

fn ids(count: usize) -> impl ExactSizeIterator<Item = ReplicaId> + Clone {
    (0..count as u8).map(ReplicaId)
}

fn remove_dir(dir: &Path) -> Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

/// Makes `to` a copy of `from`, and nothing more.
pub fn copy_dir(from: &Path, to: &Path) -> Result<()> {
    remove_dir(to)?;
    if from.exists() {
        let status = Command::new("cp").arg("-Rp").args([from, to]).status()?;
        ensure!(status.success(), "cannot copy {}", from.display());
    }
    Ok(())
}
