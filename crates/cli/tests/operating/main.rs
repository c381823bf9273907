//! Each procedure of `docs/deployment.md` and `docs/runbooks.md`, followed on real processes.

mod abuse;
mod after_recovery;
mod after_restore;
mod bad_release;
#[cfg(target_os = "linux")]
mod blackout;
mod bootstrap;
mod certificates;
mod changed_mind;
mod churn;
mod deploy;
mod dev;
mod disputes;
mod draining;
mod files;
mod floor;
#[cfg(target_os = "linux")]
mod full_disk;
mod genesis;
mod left_out;
mod lost_majority;
mod lost_majority_mishaps;
mod lost_revocations;
#[cfg(target_os = "linux")]
mod memory;
mod observers;
#[cfg(target_os = "linux")]
mod power;
mod recover;
#[cfg(target_os = "linux")]
mod restart_in_recovery;
mod restore;
mod restore_mishaps;
mod revoked_keys;
mod roster;
mod rotate;
mod runbooks;
mod signing;
mod stolen_replicas;
mod stragglers;
mod timelines;
mod upgrade;
mod watch;
#[cfg(target_os = "linux")]
mod ways_out;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use kestrel_client::{Client, Freshness, Obstacle, Options, Period, Profile};
use kestrel_lab::cluster::{Cluster, Spec, TIMEOUT, eventually};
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
    let options = Options { deadline: TIMEOUT, ..Options::default() };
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
                let payment = sender.number(one_cent());
                answers.push((payment.send(), payment));
                sleep(Duration::from_millis(1)).await;
            }
            let paid = answers.len() as i64;
            for (answer, payment) in answers {
                let decision = match answer.await {
                    // Only the application may carry a payment into a new timeline.
                    Err(kestrel_client::Error::Unknown(it))
                        if it.obstacle == Obstacle::Recovered =>
                    {
                        payment.send().await
                    }
                    answer => answer,
                };
                assert_eq!(decision?.outcome, Outcome::Settled);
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
        let ended = cluster.terminate(id).await?;
        ensure!(ended.success(), "replica {id} ended with {ended}\n{}", cluster.log(id));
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
    status_saying(cluster, words).await.status.code()
}

async fn status_saying(cluster: &Cluster, words: &str) -> Output {
    let ask = || kestrel(&cluster.dir(), "status --dir .").expect("the binary runs");
    let said = eventually(|| async { Some(ask()).filter(|output| text(output).contains(words)) });
    said.await.unwrap_or_else(|| panic!("never said `{words}`:\n{}", text(&ask())))
}

fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

/// A file of the repository.
fn document(path: &str) -> Result<String> {
    Ok(fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path))?)
}

/// Runs a shell command in `dir`, which must succeed.
fn sh(dir: &Path, script: &str) -> Result<()> {
    let output = Command::new("sh").current_dir(dir).args(["-ec", script]).output()?;
    ensure!(output.status.success(), "{script}: {}", text(&output));
    Ok(())
}

/// Starts a replica, and returns its last words if it then exits with one of these codes.
async fn refuses(cluster: &Cluster, id: ReplicaId, codes: &[i32]) -> Result<String> {
    cluster.start(id)?;
    let code = cluster.exited(id).await?.code();
    let last_words = cluster.log(id).lines().last().unwrap_or_default().to_owned();
    ensure!(code.is_some_and(|code| codes.contains(&code)), "exit code {code:?}: {last_words}");
    Ok(last_words)
}

/// Starts a replica among whose history are files of another `owner`, which is a timeline or a cluster. It
/// must exit with 78, name such a file, and change no block. The admin port opens only after that check.
async fn assert_refuses_history(cluster: &Cluster, id: ReplicaId, owner: &str) -> Result<()> {
    let files = || fingerprints(&cluster.data_dir(id), &["history-0"]);
    let before = files()?;
    cluster.start(id)?;
    let fate =
        || async { cluster.status(id).await.map(|_| None).or(cluster.crashed(id).map(Some)) };
    let (ended, log) = (eventually(fate).await.expect("it answers or ends"), cluster.log(id));
    let Some(ended) = ended else { bail!("replica {id} runs with the history of another {owner}") };
    ensure!(ended.code() == Some(78), "replica {id} ended with {ended}\n{log}");
    let reason = format!(".blocks holds blocks of another {owner}");
    ensure!(log.contains(&reason), "replica {id} gave another reason:\n{log}");
    ensure!(files()? == before, "replica {id} changed its history before it refused it");
    Ok(())
}

/// The hash of each file of a directory whose name has one of these beginnings.
fn fingerprints(dir: &Path, prefixes: &[&str]) -> Result<BTreeMap<String, blake3::Hash>> {
    let mut hashes = BTreeMap::new();
    for entry in fs::read_dir(dir)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if prefixes.iter().any(|prefix| name.starts_with(prefix)) {
            hashes.insert(name.clone(), blake3::hash(&fs::read(dir.join(name))?));
        }
    }
    Ok(hashes)
}

/// Every replica shows just these payments, and has its whole history, which passes an audit.
async fn assert_nothing_lost(cluster: &Cluster, paid: i64) -> Result<()> {
    cluster.whole().await?;
    for id in cluster.ids() {
        let (replica, mut entries) = (client(cluster)?.pinned(id), 0);
        let mut period = Some(Period { limit: Some(1000), ..Period::default() });
        while let Some(page) = period.take() {
            let next = |cursor| Period { cursor: Some(cursor), ..page };
            let statement = replica.statement(PAYEE, page, Freshness::Linearizable).await?.value;
            entries += statement.entries.len() as i64;
            period = statement.next.map(next);
        }
        assert_eq!((entries, received(cluster, id).await?), (paid, paid));
    }
    sh(&cluster.dir(), "rm -rf audited")?;
    kestrel_json(&cluster.dir(), "backup --out audited --profile cluster.toml")?;
    let audit = kestrel_json(&cluster.dir(), "audit audited --profile cluster.toml")?;
    assert_eq!(audit["first_height"], 1);
    Ok(())
}
