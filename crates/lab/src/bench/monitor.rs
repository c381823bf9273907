//! What a run costs, sampled from outside: the kernel's accounts and the replicas' admin ports.
//! Without Linux's `/proc`, CPU and memory read as zero.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs,
    path::Path,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use kestrel_store::{Disk, RealDisk};
use kestrel_types::{ReplicaId, Term};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep_until, timeout_at};

use super::audit;
use crate::cluster::{Cluster, Status};

const INTERVAL: Duration = Duration::from_millis(100);
/// Linux reports CPU time in hundredths of a second on every architecture that Rust supports.
const TICKS_PER_SECOND: f64 = 100.0;

/// The cost of a run. Cores are means over the time that a replica ran, or held that role.
#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Costs {
    pub(super) rollback_blocks_max: u64,
    /// The peak of any replica's life, its start included.
    pub(super) replica_rss_mb_max: f64,
    /// The largest replica when the load ended.
    pub(super) replica_rss_mb_end: f64,
    /// Each replica's own, by id.
    pub(super) replica_memory: Vec<Memory>,
    pub(super) replica_cores_max: f64,
    pub(super) leader_cores: f64,
    pub(super) follower_cores_max: f64,
    /// Of all observers together.
    pub(super) observers_cores: f64,
    pub(super) load_cores: f64,
    pub(super) proxy_cores: f64,
    /// Zero unless the run is checked as it goes.
    pub(super) audit_cores: f64,
    /// Of the CPU time that the whole machine wanted, the share that its host withheld.
    pub(super) steal_percent: f64,
    /// The first leader, and each that followed.
    pub(super) leaders: Vec<Reign>,
    /// The largest replica's memory in each second.
    #[serde(skip)]
    pub(super) rss_mb_by_second: Vec<f64>,
}

impl Costs {
    /// Adds what one of the lab's processes has used in `wall_s`.
    pub(super) fn add_lab(&mut self, used: OwnCpu, wall_s: f64) {
        let with = |cores: f64, cpu_s: f64| Usage { cpu_s: cores * wall_s + cpu_s, wall_s }.cores();
        self.load_cores = with(self.load_cores, used.all_s - used.proxy_s - used.audit_s);
        self.proxy_cores = with(self.proxy_cores, used.proxy_s);
        self.audit_cores = with(self.audit_cores, used.audit_s);
    }
}

/// The CPU time of this whole process, and of two of its parts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct OwnCpu {
    all_s: f64,
    proxy_s: f64,
    audit_s: f64,
}

impl OwnCpu {
    pub(super) fn read() -> Self {
        let all_s = name_and_cpu_s(Path::new("/proc/self")).map_or(0.0, |(_, cpu_s)| cpu_s);
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let threads = Vec::from_iter(threads.filter_map(|thread| name_and_cpu_s(&thread.path())));
        let [proxy_s, audit_s] = [kestrel_wan::THREAD_NAME, audit::THREAD_NAME].map(|part| {
            threads.iter().filter(|(name, _)| name == part).map(|(_, cpu_s)| cpu_s).sum()
        });
        Self { all_s, proxy_s, audit_s }
    }

    /// What has been used since this was read.
    pub(super) fn used(self) -> Self {
        let Self { all_s, proxy_s, audit_s } = Self::read();
        // A thread that has ended is no longer listed.
        let audit_s = (audit_s - self.audit_s).max(0.0);
        Self { all_s: all_s - self.all_s, proxy_s: proxy_s - self.proxy_s, audit_s }
    }
}

/// One replica's resident memory.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(super) struct Memory {
    /// The peak of any of its lives.
    pub(super) rss_mb_max: f64,
    /// When the load ended. Zero if it was dead.
    pub(super) rss_mb_end: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct Reign {
    pub(super) from_ms: u64,
    pub(super) replica: ReplicaId,
    pub(super) term: Term,
}

/// CPU time over wall time.
#[derive(Clone, Copy, Default)]
struct Usage {
    cpu_s: f64,
    wall_s: f64,
}

impl Usage {
    fn cores(self) -> f64 {
        if self.wall_s > 0.0 { (self.cpu_s / self.wall_s * 1e3).round() / 1e3 } else { 0.0 }
    }
}

#[derive(Clone, Copy, Default)]
struct Watched {
    /// Its process and that process's CPU time, at the last sample.
    last: Option<(u32, f64)>,
    always: Usage,
    following: Usage,
    memory: Memory,
}

pub(super) struct Monitor<'a> {
    cluster: &'a Cluster,
    /// Replicas whose processes also send load. Their costs count only towards the leader's.
    injectors: &'a [ReplicaId],
    start: Instant,
    sampled: Instant,
    replicas: Vec<Watched>,
    leading: Usage,
    own_cpu_at_start: OwnCpu,
    machine_ticks_at_start: [f64; 2],
    observers_cpu_s_at_start: f64,
    costs: Costs,
}

impl<'a> Monitor<'a> {
    pub(super) fn new(cluster: &'a Cluster, injectors: &'a [ReplicaId], start: Instant) -> Self {
        Self {
            cluster,
            injectors,
            start,
            sampled: start,
            replicas: vec![Watched::default(); cluster.ids().len()],
            leading: Usage::default(),
            own_cpu_at_start: OwnCpu::read(),
            machine_ticks_at_start: machine_ticks(),
            observers_cpu_s_at_start: observers_cpu_s(cluster),
            costs: Costs::default(),
        }
    }

    /// Samples until it is dropped.
    pub(super) async fn run(&mut self) -> Infallible {
        loop {
            self.sample_processes();
            // A replica that is being slowed must not hold up the samples of the others.
            let mut statuses: FuturesUnordered<_> =
                self.cluster.ids().map(|id| self.cluster.status(id)).collect();
            let next = tokio::time::Instant::now() + INTERVAL;
            while let Ok(Some(status)) = timeout_at(next, statuses.next()).await {
                status.into_iter().for_each(|status| self.note(&status));
            }
            sleep_until(next).await;
        }
    }

    pub(super) async fn finish(mut self) -> Costs {
        self.sample_processes();
        let wall_s = self.start.elapsed().as_secs_f64();
        self.costs.add_lab(self.own_cpu_at_start.used(), wall_s);
        let ([busy, stolen], [busy_before, stolen_before]) =
            (machine_ticks(), self.machine_ticks_at_start);
        let (busy, stolen) = (busy - busy_before, stolen - stolen_before);
        self.costs.steal_percent = (1e3 * stolen / (busy + stolen).max(1.0)).round() / 10.0;
        self.cluster.statuses().await.iter().for_each(|status| self.note(status));
        let most = |usage: fn(&Watched) -> Usage| {
            // Over less than a second, a replica's start would pass for its steady cost.
            let long =
                self.replicas.iter().map(usage).filter(|one| one.wall_s >= wall_s.min(2.0) / 2.0);
            long.map(Usage::cores).fold(0.0, f64::max)
        };
        let cpu_s = (observers_cpu_s(self.cluster) - self.observers_cpu_s_at_start).max(0.0);
        Costs {
            observers_cores: Usage { cpu_s, wall_s }.cores(),
            replica_cores_max: most(|replica| replica.always),
            follower_cores_max: most(|replica| replica.following),
            leader_cores: self.leading.cores(),
            ..self.costs
        }
    }

    fn note(&mut self, Status { replica, counters, .. }: &Status) {
        let costs = &mut self.costs;
        costs.rollback_blocks_max = costs.rollback_blocks_max.max(counters.rollback_blocks_max);
        if let Some(leader) = replica.leader
            && costs.leaders.last().is_none_or(|reign| reign.term < replica.term)
        {
            let from_ms = self.start.elapsed().as_millis() as u64;
            costs.leaders.push(Reign { from_ms, replica: leader, term: replica.term });
        }
    }

    fn sample_processes(&mut self) {
        let now = Instant::now();
        let wall_s = (now - std::mem::replace(&mut self.sampled, now)).as_secs_f64();
        let costs = &mut self.costs;
        let leader = costs.leaders.last().map(|reign| reign.replica);
        for (id, watched) in self.cluster.ids().zip(&mut self.replicas) {
            watched.memory.rss_mb_end = 0.0;
            let Some(pid) = self.cluster.pid(id) else { continue };
            let proc = Path::new("/proc").join(pid.to_string());
            let Some((_, cpu_s)) = name_and_cpu_s(&proc) else { continue };
            if let Some((last_pid, last_cpu_s)) = watched.last.replace((pid, cpu_s)) {
                let used_s = if last_pid == pid { cpu_s - last_cpu_s } else { cpu_s };
                let role =
                    if leader == Some(id) { &mut self.leading } else { &mut watched.following };
                for usage in [role, &mut watched.always] {
                    *usage = Usage { cpu_s: usage.cpu_s + used_s, wall_s: usage.wall_s + wall_s };
                }
            }
            if self.injectors.contains(&id) {
                *watched = Watched { last: watched.last, ..Watched::default() };
                continue;
            }
            let status = fs::read_to_string(proc.join("status")).unwrap_or_default();
            let rss_mb_max = watched.memory.rss_mb_max.max(mib(&status, "VmHWM:"));
            watched.memory = Memory { rss_mb_max, rss_mb_end: mib(&status, "VmRSS:") };
        }
        costs.replica_memory = self.replicas.iter().map(|watched| watched.memory).collect();
        let largest =
            |mb: fn(&Memory) -> f64| costs.replica_memory.iter().map(mb).fold(0.0, f64::max);
        (costs.replica_rss_mb_max, costs.replica_rss_mb_end) =
            (largest(|memory| memory.rss_mb_max), largest(|memory| memory.rss_mb_end));
        let seconds = (now - self.start).as_secs() as usize + 1;
        costs.rss_mb_by_second.resize(seconds, costs.replica_rss_mb_end);
    }
}

fn observers_cpu_s(cluster: &Cluster) -> f64 {
    let pids = cluster.observers().filter_map(|id| cluster.pid(id));
    pids.filter_map(|pid| Some(name_and_cpu_s(&Path::new("/proc").join(pid.to_string()))?.1)).sum()
}

/// The CPU time of each replica's threads, by their name.
pub(super) struct ThreadTimes {
    read_at: Instant,
    cpu_s: BTreeMap<(ReplicaId, String), f64>,
}

impl ThreadTimes {
    pub(super) fn read(cluster: &Cluster) -> Self {
        let mut cpu_s = BTreeMap::new();
        for (id, pid) in cluster.ids().filter_map(|id| Some((id, cluster.pid(id)?))) {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
            for (name, used_s) in threads.filter_map(|thread| name_and_cpu_s(&thread.path())) {
                *cpu_s.entry((id, name)).or_default() += used_s;
            }
        }
        Self { read_at: Instant::now(), cpu_s }
    }

    /// For each name, the most cores that the threads of one of these replicas have taken.
    pub(super) fn cores_since(
        &self,
        before: &Self,
        replicas: impl IntoIterator<Item = ReplicaId>,
    ) -> BTreeMap<String, f64> {
        let (replicas, mut most) = (Vec::from_iter(replicas), BTreeMap::<_, f64>::new());
        let wall_s = (self.read_at - before.read_at).as_secs_f64();
        for (key, cpu_s) in self.cpu_s.iter().filter(|((id, _), _)| replicas.contains(id)) {
            let usage = Usage { cpu_s: cpu_s - before.cpu_s.get(key).unwrap_or(&0.0), wall_s };
            let most = most.entry(key.1.clone()).or_default();
            *most = most.max(usage.cores());
        }
        most
    }
}

/// The bytes of history on the running replica that has the most. An aged index of ids does not count.
pub(super) fn history_bytes(cluster: &Cluster, is_aged: bool) -> u64 {
    let aged = |id| if is_aged { file_bytes(cluster, id, "history-ids-") } else { 0 };
    let bytes = |id| file_bytes(cluster, id, "history").saturating_sub(aged(id));
    cluster.running().into_iter().map(bytes).max().unwrap_or(0)
}

/// The bytes on the disks of all replicas together.
pub(super) fn data_bytes(cluster: &Cluster) -> u64 {
    cluster.ids().map(|id| file_bytes(cluster, id, "")).sum()
}

fn file_bytes(cluster: &Cluster, id: ReplicaId, prefix: &str) -> u64 {
    let directory = Some(cluster.data_dir(id)).filter(|it| it.is_dir());
    let Some(disk) = directory.and_then(|it| RealDisk::new(it).ok()) else { return 0 };
    let named = disk.list().into_iter().flatten().filter(|name| name.starts_with(prefix));
    named.filter_map(|name| Some(fs::metadata(disk.path_of(&name)).ok()?.len())).sum()
}

pub(super) fn peak_rss_mib(pid: u32) -> f64 {
    mib(&fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default(), "VmHWM:")
}

/// The CPU time that the machine has used, and that which its host has withheld.
fn machine_ticks() -> [f64; 2] {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks =
        Vec::from_iter(stat.split_whitespace().skip(1).map_while(|it| it.parse::<f64>().ok()));
    let [user, nice, system, _idle, _iowait, irq, softirq, steal, ..] = ticks[..] else {
        return [0.0; 2];
    };
    [user + nice + system + irq + softirq, steal]
}

fn name_and_cpu_s(proc: &Path) -> Option<(String, f64)> {
    let stat = fs::read_to_string(proc.join("stat")).ok()?;
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
    let user_and_system = fields.split(' ').skip(11).take(2).map(|ticks| ticks.parse::<f64>().ok());
    Some((name.into(), user_and_system.sum::<Option<f64>>()? / TICKS_PER_SECOND))
}

fn mib(status: &str, field: &str) -> f64 {
    let kib = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    (kib.and_then(|kib| kib.parse().ok()).unwrap_or(0.0) / 102.4_f64).round() / 10.0
}
