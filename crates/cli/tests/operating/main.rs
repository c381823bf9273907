//! Each procedure of `docs/operating.md`, followed on real processes.

mod abuse;
mod bootstrap;
mod certificates;
mod deploy;
mod dev;
#[cfg(target_os = "linux")]
mod power;
mod recover;
mod rotate;
mod upgrade;
mod watch;

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use kestrel_client::{Client, Freshness, Options, Profile};
use kestrel_lab::cluster::{Cluster, PATIENCE, Spec, eventually};
use kestrel_types::{AccountId, Amount, MemberId, Operation, Outcome, ReplicaId, Transfer};
use serde_json::Value;
use tokio::{task::JoinHandle, time::sleep};

const PAYER: AccountId = AccountId(10);
const PAYEE: AccountId = AccountId(20);

/// Member 1 owns both accounts, and all the money is the payer's.
fn spec(replicas: usize) -> Spec {
    Spec::with_accounts(replicas, &[(PAYER.0, 1, 1 << 40), (PAYEE.0, 1, 0)])
}

async fn launch(replicas: usize) -> Result<Cluster> {
    Cluster::launch(spec(replicas)).await
}

/// Member 1's client, from the profile as it is on disk now.
fn client(cluster: &Cluster) -> Result<Client> {
    let profile = Profile::load(cluster.dir().join("cluster.toml"))?;
    let options = Options { deadline: PATIENCE, ..Options::default() };
    Ok(Client::new(&profile, cluster.key(MemberId(1))?, options)?)
}

fn one_cent() -> Operation {
    Operation::Transfer(Transfer::new(PAYER, PAYEE, Amount(1)))
}

/// What the payee has received, as one replica tells it.
async fn received(cluster: &Cluster, at: ReplicaId) -> Result<i64> {
    let read = client(cluster)?.pinned(at).balance(PAYEE, Freshness::Linearizable).await?;
    Ok(read.value.balance.0)
}

/// A member that pays a cent every millisecond or so, without waiting for the answers.
struct Load {
    stop: Arc<AtomicBool>,
    task: JoinHandle<Result<i64>>,
}

impl Load {
    async fn start(cluster: &Cluster) -> Result<Self> {
        let mut sender = client(cluster)?.sender().await?;
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        let task = tokio::spawn(async move {
            let mut answers = Vec::new();
            while answers.len() < 100 || !stopped.load(Ordering::Relaxed) {
                answers.push(sender.number(one_cent()).send());
                sleep(Duration::from_millis(1)).await;
            }
            let paid = answers.len() as i64;
            for answer in answers {
                assert_eq!(answer.await?.outcome, Outcome::Settled);
            }
            Ok(paid)
        });
        Ok(Self { stop, task })
    }

    /// Fails unless every payment settled. Returns how many there were.
    async fn finish(self) -> Result<i64> {
        self.stop.store(true, Ordering::Relaxed);
        self.task.await?
    }
}

async fn pay_a_while(cluster: &Cluster) -> Result<i64> {
    Load::start(cluster).await?.finish().await
}

/// The runbook's rolling restart.
async fn restart_in_turn(
    cluster: &Cluster,
    ids: impl IntoIterator<Item = ReplicaId>,
) -> Result<()> {
    for id in ids {
        ensure!(cluster.terminate(id).await?.success(), "replica {id} did not stop cleanly");
        cluster.start(id)?;
        cluster.serving(id).await?;
    }
    Ok(())
}

/// Runs `kestrel` in `dir`, with arguments that are split at spaces.
fn kestrel(dir: &Path, arguments: &str) -> Result<Output> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
    Ok(command.current_dir(dir).args(arguments.split(' ')).output()?)
}

/// As [`kestrel`], for a command that must succeed and writes JSON.
fn kestrel_json(dir: &Path, arguments: &str) -> Result<Value> {
    let output = kestrel(dir, &format!("{arguments} --json"))?;
    ensure!(output.status.success(), "kestrel {arguments}: {}", text(&output));
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Waits until `kestrel status` says this, and returns its exit code.
async fn status_says(cluster: &Cluster, words: &str) -> Option<i32> {
    let ask = || kestrel(&cluster.dir(), "status --dir .").expect("the binary runs");
    let said = eventually(|| async { Some(ask()).filter(|output| text(output).contains(words)) });
    let said = said.await.unwrap_or_else(|| panic!("never said `{words}`:\n{}", text(&ask())));
    said.status.code()
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

/// A file of the repository.
fn document(path: &str) -> Result<String> {
    Ok(fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path))?)
}
