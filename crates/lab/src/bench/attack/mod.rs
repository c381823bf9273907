//! `--attack`: attackers on every replica beside the honest load, and whether the cluster withstood
//! them.
//!
//! ```text
//! AT                      AT + SECONDS
//! ├── honest latency is measured ──┼── a follower is restarted, and must rejoin ──┤
//! ├──────────── attackers run, newcomers connect, memory is watched ──────────────┤
//! ```
//!
//! The restart comes last because members who lose their gateway are slower for a reason that has
//! nothing to do with the attack. The attack goes on until the replica has rejoined and every
//! newcomer is in, or `--patience` has run out, so neither can succeed by outlasting it.

mod past;

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fmt,
    ops::Range,
    process::Stdio,
    str::FromStr,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use clap::ValueEnum;
use futures_util::future::{join_all, try_join_all};
use kestrel_types::{Answer, MemberId, ReplicaId, Request, Seq};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
    time::{sleep, sleep_until, timeout},
};

use self::past::Past;
use super::{args::Args, monitor};
use crate::{
    attack::{self, Effort, Kind, Order},
    cluster::Cluster,
};

/// No replica may pass this under any attack.
const REPLICA_RSS_MIB_MAX: f64 = 1536.0;
/// The attack is called off past either of these, to spare the machine.
const ABORT_RSS_MIB: f64 = 2560.0;
const ABORT_DATA_BYTES: u64 = 3_000_000_000;

/// The newcomers are these many members, who have sent nothing before.
const NEWCOMERS: u64 = 64;
/// So many come to one replica at once, in the last second of [`Kind::IdleStrangers`].
const CROWD: u64 = 900;
const NEWCOMER_INTERVAL: Duration = Duration::from_secs(1);
/// A newcomer waits this long before it tries again on a new connection.
const NEWCOMER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// Lets the last measured transfers be answered before their gateway is restarted.
const RESTART_DELAY: Duration = Duration::from_millis(500);

/// `AT:SECONDS:KIND`, where kinds that run together are joined by `+`.
#[derive(Clone)]
pub(super) struct Attack {
    at: Duration,
    length: Duration,
    kinds: Vec<Kind>,
}

impl FromStr for Attack {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [at, length, kinds] = text.split(':').collect::<Vec<_>>()[..] else {
            bail!("an attack is AT:SECONDS:KIND")
        };
        let kind = |name| Kind::from_str(name, false).map_err(|_| anyhow!("no attack {name:?}"));
        Ok(Self {
            at: super::args::seconds(at)?,
            length: super::args::seconds(length)?,
            kinds: kinds.split('+').map(kind).collect::<Result<_>>()?,
        })
    }
}

impl Attack {
    /// The members that it needs beside the honest ones: the hostile one, then the newcomers.
    pub(super) const MEMBERS: u64 = 1 + NEWCOMERS;

    pub(super) fn help() -> String {
        let kinds = Kind::value_variants().iter().filter_map(Kind::to_possible_value);
        let kinds = kinds
            .map(|it| format!("\n  {:<18}{}", it.get_name(), it.get_help().unwrap_or_default()));
        format!(
            "Attack every replica. Join kinds with + to run them together\n{}",
            String::from_iter(kinds)
        )
    }

    pub(super) fn measured_us(&self) -> Range<u64> {
        self.at.as_micros() as u64..(self.at + self.length).as_micros() as u64
    }
}

/// What an attack did. Every honest transfer must also be answered, as in any run.
#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Withstood {
    kinds: Vec<Kind>,
    /// How long the attackers ran.
    seconds: f64,
    /// Why they were stopped early.
    aborted: Option<String>,
    /// Of all attackers together.
    effort: Effort,
    replica_rss_mb_max: f64,
    /// On the replica where it grew most, the honest load's share included.
    history_bytes_per_second: u64,
    log_bytes_per_second: u64,
    newcomers: Newcomers,
    /// From the restart until the replica had answered a newcomer. `None` if it never did.
    rejoined_after_ms: Option<u64>,
    /// The longest wait until the leader's `/healthz` said that it was well.
    health_ms_max: u64,
    /// For each name of a thread, the most cores that those of one replica took, until the restart.
    thread_cores: BTreeMap<String, f64>,
    /// The same for the replica that was spared, if one was.
    spared_thread_cores: BTreeMap<String, f64>,
    wrote_through_admin_port: bool,
    /// Of the honest transfers that fell due in the attack's planned time.
    pub(super) worst_site_p99_ms: f64,
}

/// Honest members that opened a new connection and submitted one request.
#[derive(Clone, Debug, Default, Serialize)]
struct Newcomers {
    came: u64,
    answered: u64,
    /// Connections that brought no answer, and were tried again.
    retries: u64,
    /// From a newcomer's first try until its answer.
    max_ms: u64,
}

impl Withstood {
    /// The criteria that were missed. Latency is only reported: it depends on the machine.
    pub(super) fn problems(&self) -> impl Iterator<Item = String> {
        let Self { replica_rss_mb_max: rss, newcomers: Newcomers { came, answered, .. }, .. } =
            self;
        let problems = [
            self.aborted.as_ref().map(|why| format!("the attack was called off: {why}")),
            (self.effort.connections == 0).then(|| "no attacker ever connected".into()),
            (*rss > REPLICA_RSS_MIB_MAX).then(|| format!("a replica took {rss} MiB under attack")),
            (answered < came).then(|| format!("{answered} of {came} newcomers got in")),
            self.rejoined_after_ms.is_none().then(|| "no restarted replica rejoined".into()),
            self.wrote_through_admin_port.then(|| "the admin port took a request".into()),
        ];
        problems.into_iter().flatten()
    }
}

impl fmt::Display for Withstood {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kinds = Vec::from_iter(self.kinds.iter().map(Kind::to_string)).join("+");
        let Effort { connections, calls, calls_served, bytes_sent, bytes_received } = self.effort;
        let [sent_mb, received_mb] = [bytes_sent, bytes_received].map(|bytes| bytes / 1_000_000);
        writeln!(
            f,
            "attack   {kinds} for {:.1} s: {connections} connections, {calls} calls of which \
             {calls_served} served, {sent_mb} MB sent, {received_mb} MB received",
            self.seconds
        )?;
        writeln!(
            f,
            "         honest p99 {:.1} ms at the worst site; a replica took at most {:.0} MiB, and \
             wrote {} KB/s of history and {} B/s of log",
            self.worst_site_p99_ms,
            self.replica_rss_mb_max,
            self.history_bytes_per_second / 1000,
            self.log_bytes_per_second
        )?;
        let Newcomers { came, answered, retries, max_ms } = self.newcomers;
        let rejoined = self.rejoined_after_ms.map_or("never".into(), |ms| format!("in {ms} ms"));
        writeln!(
            f,
            "         {answered} of {came} newcomers got in, with {retries} retries, within \
             {max_ms} ms; a restarted replica rejoined {rejoined}"
        )
    }
}

fn hostile_member(args: &Args) -> MemberId {
    MemberId(args.load.members + 1)
}

/// An attack that is ready to begin.
pub(super) struct Assault<'a> {
    attack: &'a Attack,
    args: &'a Args,
    cluster: &'a Cluster,
    past: Past,
    seen: Mutex<Withstood>,
}

impl<'a> Assault<'a> {
    pub(super) async fn prepare(
        attack: &'a Attack,
        args: &'a Args,
        cluster: &'a Cluster,
    ) -> Result<Self> {
        let seen = Mutex::new(Withstood { kinds: attack.kinds.clone(), ..Withstood::default() });
        let past = Past::make(cluster, hostile_member(args), &attack.kinds).await?;
        Ok(Self { attack, args, cluster, past, seen })
    }

    pub(super) async fn run(self, start: Instant) -> Result<Withstood> {
        sleep_until((start + self.attack.at).into()).await;
        let leader = self.cluster.leader().await?;
        let (began, written_before) = (Instant::now(), self.written_bytes());
        let targets = self.cluster.ids().filter(|&id| Some(id) != self.spared(leader));
        let attackers =
            self.attack.kinds.iter().flat_map(|&kind| targets.clone().map(move |id| (kind, id)));
        let attackers = try_join_all(attackers.map(|(kind, id)| self.spawn(kind, id))).await?;
        let limit = self.attack.length + self.args.load.time_limit;
        let aborted = tokio::select! {
            tried = timeout(limit, self.try_cluster(leader)) => tried.unwrap_or(Ok(())).map(|()| None)?,
            Err(why) = self.guard_machine() => Some(why),
            never = self.watch_health(leader) => match never {},
        };
        let (seconds, written) = (began.elapsed().as_secs_f64(), self.written_bytes());
        let [history_bytes_per_second, log_bytes_per_second] = [0, 1]
            .map(|nth| (written[nth].saturating_sub(written_before[nth]) as f64 / seconds) as u64);
        let mut effort = Effort::default();
        // Waiting closes an attacker's input, which stops it.
        for output in try_join_all(attackers.into_iter().map(Child::wait_with_output)).await? {
            effort += serde_json::from_slice(&output.stdout).context("an attacker failed")?;
        }
        let wrote_through_admin_port = self.wrote_through_admin_port().await?;
        let seen = self.seen.into_inner();
        Ok(Withstood {
            seconds,
            aborted,
            effort,
            wrote_through_admin_port,
            history_bytes_per_second,
            log_bytes_per_second,
            ..seen
        })
    }

    /// The last follower. The first is the one that is restarted.
    fn spared(&self, leader: ReplicaId) -> Option<ReplicaId> {
        self.cluster.ids().filter(|&id| self.args.attack_spares_one && id != leader).last()
    }

    async fn spawn(&self, kind: Kind, replica: ReplicaId) -> Result<Child> {
        let addresses = self.cluster.addresses(replica);
        let key = match kind {
            Kind::AdminWrites => self.cluster.key(MemberId::OPERATOR)?,
            Kind::RevokedKey => self.past.revoked_key.clone().expect("the past has made one"),
            _ => self.cluster.key(hostile_member(self.args))?,
        };
        let order = Order {
            kind,
            replica,
            peer_port: addresses.peers.port(),
            client_port: addresses.clients.port(),
            admin_port: addresses.admin.port(),
            ca_certificate: self.cluster.profile().ca_certificate.clone(),
            key: key.reveal(),
            first_link: self.past.first_link,
            first_transfer: self.past.first_transfer,
            addresses: self.args.attack_addresses,
        };
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("attacker").stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn()?;
        let input = child.stdin.as_mut().expect("its input is a pipe");
        input.write_all(format!("{}\n", serde_json::to_string(&order)?).as_bytes()).await?;
        Ok(child)
    }

    /// The largest history and the largest log of any replica.
    fn written_bytes(&self) -> [u64; 2] {
        let log_bytes = self.cluster.ids().map(|id| self.cluster.log(id).len()).max();
        [monitor::history_bytes(self.cluster, false), log_bytes.unwrap_or(0) as u64]
    }

    /// Sends a newcomer to each replica every second, and then restarts a follower.
    async fn try_cluster(&self, leader: ReplicaId) -> Result<()> {
        let cpu_before = monitor::ThreadTimes::read(self.cluster);
        let rounds = (self.attack.length.as_millis() / NEWCOMER_INTERVAL.as_millis()) as u32;
        let arrivals = (1..=rounds).flat_map(|round| self.cluster.ids().map(move |id| (round, id)));
        let crowd = if self.attack.kinds.contains(&Kind::IdleStrangers) { CROWD } else { 0 };
        let crowd = (1..=crowd).map(|nth| (rounds, leader, u64::from(rounds) + nth));
        let arrivals = arrivals.map(|(round, id)| (round, id, round.into())).chain(crowd);
        let newcomer = async |(round, id, nth): (u32, _, u64)| {
            sleep(round * NEWCOMER_INTERVAL).await;
            self.seen.lock().newcomers.came += 1;
            let (took_ms, retries) = self.get_in(id, nth).await;
            let newcomers = &mut self.seen.lock().newcomers;
            newcomers.answered += 1;
            newcomers.retries += retries;
            newcomers.max_ms = newcomers.max_ms.max(took_ms);
        };
        let restart = async {
            sleep(self.attack.length + RESTART_DELAY).await;
            let cpu = monitor::ThreadTimes::read(self.cluster);
            self.seen.lock().thread_cores = cpu.cores_since(&cpu_before, self.cluster.ids());
            self.seen.lock().spared_thread_cores =
                cpu.cores_since(&cpu_before, self.spared(leader));
            let follower = self.cluster.ids().find(|&id| id != leader).unwrap_or(leader);
            self.cluster.kill(follower);
            self.cluster.start(follower)?;
            let (took_ms, _) = self.get_in(follower, 0).await;
            self.seen.lock().rejoined_after_ms = Some(took_ms);
            Ok(())
        };
        tokio::join!(join_all(arrivals.map(newcomer)), restart).1
    }

    /// Tries new connections until one brings a final answer. Gives the milliseconds and retries.
    async fn get_in(&self, id: ReplicaId, nth: u64) -> (u64, u64) {
        let member = match &self.past.revoked_key {
            Some(key) => key.identity.member,
            None => MemberId(hostile_member(self.args).0 + 1 + nth % NEWCOMERS),
        };
        let request = [Request { seq: Seq(nth + 1), operation: attack::unknown_release() }];
        let attempt = async || {
            let line = self.cluster.direct(id, &self.cluster.key(member)?)?;
            anyhow::Ok(timeout(NEWCOMER_TIMEOUT, line.submit(id.0.into(), &request)).await??)
        };
        let (began, mut retries) = (Instant::now(), 0);
        while !matches!(attempt().await.as_deref(), Ok([Answer::Final(..)])) {
            retries += 1;
            sleep(RETRY_PAUSE).await;
        }
        (began.elapsed().as_millis() as u64, retries)
    }

    async fn wrote_through_admin_port(&self) -> Result<bool> {
        if !self.attack.kinds.contains(&Kind::AdminWrites) {
            return Ok(false);
        }
        let (leader, key) = (self.cluster.leader().await?, self.cluster.key(MemberId::OPERATOR)?);
        let operator = self.cluster.direct(leader, &key)?;
        Ok(operator.status(attack::ADMIN_WRITES_CLIENT, Seq(1), None).await?.0.is_some())
    }

    /// Notes the longest wait for a good health check of one replica.
    async fn watch_health(&self, id: ReplicaId) -> Infallible {
        let mut well_at = Instant::now();
        loop {
            let is_well = matches!(self.cluster.admin_get(id, "/healthz").await, Ok((200, _)));
            {
                let most = &mut self.seen.lock().health_ms_max;
                *most = (*most).max(well_at.elapsed().as_millis() as u64);
            }
            sleep(RETRY_PAUSE).await;
            if is_well {
                well_at = Instant::now();
            }
        }
    }

    /// Notes the replicas' memory, and ends when the attack must.
    async fn guard_machine(&self) -> Result<Infallible, String> {
        loop {
            let pids = self.cluster.ids().filter_map(|id| self.cluster.pid(id));
            let rss_mib = pids.map(monitor::peak_rss_mib).fold(0.0, f64::max);
            {
                let most = &mut self.seen.lock().replica_rss_mb_max;
                *most = most.max(rss_mib);
            }
            if rss_mib > ABORT_RSS_MIB {
                return Err(format!("a replica passed {ABORT_RSS_MIB} MiB"));
            }
            if monitor::data_bytes(self.cluster) > ABORT_DATA_BYTES {
                return Err(format!("the replicas' data passed {ABORT_DATA_BYTES} bytes"));
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}
