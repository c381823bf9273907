//! What replicas say of themselves on their admin ports, and waits for what they should say.

use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures_util::future::join_all;
use http_body_util::{BodyExt, Empty};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use kestrel_store::history::CopyProgress;
use kestrel_types::{DiskState, Height, ReplicaId, Term};
use serde::Deserialize;
use tokio::{
    process::Command,
    time::{sleep, timeout},
};

use super::{Cluster, TIMEOUT, kestrel_binary};

/// A replica that is paused meanwhile never answers.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Admin(Client<HttpConnector, Empty<Bytes>>);

impl Admin {
    pub(super) fn new() -> Self {
        // A kept connection may lead to a life of the replica that has ended.
        Self(Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http())
    }
}

/// The part of `GET /status` that the lab reads.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// Where it stands.
    pub replica: ReplicaView,
    /// What it has done in this life.
    pub counters: Counters,
    reports: Vec<Option<HistoryReport>>,
}

/// A replica passes on what it has heard from its peers, beside its own.
#[derive(Clone, Debug, Deserialize)]
struct HistoryReport {
    id: ReplicaId,
    history_missing_blocks: u64,
    #[serde(default)]
    history_copy: CopyProgress,
}

impl Status {
    /// Whether it serves and has filled in all its history, so that it counts as no failure.
    pub fn is_whole(&self) -> bool {
        self.replica.serving && self.own().is_some_and(|own| own.history_missing_blocks == 0)
    }

    /// How its copying of history is going.
    pub fn history_copy(&self) -> CopyProgress {
        self.own().map(|own| own.history_copy).unwrap_or_default()
    }

    fn own(&self) -> Option<&HistoryReport> {
        self.reports.iter().flatten().find(|report| report.id == self.replica.id)
    }
}

/// Where a replica stands.
#[derive(Clone, Debug, Deserialize)]
pub struct ReplicaView {
    /// What it makes of the room on the disks.
    pub storage: StorageView,
    /// The replica.
    pub id: ReplicaId,
    /// What it made of its disk before it was trusted.
    #[serde(rename = "provenance")]
    pub disk_state: DiskState,
    /// `suspect`, `catching_up`, `active` or `draining`.
    pub standing: String,
    /// Whether it is active and in touch with a majority.
    pub serving: bool,
    /// Its term.
    pub term: Term,
    /// The leader of that term, if it knows one.
    pub leader: Option<ReplicaId>,
    /// Whether it leads and sees no better place for the leader.
    pub leader_placed: bool,
    /// The end of its log.
    pub ordered: Height,
    /// How far it has executed.
    pub executed: Height,
    /// How far its blocks and their headers are synced.
    pub durable: Height,
    /// The size of the blocks that are ordered but not final.
    pub window_bytes: usize,
    final_header: FinalHeader,
}

#[derive(Clone, Debug, Deserialize)]
struct FinalHeader {
    height: Height,
}

/// What a replica has done since it started.
#[derive(Clone, Debug, Deserialize)]
pub struct Counters {
    /// The most blocks that one rollback undid.
    pub rollback_blocks_max: u64,
    /// Blocks that it executed.
    pub blocks_executed: u64,
    /// Blocks that it fetched to catch up.
    pub blocks_pulled: u64,
    /// Snapshots that it fetched and installed.
    pub snapshots_installed: u64,
}

impl ReplicaView {
    /// How far it is final.
    pub fn final_height(&self) -> Height {
        self.final_header.height
    }

    /// Whether it takes itself for the leader.
    pub fn leads(&self) -> bool {
        self.leader == Some(self.id)
    }
}

/// Asks until there is an answer, for as long as [`TIMEOUT`].
pub async fn eventually<T, F: Future<Output = Option<T>>>(mut ask: impl FnMut() -> F) -> Option<T> {
    let asking = async {
        loop {
            match ask().await {
                Some(answer) => break answer,
                None => sleep(POLL_INTERVAL).await,
            }
        }
    };
    timeout(TIMEOUT, asking).await.ok()
}

impl Cluster {
    /// The HTTP status and body of a `GET` on a replica's admin port.
    pub async fn admin_get(&self, id: ReplicaId, path: &str) -> Result<(u16, String)> {
        let uri = format!("http://{}{path}", self.addresses(id).admin).parse()?;
        let get = async {
            let (head, body) = self.admin.0.get(uri).await?.into_parts();
            let body = body.collect().await?.to_bytes();
            Ok((head.status.as_u16(), String::from_utf8(body.into())?))
        };
        timeout(ANSWER_TIMEOUT, get).await?
    }

    /// A replica's status, unless it is down, paused or still booting.
    pub async fn status(&self, id: ReplicaId) -> Option<Status> {
        self.with_process(id, |process| !process.is_paused()).filter(|&awake| awake)?;
        let (_, body) =
            self.admin_get(id, "/status").await.ok().filter(|(code, _)| *code == 200)?;
        Some(serde_json::from_str(&body).expect("the lab knows the form of /status"))
    }

    /// The status of each replica that gives one.
    pub async fn statuses(&self) -> Vec<Status> {
        join_all(self.ids().map(|id| self.status(id))).await.into_iter().flatten().collect()
    }

    /// Waits until a replica's status passes a test.
    pub async fn status_until(
        &self,
        id: ReplicaId,
        test: impl Fn(&Status) -> bool,
    ) -> Result<Status> {
        let what = format!("replica {id} to reach the expected status");
        self.wait_for(&what, || async { self.status(id).await.filter(&test) }).await
    }

    /// Waits until a replica serves members.
    pub async fn serving(&self, id: ReplicaId) -> Result<Status> {
        self.status_until(id, |status| status.replica.serving).await
    }

    /// Waits for a leader that is in touch with a majority.
    pub async fn leader(&self) -> Result<ReplicaId> {
        let leader = || async {
            let views = self.statuses().await.into_iter().map(|status| status.replica);
            let leaders = views.filter(|view| view.leads() && view.serving);
            leaders.max_by_key(|view| view.term).map(|view| view.id)
        };
        self.wait_for("a leader", leader).await
    }

    /// Runs `kestrel bootstrap` until it has succeeded, unless it has before.
    pub async fn bootstrap(&self) -> Result<()> {
        let (binary, dir) = (kestrel_binary()?, self.dir());
        let attempt = || async {
            if dir.join("bootstrap.key").exists() {
                // Short attempts, so that a replica that crashes meanwhile is noticed.
                let mut command = Command::new(&binary);
                command.args(["bootstrap", "--timeout=2", "--dir"]).arg(&dir).kill_on_drop(true);
                command.output().await.ok().filter(|output| output.status.success())?;
            }
            Some(())
        };
        self.wait_for("`kestrel bootstrap` to succeed", attempt).await
    }

    /// Runs `kestrel open` until it has succeeded, which takes every replica.
    pub async fn open(&self) -> Result<()> {
        let (binary, dir) = (kestrel_binary()?, self.dir());
        let attempt = || async {
            let mut command = Command::new(&binary);
            command.args(["open", "--dir"]).arg(&dir).kill_on_drop(true);
            command.output().await.ok().filter(|output| output.status.success()).map(drop)
        };
        self.wait_for("`kestrel open` to succeed", attempt).await
    }

    /// Waits until every running replica serves under one leader, which is where it should be. A
    /// new cluster is bootstrapped first.
    pub async fn ready(&self) -> Result<ReplicaId> {
        self.bootstrap().await?;
        let placed = || async {
            let statuses = self.statuses().await;
            let views = || statuses.iter().map(|status| &status.replica);
            let leader = views().find(|view| view.leader_placed)?.id;
            let all_follow = views().all(|view| view.serving && view.leader == Some(leader));
            (all_follow && statuses.len() == self.running().len()).then_some(leader)
        };
        self.wait_for("every replica to serve under a placed leader", placed).await
    }

    /// Whether every replica [is whole](Status::is_whole).
    pub async fn is_whole(&self) -> bool {
        self.statuses().await.iter().filter(|status| status.is_whole()).count() == self.ids().len()
    }

    /// Waits until every replica is whole.
    pub async fn whole(&self) -> Result<()> {
        let whole = || async { self.is_whole().await.then_some(()) };
        self.wait_for("every replica to serve with all its history", whole).await
    }

    /// As [`eventually`], but gives up once a replica crashes, and then explains itself.
    async fn wait_for<T, F: Future<Output = Option<T>>>(
        &self,
        what: &str,
        ask: impl Fn() -> F,
    ) -> Result<T> {
        let answer_or_crash = || async {
            if let Some(answer) = ask().await {
                return Some(Ok(answer));
            }
            self.ids().find_map(|id| Some(Err((id, self.crashed(id)?))))
        };
        match eventually(answer_or_crash).await {
            Some(Ok(answer)) => Ok(answer),
            Some(Err((id, status))) => {
                bail!("{}\nreplica {id} ended ({status}) while we waited for {what}", self.logs())
            }
            None => {
                let statuses = self.statuses().await;
                bail!("{}{statuses:?}\nwaited in vain for {what}", self.logs())
            }
        }
    }
}

/// What a replica makes of the room on the disks.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct StorageView {
    /// Whether too few of them have any.
    pub refuses_members: bool,
}
