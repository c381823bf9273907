//! The archive on real processes, as `docs/archive.md` describes it.
//!
//! A test machine has one disk. So where the floor must rise, the archiver either uses a real S3 server, or
//! runs in the test's own process and is told that its four directories are on separate devices.

mod alarms;
mod days;
mod export;
mod floor;
mod following;
mod old_payments;
mod reading;
mod s3;
mod scrub;
mod timelines;

use std::{
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use kestrel_archive::{Archiver, Location, Medium, Options, Report, Retention};
use kestrel_client::{Client, Error, Freshness, Profile};
use kestrel_lab::cluster::{Cluster, Genesis, Spec, eventually, kestrel_binary};
use kestrel_store::{RealDisk, snapshot};
use kestrel_types::*;
use serde_json::{Value, json};

const BANK: MemberId = MemberId(1);
const PAYER: AccountId = AccountId(10);
const FUNDS: i64 = 1_000_000_000;
const COPIES: [&str; 4] = ["a", "b", "c", "d"];
const FROM_ALL: &str = "--from a --from b --from c --from d";
const KEEP_NOTHING: Retention = Retention { age: Some(Duration::ZERO), bytes: None };

fn spec(replicas: usize) -> Spec {
    Spec::with_accounts(replicas, &[(PAYER.0, BANK.0, FUNDS), (20, 2, 0), (30, 2, 5)])
        .set("storage.snapshot_interval_blocks=20")
}

fn payment(amount: u64) -> Operation {
    Operation::Transfer(Transfer::new(PAYER, AccountId(20), Amount(amount)))
}

/// The bank's client, from the profile as it is on disk now.
fn bank(cluster: &Cluster) -> Result<Client> {
    let profile = Profile::load(cluster.dir().join("cluster.toml"))?;
    let options =
        kestrel_client::Options { deadline: Duration::from_mins(2), ..Default::default() };
    Ok(Client::new(&profile, cluster.key(BANK)?, options)?)
}

/// Pays each of these amounts under the same sequence number, in a block of its own.
async fn pay(cluster: &Cluster, amounts: RangeInclusive<u64>) -> Result<Vec<Place>> {
    let (bank, mut places) = (bank(cluster)?, Vec::new());
    for amount in amounts {
        let decision = bank.submit(1, Seq(amount), payment(amount)).await?;
        assert_eq!(decision.outcome, Outcome::Settled);
        places.push(decision.place);
    }
    Ok(places)
}

async fn balance(cluster: &Cluster) -> Result<i64> {
    Ok(bank(cluster)?.balance(PAYER, Freshness::Linearizable).await?.value.balance.0)
}

/// The first height that the replicas must keep, once all that was submitted so far has been applied.
async fn floor(cluster: &Cluster) -> Result<Height> {
    let operator = cluster.client(MemberId::OPERATOR)?.pinned(cluster.running()[0]);
    operator.header(None).await?;
    Ok(operator.retention().await?.floor.max(Height(1)))
}

/// `kestrel` in the cluster's directory. It inherits no variables, and so no credentials or proxies.
fn command(cluster: &Cluster, words: &str) -> Result<Command> {
    let mut command = Command::new(kestrel_binary()?);
    command.current_dir(cluster.dir()).args(words.split(' '));
    command.env_clear().env("KESTREL_PROFILE", "cluster.toml").env("XDG_STATE_HOME", cluster.dir());
    Ok(command)
}

/// What a command came to.
#[derive(Debug)]
struct Ended {
    code: Option<i32>,
    out: String,
    error: String,
}

impl Ended {
    async fn of(command: Command) -> Result<Self> {
        let output = tokio::process::Command::from(command).kill_on_drop(true).output().await?;
        let (out, error) = (String::from_utf8(output.stdout)?, String::from_utf8(output.stderr)?);
        Ok(Self { code: output.status.code(), out, error })
    }

    fn json(&self, code: i32) -> Result<Value> {
        ensure!(self.code == Some(code), "{self:#?}");
        Ok(serde_json::from_str(&self.out)?)
    }

    #[track_caller]
    fn assert_says(&self, code: i32, words: &str) {
        let says = self.out.contains(words) || self.error.contains(words);
        assert!(self.code == Some(code) && says, "expected {code} and `{words}`: {self:#?}");
    }
}

async fn run(cluster: &Cluster, words: &str) -> Result<Ended> {
    Ended::of(command(cluster, words)?).await
}

/// Runs a command that must succeed.
async fn kestrel(cluster: &Cluster, words: &str) -> Result<Value> {
    run(cluster, &format!("{words} --json")).await?.json(0).with_context(|| words.to_owned())
}

fn once(options: &str) -> String {
    format!("archive --once --deadline-ms 60000 {options}")
}

fn giving_up_below(height: Height) -> String {
    format!("floor raise --to {height} --give-up 1-{}", height.previous())
}

/// Restores an archive that ends where its own status says.
async fn restore(cluster: &Cluster, archive: &str, options: &str) -> Result<Value> {
    let status = run(cluster, &format!("archive status --json --from {archive}")).await?;
    let end = &serde_json::from_str::<Value>(&status.out)?["height"];
    kestrel(cluster, &format!("restore {archive} --ends-at {end} {options}")).await
}

/// Starts a process that ends when it is dropped.
fn spawn(mut command: Command) -> Result<tokio::process::Child> {
    command.stdout(Stdio::null()).stderr(Stdio::null());
    Ok(tokio::process::Command::from(command).kill_on_drop(true).spawn()?)
}

/// Waits until the archive in `a` reaches this height.
async fn archived(cluster: &Cluster, height: Height) -> Result<()> {
    let status = async || kestrel(cluster, "archive status --from a").await;
    let reached =
        || async { status().await.ok().filter(|it| it["height"].as_u64() >= Some(height.0)) };
    ensure!(
        eventually(reached).await.is_some(),
        "it does not reach {height}: {:?}",
        status().await
    );
    Ok(())
}

/// The files below a directory, sorted.
fn files(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().map(|it| it.unwrap().path());
    let mut all =
        Vec::from_iter(entries.flat_map(|it| if it.is_dir() { files(&it) } else { vec![it] }));
    all.sort();
    all
}

fn damage(path: &Path) -> Result<()> {
    let mut bytes = fs::read(path)?;
    *bytes.last_mut().context("it is empty")? ^= 1;
    Ok(fs::write(path, bytes)?)
}

/// An archiver in this process, which takes the directories [`COPIES`] for separate devices.
struct Embedded {
    archiver: Arc<Archiver>,
    thread: Option<thread::JoinHandle<Result<()>>>,
}

impl Embedded {
    /// No replica lets an archiver's key free blocks that are seconds old, so that takes the operator's.
    fn start(cluster: &Cluster, retention: Retention) -> Result<Self> {
        let dir = cluster.dir();
        let key_file =
            if retention.age.is_some() { "keys/operator.key" } else { "keys/archiver.key" };
        let location = |name: &str| {
            let mut location = Location::create(&dir.join(name).to_string_lossy())?;
            location.medium = Medium::Device(name.into());
            Ok(location)
        };
        let locations = COPIES.into_iter().map(location).collect::<Result<_>>()?;
        let connect = Box::new(move || {
            let profile = Profile::load(dir.join("cluster.toml"))?;
            let key = fs::read_to_string(dir.join(key_file))?.trim().parse()?;
            let options =
                kestrel_client::Options { deadline: Duration::from_secs(5), ..Default::default() };
            Ok((Client::new(&profile, key, options)?, profile))
        });
        let options = Options {
            retention,
            flush_interval: Duration::from_millis(50),
            snapshot_interval: Duration::from_secs(1),
            scrub_bytes_per_second: 1 << 30,
            once: false,
        };
        let archiver = thread::spawn(move || Archiver::new(locations, connect, options));
        let archiver = Arc::new(archiver.join().expect("no panic")?);
        let own = archiver.clone();
        Ok(Self { archiver, thread: Some(thread::spawn(move || own.run())) })
    }

    async fn until(&self, holds: impl Fn(&Report) -> bool) -> Result<Report> {
        let report = eventually(|| async { Some(self.archiver.report()).filter(&holds) }).await;
        report.with_context(|| format!("{:#?}", self.archiver.report()))
    }

    async fn until_floor_says(&self, words: &str) -> Result<Report> {
        self.until(|it| it.floor_obstacle.as_ref().is_some_and(|it| it.contains(words))).await
    }
}

impl Drop for Embedded {
    fn drop(&mut self) {
        self.archiver.stop();
        _ = self.thread.take().map(thread::JoinHandle::join);
    }
}

/// Waits until every replica calls this request too old.
async fn until_too_old(cluster: &Cluster, place: Place) -> Result<()> {
    for id in cluster.ids() {
        let bank = bank(cluster)?.pinned(id);
        let gone =
            || async { matches!(bank.receipt(place).await, Err(Error::TooOld)).then_some(()) };
        eventually(gone).await.with_context(|| format!("replica {id} still has {place:?}"))?;
    }
    Ok(())
}

/// Checks that these copies of the archive are sound, and hold just the payments from 1 to `last`.
async fn assert_holds(cluster: &Cluster, copies: &[&str], last: i64) -> Result<()> {
    for copy in copies {
        let audit = kestrel(cluster, &format!("audit {copy}")).await?;
        assert_eq!((&audit["first_height"], &audit["given_up"]), (&json!(1), &json!(false)));
        assert_eq!(changes(cluster, &format!("--from {copy}")).await?, Vec::from_iter(1..=last));
    }
    Ok(())
}

/// What the payee has received, by a statement from the archive.
async fn changes(cluster: &Cluster, options: &str) -> Result<Vec<i64>> {
    let statement = kestrel(cluster, &format!("archive statement 20 {options}")).await?;
    let entries = statement["entries"].as_array().context("it has no entries")?;
    Ok(entries.iter().filter_map(|it| it["change"].as_str()?.parse().ok()).collect())
}
