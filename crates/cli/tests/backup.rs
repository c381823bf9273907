//! Backup, audit and restore on real processes, as `docs/backup.md` describes them.

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use futures_util::future::try_join_all;
use kestrel_client::{Client, Cursor, Decision, Error, Freshness, Logbook, LogbookError, Period};
use kestrel_lab::cluster::{Cluster, Genesis, Spec, eventually, kestrel_binary};
use kestrel_store::{
    Disk, File, RealDisk,
    backup::{BlockWriter, Hole, Manifest},
    history::StoredBlock,
    snapshot,
};
use kestrel_types::*;
use serde_json::{Value, json};

const BANK: MemberId = MemberId(1);
const PAYER: AccountId = AccountId(10);
const FUNDS: i64 = 1_000_000;
const PAYMENTS: u64 = 60;

fn spec() -> Spec {
    Spec::with_accounts(3, &[(PAYER.0, BANK.0, FUNDS), (20, 2, 0)])
        .set("storage.snapshot_interval_blocks=25")
}

fn payment(amount: u64) -> Operation {
    Operation::Transfer(Transfer::new(PAYER, AccountId(20), Amount(amount)))
}

/// A cluster with a snapshot, in which number `n` has paid `n`, each in a block of its own.
async fn used_cluster() -> Result<(Cluster, Vec<Decision>)> {
    let cluster = Cluster::launch(spec()).await?;
    let (bank, mut decisions) = (cluster.client(BANK)?, Vec::new());
    for seq in 1..=PAYMENTS {
        decisions.push(bank.submit(1, Seq(seq), payment(seq)).await?);
    }
    for id in cluster.ids() {
        let disk = RealDisk::new(cluster.data_dir(id))?;
        let saved = eventually(|| async { snapshot::heights(&disk).ok()?.pop() }).await;
        ensure!(saved.is_some(), "replica {id} saved no snapshot");
    }
    Ok((cluster, decisions))
}

/// Runs `kestrel <words> <path>` with the cluster's profile. An error holds what it printed.
async fn kestrel(cluster: &Cluster, words: &[&str], path: &Path) -> Result<Value> {
    let mut command = Command::new(kestrel_binary()?);
    command
        .args(words)
        .arg(path)
        .args(["--json", "--profile"])
        .arg(cluster.dir().join("cluster.toml"));
    let output = tokio::task::spawn_blocking(move || command.output()).await??;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

async fn back_up(cluster: &Cluster, flags: &[&str]) -> Result<PathBuf> {
    let out = cluster.dir().join(format!("backup{}", flags.concat()));
    kestrel(cluster, &[&["backup", "--deadline-ms", "120000"], flags, &["--out"]].concat(), &out)
        .await?;
    Ok(out)
}

async fn restore(old: &Cluster, backup: PathBuf) -> Result<Cluster> {
    let is_whole = Manifest::read(&RealDisk::new(&backup)?)?.first == Height(1);
    let genesis = if is_whole { Genesis::Backup } else { Genesis::ShortBackup };
    Cluster::launch(Spec { genesis: genesis(vec![backup], old.dir()), ..spec() }).await
}

async fn balance(client: &Client) -> Result<i64> {
    Ok(client.balance(PAYER, Freshness::Linearizable).await?.value.balance.0)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_goes_on_from_the_backup_and_shuts_out_the_old_replicas() -> Result<()> {
    let (old, decisions) = used_cluster().await?;
    let backup = back_up(&old, &[]).await?;
    let late = old.client(BANK)?.submit(1, Seq(PAYMENTS + 1), payment(500)).await?;
    assert_eq!(late.outcome, Outcome::Settled);
    let audit = kestrel(&old, &["audit"], &backup).await?;
    assert_eq!(audit["executed_after"], 0);
    assert!(audit["requests"].as_u64() >= Some(PAYMENTS));
    let shorter = kestrel(&old, &["audit", "--from-snapshot"], &backup).await?;
    assert!(shorter["executed_after"].as_u64() > Some(0) && shorter["state"] == audit["state"]);

    let new = restore(&old, backup).await?;
    let (bank, left) = (new.client(BANK)?, FUNDS - (1..=PAYMENTS as i64).sum::<i64>());
    assert_eq!(balance(&bank).await?, left);
    assert_eq!(bank.submit(1, Seq(2), payment(3)).await, Err(Error::Conflict));
    assert_eq!(bank.submit(1, Seq(PAYMENTS + 1), payment(7)).await?.outcome, Outcome::Settled);

    // A wiped replica gets the old cluster's history from its peers, across the founding block.
    new.wipe(ReplicaId(2))?;
    new.start(ReplicaId(2))?;
    let rebuilt = bank.pinned(ReplicaId(2));
    for (seq, first) in (1..).zip(&decisions) {
        assert_eq!(&rebuilt.submit(1, Seq(seq), payment(seq)).await?, first);
    }
    let statement =
        rebuilt.statement(PAYER, Period::default(), Freshness::Linearizable).await?.value;
    assert_eq!((statement.opening_balance.0, statement.closing_balance.0), (FUNDS, left - 7));
    assert_eq!(statement.entries.len() as u64, PAYMENTS + 1);
    let second = back_up(&new, &[]).await?;
    assert_eq!(kestrel(&new, &["audit"], &second).await?["first_height"], 1);
    assert!(kestrel(&old, &["audit"], &second).await.is_err(), "the old keys prove none of it");

    // An old replica's disk is refused by a new replica, and the old replica by the new cluster.
    new.kill(ReplicaId(2));
    old.ids().for_each(|id| old.kill(id));
    new.set(ReplicaId(2), &format!("data_dir={:?}", old.data_dir(ReplicaId(2))));
    new.start(ReplicaId(2))?;
    assert!(!new.exited(ReplicaId(2)).await?.success());
    let peers = Vec::from_iter(new.ids().map(|id| new.addresses(id).peers.to_string()));
    old.set(ReplicaId(2), &format!("peers={peers:?}"));
    old.start(ReplicaId(2))?;
    let refused = || async { old.log(ReplicaId(2)).contains("UnknownIssuer").then_some(()) };
    ensure!(eventually(refused).await.is_some(), "the old replica was not turned away");
    assert_eq!(balance(&bank).await?, left - 7);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_a_replica_that_is_behind_holds_all_that_was_acknowledged() -> Result<()> {
    let (cluster, _) = used_cluster().await?;
    let (behind, bank) = (ReplicaId(0), cluster.client(BANK)?);
    balance(&bank.pinned(behind)).await?;
    cluster.network().partition(&[behind]);
    let missed = bank.pinned(ReplicaId(1)).submit(1, Seq(PAYMENTS + 1), payment(1)).await?;

    // The operator can reach no other replica.
    let mut profile = cluster.profile().clone();
    profile.replicas[1..].iter_mut().for_each(|replica| replica.address = "127.0.0.1:1".into());
    fs::write(cluster.dir().join("cluster.toml"), profile.to_toml())?;
    let heal = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        cluster.network().heal();
    };
    let (backup, ()) = tokio::join!(back_up(&cluster, &[]), heal);
    let audit = kestrel(&cluster, &["audit"], &backup?).await?;
    assert!(audit["height"].as_u64() >= Some(missed.place.height.0), "{audit} lacks {missed:?}");
    Ok(())
}

/// Runs a command of the bank, whose key and whose own files are in the directory of `old`.
fn command(cluster: &Cluster, old: &Cluster, words: &str) -> Result<Value> {
    let output = Command::new(kestrel_binary()?)
        .args(words.split(' ').chain(["--json", "--deadline-ms=120000"]))
        .env("KESTREL_PROFILE", cluster.dir().join("cluster.toml"))
        .env("KESTREL_KEY_FILE", old.dir().join("keys/member-1.key"))
        .env("XDG_STATE_HOME", old.dir())
        .output()?;
    Ok(serde_json::from_slice(&output.stdout)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_restore_no_new_payment_gets_the_number_of_a_lost_one() -> Result<()> {
    let old = Cluster::launch(spec()).await?;
    let (pay, logbook) = ("transfer --from 10 --to 20 --amount 1", old.dir().join("logbook"));
    let pay_invoices = async |cluster: &Cluster, invoices: &[&str]| {
        let mut logbook = Logbook::open(&cluster.client(BANK)?, 7, &logbook).await?;
        for invoice in invoices {
            let decision = logbook.number(invoice, payment(100))?.send().await?;
            assert_eq!(decision.outcome, Outcome::Settled);
        }
        anyhow::Ok(())
    };
    command(&old, &old, pay)?;
    pay_invoices(&old, &["kept"]).await?;
    let backup = back_up(&old, &[]).await?;
    let lost = command(&old, &old, pay)?;
    pay_invoices(&old, &["lost"]).await?;

    let new = restore(&old, backup).await?;
    let [client, seq] = ["client", "seq"].map(|name| lost[name].as_str().expect("it is text"));
    let repeat = format!("{pay} --client {client} --seq {seq}");
    for words in [pay, &repeat, &repeat] {
        assert_eq!(command(&new, &old, words)?["verdict"], "settled");
    }
    assert!(is_recovered(pay_invoices(&new, &["new", "lost"]).await));
    assert_eq!(balance(&new.client(BANK)?).await?, FUNDS - 203);
    pay_invoices(&new, &["new", "lost", "kept"]).await?;
    assert_eq!(balance(&new.client(BANK)?).await?, FUNDS - 303);
    Ok(())
}

/// A recent backup leaves out the older history, as retention does.
#[tokio::test(flavor = "multi_thread")]
async fn without_its_history_only_the_copy_of_a_logbook_that_won_opens() -> Result<()> {
    let old = Cluster::launch(spec()).await?;
    let (bank, [active, standby]) = (old.client(BANK)?, ["a", "b"].map(|it| old.dir().join(it)));
    let mut winner = Logbook::open(&bank, 7, &active).await?;
    fs::copy(&active, &standby)?;
    let mut loser = Logbook::open(&bank, 7, &standby).await?;
    assert_eq!(winner.number("a", payment(1))?.send().await?.outcome, Outcome::Settled);
    assert_eq!(loser.number("b", payment(1))?.send().await, Err(LogbookError::Behind.into()));
    drop((winner, loser));
    for seq in 1..=PAYMENTS {
        _ = bank.submit(8, Seq(seq), payment(1)).await?;
    }

    for id in old.ids() {
        let disk = RealDisk::new(old.data_dir(id))?;
        let saved = eventually(|| async { snapshot::heights(&disk).ok()?.pop() }).await;
        ensure!(saved.is_some(), "replica {id} saved no snapshot");
    }

    let new = restore(&old, back_up(&old, &["--recent"]).await?).await?;
    let bank = new.client(BANK)?;
    assert_eq!(bank.status(7, Seq(1), Freshness::Linearizable).await, Err(Error::TooOld));
    assert!(Logbook::open(&bank, 7, &standby).await.is_err());
    let mut winner = Logbook::open(&bank, 7, &active).await?;
    assert_eq!(winner.number("b", payment(1))?.send().await?.outcome, Outcome::Settled);
    Ok(())
}

/// A recent backup, made once all that was answered so far lies before the replicas' snapshots.
async fn back_up_without_history(cluster: &Cluster) -> Result<PathBuf> {
    let bank = cluster.client(BANK)?;
    let (mut sender, answered) = (bank.sender().await?, bank.token());
    for _ in 0..PAYMENTS {
        _ = sender.number(payment(1)).send().await?;
    }
    for id in cluster.ids() {
        let disk = RealDisk::new(cluster.data_dir(id))?;
        let newer = || async { snapshot::heights(&disk).ok()?.pop().filter(|it| *it > answered) };
        ensure!(eventually(newer).await.is_some(), "replica {id} saved no snapshot");
    }
    back_up(cluster, &["--recent"]).await
}

/// The first restore loses a payment, whose number the standby uses. The second stands for retention.
#[tokio::test(flavor = "multi_thread")]
async fn without_its_history_a_copy_of_a_logbook_that_was_idle_since_a_loss_is_refused()
-> Result<()> {
    let old = Cluster::launch(spec()).await?;
    let [idle, standby] = ["a", "b"].map(|it| old.dir().join(it));
    let pay = async |cluster: &Cluster, path: &Path, name: &str| {
        let mut logbook = Logbook::open(&cluster.client(BANK).unwrap(), 7, path).await?;
        Ok::<_, LogbookError>(logbook.number(name, payment(1))?.send().await?.outcome)
    };
    assert_eq!(pay(&old, &idle, "kept").await?, Outcome::Settled);
    fs::copy(&idle, &standby)?;
    let backup = back_up_without_history(&old).await?;
    assert_eq!(pay(&old, &idle, "lost").await?, Outcome::Settled);

    let first = restore(&old, backup).await?;
    assert_eq!(pay(&first, &standby, "invoice").await?, Outcome::Settled);
    let second = restore(&first, back_up_without_history(&first).await?).await?;
    let invoice = second.client(BANK)?.status(7, Seq(2), Freshness::Linearizable).await;
    assert_eq!(invoice, Err(Error::TooOld));

    let again = pay(&second, &idle, "invoice").await;
    assert!(matches!(again, Err(LogbookError::Behind)), "the invoice is paid twice: {again:?}");
    assert_eq!(pay(&second, &standby, "next").await?, Outcome::Settled);
    Ok(())
}

/// The first restore loses all of the old file's payments. The second stands for retention.
#[tokio::test(flavor = "multi_thread")]
async fn without_its_history_a_logbook_that_a_new_file_replaced_is_refused() {
    let old = Cluster::launch(spec()).await.unwrap();
    let [replaced, new] = ["a", "b"].map(|it| old.dir().join(it));
    let pay = async |cluster: &Cluster, path: &Path, name: &str| {
        let mut logbook = Logbook::open(&cluster.client(BANK).unwrap(), 7, path).await?;
        Ok::<_, LogbookError>(logbook.number(name, payment(1))?.send().await?.outcome)
    };
    let backup = back_up_without_history(&old).await.unwrap();
    assert_eq!(pay(&old, &replaced, "lost").await.unwrap(), Outcome::Settled);

    let first = restore(&old, backup).await.unwrap();
    assert_eq!(pay(&first, &new, "invoice").await.unwrap(), Outcome::Settled);
    let second = restore(&first, back_up_without_history(&first).await.unwrap()).await.unwrap();

    let again = pay(&second, &replaced, "invoice").await;
    assert!(!matches!(again, Ok(Outcome::Settled)), "C1: the invoice is paid twice");
    assert!(matches!(again, Err(LogbookError::Behind)), "{again:?}");
}

async fn pay_by_name(cluster: &Cluster, path: &Path, name: &str) -> Result<Outcome> {
    let mut logbook = Logbook::open(&cluster.client(BANK)?, 7, path).await?;
    Ok(logbook.number(name, payment(1))?.send().await?.outcome)
}

async fn administer(cluster: &Cluster, admin: Admin) -> Result<()> {
    let operator = cluster.client(MemberId::OPERATOR)?;
    let decision = operator.submit(77, Seq(1), Operation::Admin(admin.into())).await?;
    ensure!(decision.outcome == Outcome::Settled, "{decision:?}");
    Ok(())
}

/// The same backup is restored twice.
#[tokio::test(flavor = "multi_thread")]
async fn without_its_history_a_sole_logbook_goes_on_after_each_restore() -> Result<()> {
    let old = Cluster::launch(spec()).await?;
    let path = old.dir().join("logbook");
    assert_eq!(pay_by_name(&old, &path, "kept").await?, Outcome::Settled);
    let backup = back_up_without_history(&old).await?;
    let first = restore(&old, backup.clone()).await?;
    assert_eq!(pay_by_name(&first, &path, "lost").await?, Outcome::Settled);
    drop(first);

    let second = restore(&old, backup).await?;
    assert_eq!(pay_by_name(&second, &path, "next").await?, Outcome::Settled);
    Ok(())
}

/// The later backup has the standby's payment, which the first restore lost.
#[tokio::test(flavor = "multi_thread")]
async fn the_copy_of_a_logbook_that_won_after_one_restore_is_refused_after_another() -> Result<()> {
    let old = Cluster::launch(spec()).await?;
    let [active, standby, earlier] = ["a", "b", "earlier"].map(|it| old.dir().join(it));
    assert_eq!(pay_by_name(&old, &active, "kept").await?, Outcome::Settled);
    fs::copy(&active, &standby)?;
    fs::rename(back_up_without_history(&old).await?, &earlier)?;
    assert_eq!(pay_by_name(&old, &standby, "invoice").await?, Outcome::Settled);
    let later = back_up_without_history(&old).await?;

    let first = restore(&old, earlier).await?;
    assert_eq!(pay_by_name(&first, &active, "other").await?, Outcome::Settled);
    drop(first);

    let second = restore(&old, later).await?;
    let again = pay_by_name(&second, &active, "invoice").await;
    let is_refused =
        again.as_ref().is_err_and(|it| matches!(it.downcast_ref(), Some(LogbookError::Behind)));
    assert!(is_refused, "the invoice is paid twice: {again:?}");
    Ok(())
}

/// The old name has no id, and the other file's equal payment has taken its number.
#[tokio::test(flavor = "multi_thread")]
async fn an_old_name_that_a_restore_lost_is_not_told_of_another_names_payment() -> Result<()> {
    let old = Cluster::launch(spec()).await?;
    let [converted, other] = ["a", "b"].map(|it| old.dir().join(it));
    _ = old.client(BANK)?.submit(1, Seq(1), payment(1)).await?;
    let backup = back_up(&old, &[]).await?;
    let stamp = format!("5f0c {0:016x} {0:016x} {0:016x} ", 0);
    let [check, link] = [&stamp, "5f0c+ old"].map(|it| blake3::hash(it.as_bytes()).to_hex());
    let heading = format!("kestrel logbook v4 member 1 client 7 id {stamp}{check:.8}");
    fs::write(&converted, format!("{heading}\n{link:.8}*+ old\n"))?;
    _ = old.client(BANK)?.submit(7, Seq(1), payment(1)).await?;
    assert_eq!(pay_by_name(&old, &converted, "old").await?, Outcome::Settled);

    let new = restore(&old, backup).await?;
    assert_eq!(pay_by_name(&new, &other, "invoice").await?, Outcome::Settled);
    administer(&new, Admin::RetireClients { member: BANK, first: 7, last: 7 }).await?;
    let again = pay_by_name(&new, &converted, "old").await;
    assert!(
        again.as_ref().is_err_and(|it| it.to_string().contains("never sent again")),
        "{again:?}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retirement_does_not_hide_that_a_copy_has_paid_a_refused_name() -> Result<()> {
    let old = Cluster::launch(spec()).await?;
    let [active, other] = ["a", "b"].map(|it| old.dir().join(it));
    _ = old.client(BANK)?.submit(1, Seq(1), payment(1)).await?;
    let backup = back_up(&old, &[]).await?;
    _ = old.client(BANK)?.submit(1, Seq(2), payment(FUNDS as u64 - 1)).await?;
    for name in ["first", "invoice"] {
        assert_ne!(pay_by_name(&old, &active, name).await?, Outcome::Settled);
    }

    let new = restore(&old, backup).await?;
    assert_eq!(pay_by_name(&new, &other, "invoice").await?, Outcome::Settled);
    administer(&new, Admin::RetireClients { member: BANK, first: 7, last: 7 }).await?;
    let again = pay_by_name(&new, &active, "invoice").await;
    assert!(again.as_ref().is_err_and(|it| it.to_string().contains("old copy")), "{again:?}");
    Ok(())
}

/// The idle copy sees its payment only while it is shown no checksums. The later backup has the standby's.
#[tokio::test(flavor = "multi_thread")]
async fn what_a_retired_logbook_was_told_does_not_count_after_another_restore() -> Result<()> {
    let old = Cluster::launch(spec()).await?;
    let [active, standby, idle, earlier] = ["a", "b", "c", "earlier"].map(|it| old.dir().join(it));
    assert_eq!(pay_by_name(&old, &active, "kept").await?, Outcome::Settled);
    fs::copy(&active, &standby)?;
    drop(Logbook::open(&old.client(BANK)?, 7, &active).await?.number("other", payment(1))?);
    fs::copy(&active, &idle)?;
    fs::rename(back_up_without_history(&old).await?, &earlier)?;
    assert_eq!(pay_by_name(&old, &standby, "invoice").await?, Outcome::Settled);
    let later = back_up_without_history(&old).await?;

    let first = restore(&old, earlier).await?;
    assert!(is_recovered(pay_by_name(&first, &active, "other").await));
    assert_eq!(pay_by_name(&first, &active, "other").await?, Outcome::Settled);
    administer(&first, Admin::RetireClients { member: BANK, first: 7, last: 7 }).await?;
    assert_eq!(pay_by_name(&first, &idle, "other").await?, Outcome::Settled);
    drop(first);

    let second = restore(&old, later).await?;
    let again = pay_by_name(&second, &idle, "invoice").await;
    let is_refused =
        again.as_ref().is_err_and(|it| matches!(it.downcast_ref(), Some(LogbookError::Behind)));
    assert!(is_refused, "the invoice is paid twice: {again:?}");
    Ok(())
}

/// The second restore loses the retirement.
#[tokio::test(flavor = "multi_thread")]
async fn without_its_history_a_retired_logbook_opens_with_a_few_reads_and_outlasts_that()
-> Result<()> {
    const GROUPS: u64 = 60;
    let old = Cluster::launch(spec()).await?;
    let path = old.dir().join("logbook");
    let mut logbook = Logbook::open(&old.client(BANK)?, 7, &path).await?;
    for name in 0..GROUPS {
        _ = logbook.number(&name.to_string(), payment(1))?.send().await?;
    }
    drop(logbook);
    let (backup, text) = (back_up_without_history(&old).await?, fs::read_to_string(&path)?);

    let first = restore(&old, backup.clone()).await?;
    administer(&first, Admin::RetireClients { member: BANK, first: 7, last: 7 }).await?;
    let bank = first.client(BANK)?;
    // On a quiet ledger, each linearizable read makes a block.
    let height = async || balance(&bank).await.map(|_| bank.token().0);
    let before = height().await?;
    drop(Logbook::open(&bank, 7, &path).await?);
    let reads = height().await? - before;
    assert!(reads < GROUPS, "{reads} reads");
    assert_eq!(fs::read_to_string(&path)?, text);
    drop(first);

    let second = restore(&old, backup).await?;
    assert_eq!(pay_by_name(&second, &path, "next").await?, Outcome::Settled);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_proves_what_it_kept_and_not_what_it_lost() -> Result<()> {
    let (old, decisions) = used_cluster().await?;
    let backup = back_up(&old, &[]).await?;
    let bank = old.client(BANK)?;
    let lost = bank.submit(1, Seq(PAYMENTS + 1), payment(500)).await?.place;
    let receipt = old.dir().join("receipt.json");
    let words = format!("receipt {}:{}", lost.height, lost.index);
    fs::write(&receipt, command(&old, &old, &words)?.to_string())?;

    let new = restore(&old, backup).await?;
    new.wipe(ReplicaId(2))?;
    new.start(ReplicaId(2))?;
    for id in new.ids() {
        let bank = new.client(BANK)?.pinned(id);
        for kept in &decisions {
            assert_eq!(bank.receipt(kept.place).await?.0.code(), "settled");
        }
    }
    let verify = Command::new(kestrel_binary()?)
        .arg("verify")
        .arg(&receipt)
        .env("KESTREL_PROFILE", new.dir().join("cluster.toml"))
        .output()?;
    let said = String::from_utf8(verify.stdout)?;
    assert!(!verify.status.success() && said.contains("restored"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recent_backup_keeps_balances_and_used_numbers() -> Result<()> {
    let (old, _) = used_cluster().await?;
    let new = restore(&old, back_up(&old, &["--recent"]).await?).await?;
    new.wipe(ReplicaId(2))?;
    new.start(ReplicaId(2))?;
    for id in new.ids() {
        let bank = new.client(BANK)?.pinned(id);
        assert_eq!(bank.submit(1, Seq(1), payment(1)).await, Err(Error::TooOld));
        assert_eq!(balance(&bank).await?, FUNDS - (1..=PAYMENTS as i64).sum::<i64>());
    }
    Ok(())
}

/// Pays under these numbers as [`used_cluster`] does, and takes an increment to `earlier`.
async fn increment(cluster: &Cluster, earlier: &Path, seqs: Range<u64>) -> Result<PathBuf> {
    let (bank, out) = (cluster.client(BANK)?, cluster.dir().join(format!("{seqs:?}")));
    for seq in seqs {
        assert_eq!(bank.submit(1, Seq(seq), payment(seq)).await?.outcome, Outcome::Settled);
    }
    let earlier = earlier.to_string_lossy();
    kestrel(cluster, &["backup", "--deadline-ms=120000", "--after", &earlier, "--out"], &out)
        .await?;
    Ok(out)
}

#[tokio::test(flavor = "multi_thread")]
async fn increments_hold_only_what_is_new_and_are_audited_and_restored_together() -> Result<()> {
    let (old, decisions) = used_cluster().await?;
    let whole = back_up(&old, &[]).await?;
    // The second increment is too short to have a new snapshot, and the third holds no payment.
    let first = increment(&old, &whole, PAYMENTS + 1..131).await?;
    let second = increment(&old, &first, 131..133).await?;
    let third = increment(&old, &second, 133..133).await?;
    let last = increment(&old, &third, 133..201).await?;
    let manifest = |dir| anyhow::Ok(Manifest::read(&RealDisk::new(dir)?)?);
    let Manifest { first: start, snapshots, .. } = manifest(&first)?;
    assert_eq!(start.previous(), manifest(&whole)?.end.header.height.min(snapshots[0]));
    assert!(start > Height(1));

    let [whole, first, second, third] =
        [whole, first, second, third].map(|it| it.display().to_string());
    let audit = kestrel(&old, &["audit", &third, &whole, &second, &first], &last).await?;
    assert_eq!((&audit["first_height"], &audit["executed_after"]), (&1.into(), &0.into()));
    assert_eq!(audit["state"], kestrel(&old, &["audit"], &last).await?["state"]);
    let error = kestrel(&old, &["audit", &whole], &last).await.expect_err("one is left out");
    assert!(error.to_string().contains("no backup holds blocks"), "{error}");

    let backups = [whole, first, second, third].map(PathBuf::from).into_iter().chain([last]);
    let genesis = Genesis::Backup(backups.collect(), old.dir());
    let new = Cluster::launch(Spec { genesis, ..spec() }).await?;
    let bank = new.client(BANK)?;
    assert_eq!(bank.submit(1, Seq(1), payment(1)).await?, decisions[0]);
    let period = Period { limit: Some(1000), ..Period::default() };
    let statement = bank.statement(PAYER, period, Freshness::Linearizable).await?.value;
    let left = FUNDS - (1..=200).sum::<i64>();
    assert_eq!((statement.entries.len(), statement.closing_balance.0), (200, left));
    Ok(())
}

/// A cluster that was restored from a recent backup lacks the older blocks, as after retention.
#[tokio::test(flavor = "multi_thread")]
async fn an_increment_is_refused_if_it_would_leave_a_hole_or_join_another_log() -> Result<()> {
    let (old, _) = used_cluster().await?;
    let of_old = back_up(&old, &["--recent"]).await?;
    let new = restore(&old, of_old.clone()).await?;
    let refusal = async |earlier: &Path, seq| {
        increment(&new, earlier, seq..seq + 1).await.expect_err("it was taken").to_string()
    };
    assert!(refusal(&of_old, 70).await.contains("is of cluster"));

    // The replicas' own keys certify a header that is not in their log.
    let forked = back_up(&new, &[]).await?;
    let key = |id| {
        let seed = fs::read_to_string(new.replica_dir(id).join("signing.key"))?;
        Ok(SigningKey::from_bytes(&hex::FromHex::from_hex(seed.trim())?))
    };
    let (disk, keys) = (RealDisk::new(&forked)?, new.ids().map(key).collect::<Result<Vec<_>>>()?);
    let sound = Manifest::read(&disk)?;
    let cases = [
        (sound.end.header.height, "chain of headers breaks"),
        (Height(1), "retention has dropped"),
    ];
    for (seq, (height, why)) in (71..).zip(cases) {
        let header = Header { height, state: Digest([1; 32]), ..sound.end.header };
        let claim = Claim::of(&header);
        let signers = new.ids().zip(&keys).map(|(id, key)| (id, claim.sign(header.cluster, key)));
        let certificate = Certificate { claim, signatures: signers.collect() };
        let end = Finality { header, descendants: Vec::new(), certificate };
        Manifest { end, ..sound.clone() }.write(&disk)?;
        let said = refusal(&forked, seq).await;
        assert!(said.contains(why), "{said}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_started_in_its_own_directory_exports_its_genesis() -> Result<()> {
    let cluster = Cluster::init(Spec { replicas: 1, ..spec() })?;
    let _replica = tokio::process::Command::new(kestrel_binary()?)
        .args(["start", "--config=replica.toml", "--set=witness_dir=witness"])
        .current_dir(cluster.replica_dir(ReplicaId(0)))
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()?;
    cluster.bootstrap().await?;
    let backup = back_up(&cluster, &[]).await?;
    assert_eq!(kestrel(&cluster, &["audit"], &backup).await?["executed_after"], 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_operator_can_export() -> Result<()> {
    let cluster = Cluster::launch(spec()).await?;
    let bank = cluster.client(BANK)?;
    let height = bank.submit(1, Seq(1), payment(1)).await?.place.height;
    for chunk in [None, Some(0)] {
        assert!(matches!(bank.export_snapshot(Height(0), chunk).await, Err(Error::Forbidden(_))));
    }
    assert!(matches!(bank.export_history(Height(1), height).await, Err(Error::Forbidden(_))));
    Ok(())
}

async fn assert_refused(cluster: &Cluster, backup: &Path, why: &str) -> Result<()> {
    let error = kestrel(cluster, &["audit"], backup).await.expect_err(why).to_string();
    assert!(error.contains(why), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_backup_is_refused() -> Result<()> {
    let (cluster, _) = used_cluster().await?;
    let (backup, target) = (back_up(&cluster, &[]).await?, cluster.dir().join("restored"));
    let names = RealDisk::new(&backup)?.list()?;
    assert_eq!(names.len(), 4, "{names:?}");
    for path in names.iter().map(|name| backup.join(name)) {
        let sound = fs::read(&path)?;
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        for damaged in [&flipped[..], &sound[..sound.len() - 1]] {
            fs::write(&path, damaged)?;
            assert_refused(&cluster, &backup, "damaged").await?;
            let words = ["restore", &backup.to_string_lossy(), "--dir"];
            let error = kestrel(&cluster, &words, &target).await.unwrap_err().to_string();
            assert!(error.contains("damaged"), "{error}");
            assert_eq!(fs::read_dir(&target).into_iter().flatten().count(), 0);
        }
        fs::write(&path, sound)?;
    }
    kestrel(&cluster, &["audit"], &backup).await.map(drop)
}

/// Each forgery has sound checksums, so only the signatures and the replay can show it up.
#[tokio::test(flavor = "multi_thread")]
async fn a_forged_backup_is_refused() -> Result<()> {
    type Forgery = fn(&mut Executed, &mut Option<Certificate>);
    let forgeries: [(Forgery, &str); 5] = [
        (|it, _| it.effects[0] = Effect::Duplicate, "not what its header commits to"),
        (|it, _| it.block.bytes = Default::default(), "not what its header commits to"),
        (|it, _| it.openings[0].balance.0 += 1, "not what its header commits to"),
        (|it, _| it.header.state = Digest([1; 32]), "the chain of headers breaks"),
        (
            |it, certificate| {
                let signatures = (0..3).map(|id| (ReplicaId(id), Signature::from_bytes(&[1; 64])));
                let (claim, signatures) = (Claim::of(&it.header), signatures.collect());
                *certificate = Some(Certificate { claim, signatures });
            },
            "is not valid for this cluster",
        ),
    ];
    let (cluster, decisions) = used_cluster().await?;
    let backup = back_up(&cluster, &[]).await?;
    let disk = RealDisk::new(&backup)?;
    let mut manifest = Manifest::read(&disk)?;
    let sound: Vec<_> = manifest.blocks(&disk)?.collect::<Result<_, _>>()?;
    for (forge, why) in forgeries {
        let mut blocks = sound.clone();
        let victim = &mut blocks[decisions[3].place.height.0 as usize - 1];
        let mut block = victim.decode().expect("it is sound");
        forge(Arc::make_mut(&mut block.executed), &mut block.certificate);
        *victim = StoredBlock::new(&block);
        BlockWriter::create(&disk)?.append(&blocks)?;
        assert_refused(&cluster, &backup, why).await?;
    }
    BlockWriter::create(&disk)?.append(&sound)?;
    kestrel(&cluster, &["audit"], &backup).await?;
    manifest.end.certificate.signatures.truncate(1);
    manifest.write(&disk)?;
    assert_refused(&cluster, &backup, "fewer than a majority").await
}

/// Whether this replica holds each of these blocks with a certificate of its own. One that lagged may not.
async fn are_certified(cluster: &Cluster, id: ReplicaId, from: Height, to: Height) -> Result<bool> {
    let page = cluster.client(MemberId::OPERATOR)?.pinned(id).export_history(from, to).await?;
    let blocks = page.iter().map(|bytes| codec::decode::<StoredBlock>(bytes));
    Ok(blocks.collect::<Result<Vec<_>, _>>()?.iter().all(|it| it.certificate.is_some()))
}

/// A used cluster, and a payment's block below its first snapshot. Every replica can prove each of the
/// two blocks before that without it.
async fn with_a_block_that_proves_no_other() -> Result<(Cluster, Vec<Decision>, Height)> {
    for _ in 0..20 {
        let (cluster, decisions) = used_cluster().await?;
        let heights = Vec::from_iter(decisions[9..].iter().map(|it| it.place.height));
        for height in heights.into_iter().filter(|it| it.0 < 25) {
            let (from, to) = (height.previous().previous(), height.previous());
            let each = try_join_all(cluster.ids().map(|id| are_certified(&cluster, id, from, to)));
            if !each.await?.contains(&false) {
                return Ok((cluster, decisions, height));
            }
        }
    }
    bail!("a replica has lagged every time")
}

fn damage_everywhere(cluster: &Cluster, height: Height) {
    for id in cluster.ids() {
        let file =
            RealDisk::new(cluster.data_dir(id)).unwrap().open("history-0000000000.blocks").unwrap();
        // The file's head is followed by one frame for each block.
        let length = |at| u32::from_le_bytes(file.read_vec(at, 4).unwrap().try_into().unwrap());
        let frame = (0..height.0).fold(0, |at, _| at + 8 + u64::from(length(at)));
        file.write_at(frame + 20, b"damage").unwrap();
    }
}

/// The first hole makes the backup go on at the replica with the lowest id. Only the last has the certificate.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_with_holes_keeps_each_block_that_any_replica_can_prove() {
    let (cluster, decisions, lost) = with_a_block_that_proves_no_other().await.unwrap();
    for id in [0, 1].map(ReplicaId) {
        cluster.wipe(id).unwrap();
        cluster.start(id).unwrap();
        cluster.whole().await.unwrap();
    }
    damage_everywhere(&cluster, decisions[1].place.height);
    damage_everywhere(&cluster, lost);
    let words = ["backup", "--deadline-ms", "5000", "--accept-missing", "--out"];
    let taken = kestrel(&cluster, &words, &cluster.dir().join("partial")).await.unwrap();
    let last_hole = taken["missing"].as_array().unwrap().last().unwrap();
    assert_eq!(
        *last_hole,
        json!([lost, lost]),
        "T10: it gives up a block that a replica can prove"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn the_blocks_below_one_that_is_lost_everywhere_can_be_backed_up() {
    let (cluster, decisions, lost) = with_a_block_that_proves_no_other().await.unwrap();
    let earlier = back_up(&cluster, &[]).await.unwrap();
    _ = cluster.client(BANK).unwrap().submit(1, Seq(PAYMENTS + 1), payment(1)).await.unwrap();
    damage_everywhere(&cluster, lost);
    let words = ["backup", "--deadline-ms", "5000", "--out"];
    let error = kestrel(&cluster, &words, &cluster.dir().join("whole")).await.unwrap_err();
    assert!(error.to_string().contains(&format!("block {lost}")), "{error}");

    let words = ["backup", "--deadline-ms", "5000", "--accept-missing", "--out"];
    let (backup, missing) = (cluster.dir().join("partial"), json!([[lost, lost]]));
    let taken = kestrel(&cluster, &words, &backup).await.unwrap();
    assert_eq!(taken["first_height"], 1, "L13: no backup can hold the blocks below a hole");
    assert!(taken["whole"] == false && taken["missing"] == missing, "{taken}");
    let audit = kestrel(&cluster, &["audit"], &backup).await.unwrap();
    assert!(audit["missing"] == missing && audit["executed_after"].as_u64() >= Some(lost.0));
    let both = kestrel(&cluster, &["audit", earlier.to_str().unwrap()], &backup).await.unwrap();
    assert!(both["missing"] == json!([]) && both["executed_after"] == 0, "{both}");

    let new = restore(&cluster, backup.clone()).await.unwrap();
    let bank = new.client(BANK).unwrap();
    for (seq, first) in (1..).zip(&decisions).filter(|it| it.1.place.height != lost) {
        assert_eq!(&bank.submit(1, Seq(seq), payment(seq)).await.unwrap(), first);
    }

    // Without a certificate, the last block below the hole could be anything.
    let disk = RealDisk::new(&backup).unwrap();
    let blocks = Manifest::read(&disk).unwrap().blocks(&disk).unwrap();
    let mut blocks = Vec::from_iter(blocks.map(Result::unwrap));
    blocks[lost.0 as usize - 2].certificate = None;
    let mut writer = BlockWriter::create(&disk).unwrap();
    writer.append(&blocks).unwrap();
    let error = kestrel(&cluster, &["audit"], &backup).await.unwrap_err();
    assert!(error.to_string().contains("nothing proves block"), "{error}");
    writer.finish(&disk, &[Hole { unproven_from: lost.previous(), missing: lost..=lost }]).unwrap();
    let audit = kestrel(&cluster, &["audit"], &backup).await.unwrap();
    assert_eq!(audit["missing"], json!([[lost.previous(), lost]]));
}

/// It cannot know that the earlier blocks are gone, since a replica that is down may keep them.
#[tokio::test(flavor = "multi_thread")]
async fn the_feed_command_speaks_only_for_the_replicas_in_touch() -> Result<()> {
    let (old, _) = used_cluster().await?;
    let new = restore(&old, back_up(&old, &["--recent"]).await?).await?;
    let page = command(&new, &old, "feed")?;
    let first = page["first_height"].as_str().expect("it says where the history begins");
    let output = Command::new(kestrel_binary()?)
        .args(["feed", "--deadline-ms=120000"])
        .env("KESTREL_PROFILE", new.dir().join("cluster.toml"))
        .env("KESTREL_KEY_FILE", old.dir().join("keys/member-1.key"))
        .output()?;
    let said = String::from_utf8(output.stdout)?;
    let notice = format!("no replica in touch keeps the history before height {first}");
    assert_eq!(said.lines().next().map(str::trim), Some(&notice[..]), "U7");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_feed_command_starts_where_the_history_does() {
    let (old, _) = used_cluster().await.unwrap();
    let new = restore(&old, back_up(&old, &["--recent"]).await.unwrap()).await.unwrap();
    let page = command(&new, &old, "feed").unwrap();
    let is_too_old = page["error"].as_str().is_some_and(|it| it.contains("too old"));
    assert!(!is_too_old, "N3: the feed fails");

    // The first page says where it begins, and omits nothing from there on.
    let first = page["first_height"].as_str().expect("it says where the history begins");
    let first: u64 = first.parse().unwrap();
    let bank = new.client(BANK).unwrap();
    let before = bank.feed(Place { height: Height(first - 1), index: 0 }).next().await;
    assert!(matches!(before, Err(Error::TooOld)), "{before:?}");
    // Nothing shows whether another timeline had the block before the first. Its reader is told the way on.
    let own = bank.feed_from_now().await.unwrap().cursor().index >> 20;
    let foreign = Cursor { height: Height(first), index: (own % 4095 + 1) << 20 };
    let unknown = bank.feed(foreign).next().await;
    assert!(matches!(unknown, Err(Error::Invalid(_))), "{unknown:?}");
    assert_eq!(
        command(&new, &old, "transfer --from 10 --to 20 --amount 1").unwrap()["error"],
        Value::Null
    );
    let [all, from_first] = ["feed".into(), format!("feed --cursor {first}:0")]
        .map(|words| command(&new, &old, &words).unwrap()["entries"].take());
    assert!(all == from_first && all[0].is_object(), "{all}\n{from_first}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_is_forged_under_the_same_sums_is_neither_sound_nor_restored() -> Result<()> {
    let accounts = Vec::from_iter((PAYER.0..400).map(|id| (id, BANK.0, FUNDS)));
    let cluster = Cluster::launch(
        Spec::with_accounts(1, &accounts).set("storage.snapshot_interval_blocks=25"),
    )
    .await?;
    // This leaves a seal that proves the genesis, and no later snapshot.
    back_up(&cluster, &["--recent"]).await?;
    let bank = cluster.client(BANK)?;
    for seq in 1..=PAYMENTS {
        assert_eq!(bank.submit(1, Seq(seq), payment(seq)).await?.outcome, Outcome::Settled);
    }
    let backup = back_up(&cluster, &[]).await?;
    let (disk, restored) = (RealDisk::new(&backup)?, cluster.dir().join("restored"));
    let restore = ["restore", "--replicas", "1", "--dir", restored.to_str().unwrap()];
    let manifest = Manifest::read(&disk)?;
    let [genesis, newest] = manifest.snapshots[..] else { bail!("it lacks a snapshot") };
    let forge = |height| {
        let name = snapshot::name(height);
        let sound = disk.read(&name)?.unwrap();
        let (mut ledger, finality) = kestrel_node::load_snapshot(&disk, &name, Default::default())?;
        kestrel_node::save_snapshot(&disk, &name, &kestrel_model::forge(&mut ledger), finality)?;
        anyhow::Ok(sound)
    };
    let assert_refused = async |words: &[&str]| {
        let error = kestrel(&cluster, words, &backup).await.unwrap_err().to_string();
        assert!(error.contains("the backup is not sound"), "{words:?}: {error}");
    };

    let sound = forge(genesis)?;
    assert_refused(&["audit"]).await;
    disk.replace(&snapshot::name(genesis), &sound)?;
    kestrel(&cluster, &["audit"], &backup).await?;

    // A forger would also cut off the blocks that hold the seal. That alone makes a backup useless.
    let (_, end) = kestrel_node::load_snapshot(&disk, &snapshot::name(newest), Default::default())?;
    let cut = Manifest { end: end.unwrap(), ..manifest.clone() };
    cut.write(&disk)?;
    // The cluster holds more than that, which must not be the reason for the refusal.
    let give_up = format!("--give-up-after={}", cut.end.header.height);
    let restore_cut = [&restore[..], &[&give_up]].concat();
    for words in [&restore_cut[..], &["audit", "--from-snapshot"], &["audit"]] {
        let error = kestrel(&cluster, words, &backup).await.unwrap_err().to_string();
        assert!(error.contains("it ends before any seal"), "{words:?}: {error}");
    }

    forge(newest)?;
    for (manifest, restore) in [(manifest.clone(), &restore[..]), (cut, &restore_cut)] {
        manifest.write(&disk)?;
        for words in [&["audit"][..], &["audit", "--from-snapshot"], restore] {
            assert_refused(words).await;
        }
        assert!(!restored.join("cluster.toml").exists());
    }
    Ok(())
}

/// Whether a logbook has reported a name that a restore may have lost.
fn is_recovered<T>(end: Result<T>) -> bool {
    end.is_err_and(|it| it.downcast_ref() == Some(&kestrel_client::Error::Recovered))
}
