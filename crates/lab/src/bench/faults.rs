//! The faults that `--fault` schedules.

use std::{
    fmt,
    num::NonZeroU64,
    str::FromStr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use kestrel_types::{REPLICAS_MAX, ReplicaId, ReplicaSet};
use kestrel_wan::Impairment;
use serde::Serialize;
use tokio::{
    sync::watch,
    task::JoinHandle,
    time::{sleep, sleep_until},
};

use crate::cluster::{Cluster, eventually};

/// A slow replica is stopped for this long, which is too short to be taken for dead...
const SLOW_STOPPED: Duration = Duration::from_millis(90);
/// ...and then runs for this long.
const SLOW_RUNNING: Duration = Duration::from_millis(10);

/// `SECONDS:KIND`.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Fault {
    pub(super) at: Duration,
    kind: Kind,
    name: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    One(Action, Target),
    RollingRestart,
    /// Every replica reboots at once.
    Blackout,
    /// Each by a spare at its site, in one change of the roster.
    Replace(ReplicaSet),
    Heal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Target {
    Leader,
    Replica(ReplicaId),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Kill,
    Pause,
    Isolate,
    Slow,
    Impair(Impairment),
    Term,
    Start,
    Wipe,
    Restart,
    Reboot,
    /// SIGTERM, then start again.
    Cycle,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (seconds, name) = text.split_once(':').context("a fault is SECONDS:KIND")?;
        let at = Duration::try_from_secs_f64(seconds.parse()?)?;
        let kind = match (name, name.strip_suffix("-leader"), name.split_once(':')) {
            ("heal", ..) => Kind::Heal,
            ("rolling-restart", ..) => Kind::RollingRestart,
            ("blackout", ..) => Kind::Blackout,
            ("handover", ..) => Kind::One(Action::Cycle, Target::Leader),
            (_, _, Some(("replace", ids))) => {
                let id = |text: &str| {
                    text.parse().ok().filter(|id: &ReplicaId| id.index() < REPLICAS_MAX)
                };
                let ids: Option<_> = ids.split(',').map(id).collect();
                Kind::Replace(ids.context("replace takes voters' ids, such as replace:0,1,2")?)
            }
            (_, _, Some((action @ ("thin-leader" | "lossy-leader"), amount))) => {
                Kind::One(impair(action.trim_end_matches("-leader"), amount)?, Target::Leader)
            }
            (_, _, Some((action @ ("thin" | "lossy"), rest))) => {
                let (id, amount) =
                    rest.split_once(':').context("give thin:N:MBIT or lossy:N:PERCENT")?;
                Kind::One(impair(action, amount)?, Target::Replica(id.parse()?))
            }
            (_, Some(action), _) => Kind::One(action.parse()?, Target::Leader),
            (_, _, Some((action, id))) => Kind::One(action.parse()?, Target::Replica(id.parse()?)),
            _ => bail!("unknown fault {name:?}"),
        };
        Ok(Self { at, kind, name: name.into() })
    }
}

fn impair(action: &str, amount: &str) -> Result<Action> {
    let amount: f64 = amount.parse()?;
    Ok(Action::Impair(match action {
        "thin" => Impairment::Thin(
            NonZeroU64::new((amount * 1e6) as u64).context("a link carries over 0 Mbit/s")?,
        ),
        _ => {
            ensure!((0.0..=100.0).contains(&amount), "a loss is from 0 to 100 percent");
            Impairment::Lossy(amount / 100.0)
        }
    }))
}

impl FromStr for Action {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match text {
            "kill" => Self::Kill,
            "pause" => Self::Pause,
            "isolate" => Self::Isolate,
            "slow" => Self::Slow,
            "term" => Self::Term,
            "start" => Self::Start,
            "wipe" => Self::Wipe,
            "restart" => Self::Restart,
            "reboot" => Self::Reboot,
            _ => bail!("unknown fault {text:?}"),
        })
    }
}

impl Fault {
    /// The voters for which it needs a spare.
    pub(super) fn replaced(&self) -> impl Iterator<Item = ReplicaId> {
        if let Kind::Replace(ids) = self.kind { ids } else { ReplicaSet::default() }.iter()
    }

    pub(super) fn validate(&self, replicas: usize) -> Result<()> {
        let absent = matches!(self.kind, Kind::One(_, Target::Replica(id)) if id.index() >= replicas)
            || self.replaced().any(|id| id.index() >= replicas);
        ensure!(!absent, "--fault {}: the replicas are 0 to {}", self.name, replicas - 1);
        Ok(())
    }
}

/// A fault as it happened.
#[derive(Clone, Debug, Default, Serialize)]
pub(super) struct Happened {
    pub(super) at_ms: u64,
    pub(super) kind: String,
    pub(super) replica: Option<ReplicaId>,
    /// Until a replica that was started served, or one that was asked to stop had done so.
    pub(super) took_ms: Option<u64>,
    pub(super) error: Option<String>,
}

impl fmt::Display for Happened {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1} s: {}", self.at_ms as f64 / 1e3, self.kind)?;
        if let Some(id) = self.replica.filter(|_| !self.kind.contains(':')) {
            write!(f, " (replica {id})")?;
        }
        self.took_ms.iter().try_for_each(|ms| write!(f, ", took {ms} ms"))?;
        self.error.iter().try_for_each(|error| write!(f, ", FAILED: {error}"))
    }
}

/// What is left of a fault once it has struck. Gives the time that it took, if that means anything.
type Sequel = JoinHandle<Result<Option<Duration>>>;

/// Strikes a cluster, and remembers what it did.
pub(super) struct Striker {
    cluster: Arc<Cluster>,
    healed: watch::Sender<()>,
    struck: Vec<(Happened, Option<Sequel>)>,
}

impl Striker {
    pub(super) fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, healed: watch::Sender::new(()), struck: Vec::new() }
    }

    /// Strikes each fault at its time. None waits for the sequel of the one before.
    pub(super) async fn run(&mut self, faults: &[Fault], start: Instant) {
        let mut faults = faults.to_vec();
        faults.sort_by_key(|fault| fault.at);
        for Fault { at, kind, name } in faults {
            sleep_until((start + at).into()).await;
            let mut happened = Happened { kind: name, ..Happened::default() };
            let sequel = self.strike(kind, &mut happened, start).await;
            happened.error = sequel.as_ref().err().map(last_line);
            self.struck.push((happened, sequel.unwrap_or_default()));
        }
    }

    /// Heals what can be healed, and says what was done. Killed replicas stay dead.
    pub(super) async fn finish(self) -> Vec<Happened> {
        self.heal();
        let mut all = Vec::new();
        for (mut happened, sequel) in self.struck {
            if let Some(sequel) = sequel {
                match sequel.await.expect("a sequel does not panic") {
                    Ok(took) => happened.took_ms = took.map(|took| took.as_millis() as u64),
                    Err(error) => happened.error = Some(last_line(&error)),
                }
            }
            all.push(happened);
        }
        all
    }

    async fn strike(
        &self,
        kind: Kind,
        happened: &mut Happened,
        start: Instant,
    ) -> Result<Option<Sequel>> {
        happened.at_ms = start.elapsed().as_millis() as u64;
        let (action, id) = match kind {
            Kind::Heal => {
                self.heal();
                return Ok(None);
            }
            Kind::RollingRestart => {
                return Ok(Some(tokio::spawn(rolling_restart(self.cluster.clone()))));
            }
            Kind::Blackout => {
                let cluster = self.cluster.clone();
                cluster.ids().for_each(|id| cluster.pause(id));
                cluster.ids().try_for_each(|id| cluster.reboot(id))?;
                cluster.start_all()?;
                let first = cluster.ids().next().context("the cluster has no replica")?;
                return Ok(Some(tokio::spawn(time_to_serve(cluster, first))));
            }
            Kind::Replace(ids) => {
                let cluster = self.cluster.clone();
                return Ok(Some(timed(async move { cluster.replace(ids.iter()).await })));
            }
            Kind::One(action, Target::Replica(id)) => (action, id),
            Kind::One(action, Target::Leader) => (action, self.cluster.leader().await?),
        };
        (happened.at_ms, happened.replica) = (start.elapsed().as_millis() as u64, Some(id));
        self.act(action, id)
    }

    fn act(&self, action: Action, id: ReplicaId) -> Result<Option<Sequel>> {
        let cluster = self.cluster.clone();
        let was_running = cluster.pid(id).is_some();
        match action {
            Action::Kill | Action::Restart => cluster.kill(id),
            Action::Pause => cluster.pause(id),
            Action::Isolate => cluster.network().partition(&[id]),
            Action::Impair(impairment) => cluster.network().impair(id, impairment)?,
            Action::Wipe => cluster.wipe(id)?,
            Action::Reboot => cluster.reboot(id)?,
            Action::Start => cluster.resume(id),
            Action::Slow => {
                return Ok(Some(tokio::spawn(slow(cluster, id, self.healed.subscribe()))));
            }
            Action::Term => return Ok(Some(timed(async move { stop(&cluster, id).await }))),
            Action::Cycle => return Ok(Some(timed(async move { cycle(&cluster, id).await }))),
        }
        let starts = matches!(action, Action::Start | Action::Restart | Action::Reboot);
        if !(starts || action == Action::Wipe && was_running) {
            return Ok(None);
        }
        cluster.start(id)?;
        Ok(Some(tokio::spawn(time_to_serve(cluster, id))))
    }

    fn heal(&self) {
        self.healed.send_replace(());
        self.cluster.network().heal();
        self.cluster.ids().for_each(|id| self.cluster.resume(id));
    }
}

/// The harness's errors start with the replicas' logs.
fn last_line(error: &anyhow::Error) -> String {
    format!("{error:#}").lines().last().unwrap_or_default().into()
}

fn timed(work: impl Future<Output = Result<()>> + Send + 'static) -> Sequel {
    let start = Instant::now();
    tokio::spawn(async move { work.await.map(|()| Some(start.elapsed())) })
}

/// Gives nothing if another fault ends this life first, or if there is no majority to serve with.
async fn time_to_serve(cluster: Arc<Cluster>, id: ReplicaId) -> Result<Option<Duration>> {
    let (start, pid) = (Instant::now(), cluster.pid(id));
    let verdict = eventually(|| async {
        if cluster.pid(id) != pid {
            return Some(None);
        }
        cluster.status(id).await?.replica.serving.then(|| Some(start.elapsed()))
    });
    Ok(verdict.await.flatten())
}

async fn slow(
    cluster: Arc<Cluster>,
    id: ReplicaId,
    healed: watch::Receiver<()>,
) -> Result<Option<Duration>> {
    while healed.has_changed().is_ok_and(|healed| !healed) {
        cluster.pause(id);
        sleep(SLOW_STOPPED).await;
        cluster.resume(id);
        sleep(SLOW_RUNNING).await;
    }
    Ok(None)
}

async fn stop(cluster: &Cluster, id: ReplicaId) -> Result<()> {
    let status = cluster.terminate(id).await?;
    ensure!(status.success(), "replica {id} ended with {status}");
    Ok(())
}

async fn cycle(cluster: &Cluster, id: ReplicaId) -> Result<()> {
    stop(cluster, id).await?;
    cluster.start(id)?;
    cluster.serving(id).await.map(drop)
}

async fn rolling_restart(cluster: Arc<Cluster>) -> Result<Option<Duration>> {
    let start = Instant::now();
    for id in cluster.running() {
        cycle(&cluster, id).await?;
    }
    Ok(Some(start.elapsed()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_are_parsed_or_refused() {
        let kind = |text: &str| text.parse::<Fault>().map(|fault| fault.kind).ok();
        assert_eq!(kind("10:kill-leader"), Some(Kind::One(Action::Kill, Target::Leader)));
        assert_eq!(
            kind("2.5:wipe:4"),
            Some(Kind::One(Action::Wipe, Target::Replica(ReplicaId(4))))
        );
        assert_eq!(kind("0:heal"), Some(Kind::Heal));
        let lossy = Action::Impair(Impairment::Lossy(0.05));
        assert_eq!(kind("1:lossy-leader:5"), Some(Kind::One(lossy, Target::Leader)));
        assert_eq!(kind("1:lossy:2:5"), Some(Kind::One(lossy, Target::Replica(ReplicaId(2)))));
        for text in [
            "1:thin:2",
            "1:thin-leader:0",
            "1:lossy:2:101",
            "kill-leader",
            "-1:heal",
            "1:kill",
            "1:kill:x",
            "1:melt-leader",
        ] {
            assert_eq!(kind(text), None, "{text}");
        }
    }
}
