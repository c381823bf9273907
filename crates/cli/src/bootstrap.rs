//! `kestrel bootstrap`: brings a cluster into being, once.
//!
//! A second bootstrap, on disks that were wiped, would start the ledger again from its genesis under
//! the same keys. So the command works in four steps, and may be interrupted anywhere:
//!
//! 1. It asks every replica for its disk's id, and durably records those ids beside the key.
//! 2. It tells each replica that the recorded disk is the cluster's first.
//! 3. Once a majority serves, it deletes the key.
//! 4. It waits for the other replicas to serve too.
//!
//! A run that finds a record goes on from the second step, so no other disk is ever bootstrapped.

use std::{fs, io, path::PathBuf, process::ExitCode, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use kestrel_api::pb::{BootstrapRequest, BootstrapResponse};
use kestrel_client::{Profile, bootstrap_replica};
use kestrel_server::{BOOTSTRAP_HASH_FILE, write_secret};
use kestrel_store::{Disk, RealDisk};
use kestrel_types::{MemberId, ReplicaId, quorum};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    layout::Layout,
    output::show,
    stragglers::{Progress, Unreachable, wait_for_stragglers},
};

/// The ids of the cluster's first disks, a line for each replica.
const DISKS_FILE: &str = "bootstrap.disks";
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

const IF_WIPED: &str = "If its disks were lost, put their data directories back, or see `kestrel \
                        recover --help`";

#[derive(clap::Args)]
#[command(after_help = "Run it once, after every replica has been started for the first time. If \
    it is interrupted, run it again. Once it has succeeded, it refuses for good.")]
pub(crate) struct Args {
    /// The directory that `kestrel init` or `kestrel restore` wrote.
    #[arg(long)]
    dir: PathBuf,
    /// How long to wait for the replicas, in seconds.
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    timeout: u32,
}

pub(crate) async fn run(args: Args, json: bool) -> Result<ExitCode> {
    let layout = Layout(args.dir);
    let profile = Profile::load(layout.profile())?;
    let unreachable =
        bootstrap(&layout, &profile, Duration::from_secs(args.timeout.into())).await?;
    let cluster = profile.cluster.0;
    let mut summary = json!({ "cluster": cluster.to_string(), "bootstrapped": true });
    let mut text = format!("Cluster {cluster:.12} is bootstrapped, and serves.");
    unreachable.report(&mut summary, &mut text);
    show(json, &summary, text)
}

/// Makes a new cluster's key, and gives each of its replicas the hash.
pub(crate) fn write_key(layout: &Layout, replicas: usize) -> io::Result<()> {
    let key = hex::encode(rand::random::<[u8; 32]>());
    let hash = format!("{}\n", blake3::hash(key.as_bytes()));
    ids(replicas).try_for_each(|id| fs::write(hash_path(layout, id), &hash))?;
    write_secret(&layout.bootstrap_key(), &(key + "\n"))
}

/// Returns once every replica that still answers serves.
pub(crate) async fn bootstrap(
    layout: &Layout,
    profile: &Profile,
    wait: Duration,
) -> Result<Unreachable> {
    let path = layout.bootstrap_key();
    let key = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => bail!(
            "the cluster has been bootstrapped already, which used up {}. A second time could \
             start the ledger again from its genesis, so nothing was changed. {IF_WIPED}",
            path.display()
        ),
        key => key.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let certificate = fs::read_to_string(layout.certificate(MemberId::OPERATOR)).ok();
    let replicas =
        Replicas { profile, certificate, key: key.trim(), deadline: Instant::now() + wait };
    let dir = RealDisk::new(&layout.0)?;
    if dir.read(DISKS_FILE)?.is_none() {
        dir.replace(DISKS_FILE, replicas.empty_disks().await?.join("\n").as_bytes())?;
    }
    let disks = String::from_utf8(dir.read(DISKS_FILE)?.unwrap_or_default())?;
    replicas.start_on(&Vec::from_iter(disks.lines())).await?;

    // The copies here are what a replacement machine is given.
    ids(profile.replicas.len()).for_each(|id| _ = fs::remove_file(hash_path(layout, id)));
    fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))?;
    dir.sync()?;
    wait_for_stragglers(replicas.deadline, profile.voters().ids(), || replicas.progress()).await.context(
        "the cluster is bootstrapped, so do not run this command again. But stop no replica until \
         all of them serve",
    )
}

struct Replicas<'a> {
    profile: &'a Profile,
    certificate: Option<String>,
    key: &'a str,
    deadline: Instant,
}

impl Replicas<'_> {
    /// Waits for every replica, and returns the ids of their disks if all are new.
    async fn empty_disks(&self) -> Result<Vec<String>> {
        loop {
            let answers = self.call_all(&[]).await;
            for (id, answer) in answers.iter().enumerate() {
                ensure!(
                    !answer.as_ref().is_ok_and(|answer| answer.disk.is_empty()),
                    "replica {id} has been part of the cluster already, or lacks the file \
                     {BOOTSTRAP_HASH_FILE} that `init` gave it, or lacks the history that `restore` \
                     gave it, so nothing was changed. {IF_WIPED}. A restored history is in the data \
                     directory of the replica's first start: put that back, or restore again"
                );
            }
            if answers.iter().all(Result::is_ok) {
                return Ok(answers.into_iter().flatten().map(|answer| answer.disk).collect());
            }
            self.pause(&answers).await?;
        }
    }

    /// Bootstraps these disks, and waits until a majority serves.
    async fn start_on(&self, disks: &[&str]) -> Result<()> {
        let majority = quorum(self.profile.replicas.len());
        loop {
            let answers = self.call_all(disks).await;
            if answers.iter().flatten().filter(|answer| answer.serving).count() >= majority {
                return Ok(());
            }
            let is_replaced = |(answer, disk): &(&Result<BootstrapResponse>, &&str)| {
                answer.as_ref().is_ok_and(|it| !it.bootstrapped && it.disk != **disk)
            };
            ensure!(
                answers.iter().zip(disks).filter(is_replaced).count() < majority,
                "a majority of the replicas no longer have the disks that an earlier run began to \
                 bootstrap, and the cluster may have served since. {IF_WIPED}. If no member has \
                 used it, create another with `kestrel init`"
            );
            self.pause(&answers).await?;
        }
    }

    async fn progress(&self) -> Vec<Progress> {
        let answers = self.call_all(&[]).await.into_iter();
        answers.map(|it| it.map_or(Progress::Unreachable, |it| Progress::of(it.serving))).collect()
    }

    /// A replica for which `disks` has no entry is only asked.
    async fn call_all(&self, disks: &[&str]) -> Vec<Result<BootstrapResponse>> {
        let call = async |id: ReplicaId| {
            let disk = disks.get(id.index()).copied().unwrap_or_default().into();
            let request = BootstrapRequest { key: self.key.into(), disk };
            let answer = timeout(
                CALL_TIMEOUT,
                bootstrap_replica(self.profile, self.certificate.as_deref(), id, request),
            )
            .await;
            answer.context("it does not answer")?.map_err(|it| anyhow::anyhow!("{}", it.message()))
        };
        join_all(ids(self.profile.replicas.len()).map(call)).await
    }

    /// Waits before the next attempt, or says what is missing if the time is up.
    async fn pause(&self, answers: &[Result<BootstrapResponse>]) -> Result<()> {
        if Instant::now() < self.deadline {
            sleep(POLL_INTERVAL).await;
            return Ok(());
        }
        let mut why = String::new();
        for (id, (answer, replica)) in answers.iter().zip(&self.profile.replicas).enumerate() {
            if let Err(error) = answer {
                why += &format!("\n  replica {id} at {}: {error}", replica.address);
            }
        }
        bail!(
            "the cluster does not serve yet. Every replica must be running and reach the others: \
             see `kestrel status`, and then run this command again{why}"
        )
    }
}

fn ids(replicas: usize) -> impl Iterator<Item = ReplicaId> {
    (0..replicas as u8).map(ReplicaId)
}

fn hash_path(layout: &Layout, id: ReplicaId) -> PathBuf {
    layout.replica(id).join(BOOTSTRAP_HASH_FILE)
}
