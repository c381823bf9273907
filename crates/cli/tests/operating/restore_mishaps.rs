//! `docs/backup.md`, followed to the letter where that goes wrong.

use std::process::Stdio;

use kestrel_lab::cluster::Genesis;
use kestrel_types::Seq;

use super::{
    lost_majority::{recover_as_advised, restart},
    lost_majority_mishaps::pay_singly,
    *,
};

fn small() -> Spec {
    spec(3).set("storage.snapshot_interval_blocks=20")
}

fn run(cluster: &Cluster, command: &str) -> Result<Value> {
    kestrel_json(&cluster.dir(), &format!("{command} --profile cluster.toml"))
}

async fn restore(old: &Cluster, backups: &[&str]) -> Result<Cluster> {
    old.ids().for_each(|id| old.kill(id));
    let backups = backups.iter().map(|name| old.dir().join(name)).collect();
    Cluster::launch(Spec { genesis: Genesis::Backup(backups, old.dir()), ..small() }).await
}

/// The step of the runbook that says what to do again.
fn what_to_do_again() -> Result<String> {
    let guide = document("docs/backup.md")?;
    let from = guide.split_once("\n4. ").expect("it has a fourth step").1;
    Ok(from.split_once("\n5. ").expect("it has a fifth step").0.into())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_was_suspended_after_the_backup_cannot_pay_after_the_restore() -> Result<()> {
    let old = Cluster::launch(small()).await?;
    run(&old, "backup --out backup")?;
    run(&old, "member suspend 1")?;
    let pay = "transfer --from 10 --to 20 --amount 1000000 --deadline-ms 2000";
    assert!(run(&old, pay).is_err());

    let new = restore(&old, &["backup"]).await?;
    if what_to_do_again()?.contains("suspen") {
        run(&new, "member suspend 1")?;
    }
    // An equal command would not be sent, since the first has no outcome.
    let paid = run(&new, &format!("{pay} --reference again"));
    ensure!(paid.is_err(), "the suspended member paid: {}", paid?);
    Ok(())
}

/// The operator no longer has the only key that the backup knows, and somebody else may.
#[tokio::test(flavor = "multi_thread")]
async fn an_operator_whose_key_was_replaced_after_the_backup_is_not_locked_out() -> Result<()> {
    let old = Cluster::launch(small()).await?;
    run(&old, "backup --out backup")?;
    run(&old, "member keys add 0 --out new.key")?;
    run(&old, "member keys revoke 0 1 --key new.key")?;
    sh(&old.dir(), "mv keys/operator.key revoked.key; mv new.key keys/operator.key")?;

    let new = restore(&old, &["backup"]).await?;
    let add_key = |key: &Path| {
        run(&new, &format!("member keys add 0 --out next.key --key {}", key.display()))
    };
    let refusal = add_key(&old.dir().join("revoked.key")).expect_err("a revoked key works again");
    assert!(refusal.to_string().contains("unknown or has been revoked"), "{refusal}");
    sh(&new.dir(), "rm -f next.key")?;
    add_key(&new.dir().join("keys/operator.key")).map(drop)
}

/// Its history then holds terms of a timeline that the new cluster knows nothing of.
#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_was_recovered_can_be_restored_and_recovered_again() -> Result<()> {
    let recover = async |cluster: &Cluster| {
        let (lost, survivor) = ([0, 1].map(ReplicaId), ReplicaId(2));
        pay_singly(cluster, 30, 1).await?;
        cluster.whole().await?;
        received(cluster, survivor).await?;
        cluster.ids().for_each(|id| cluster.kill(id));
        lost.into_iter().try_for_each(|id| cluster.wipe(id))?;
        restart(cluster).await?;
        recover_as_advised(cluster).await?;
        pay_singly(cluster, 30, 1).await
    };
    let old = Cluster::launch(small()).await?;
    recover(&old).await?;
    run(&old, "backup --out backup")?;
    let new = restore(&old, &["backup"]).await?;
    recover(&new).await?;
    restart_in_turn(&new, new.ids()).await?;
    assert_nothing_lost(&new, 120).await
}

/// The backups are named by a pattern, and the whole one is not the oldest.
#[tokio::test(flavor = "multi_thread")]
async fn naming_an_older_backup_too_does_not_drop_the_history_of_a_whole_one() -> Result<()> {
    let old = Cluster::launch(small()).await?;
    let first = client(&old)?.submit(77, Seq(1), one_cent()).await?;
    pay_singly(&old, 70, 1).await?;
    // Snapshots are saved in the background. Until one is, a recent backup begins at the genesis.
    let all_saved = || old.ids().all(|id| old.log(id).contains("saved a snapshot"));
    eventually(|| async { all_saved().then_some(()) }).await.expect("each saves a snapshot");
    assert!(run(&old, "backup --recent --out recent")?["first_height"].as_u64() > Some(1));
    pay_singly(&old, 5, 1).await?;
    assert_eq!(run(&old, "backup --out whole")?["first_height"], 1);

    let new = restore(&old, &["recent", "whole"]).await?;
    assert_eq!(client(&new)?.submit(77, Seq(1), one_cent()).await, Ok(first));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_is_interrupted_while_it_is_verified_has_no_manifest() -> Result<()> {
    let cluster = launch(3).await?;
    lost_majority_mishaps::outgrow_the_log(&cluster).await?;
    let mut backup = Command::new(env!("CARGO_BIN_EXE_kestrel"))
        .current_dir(cluster.dir())
        .args(["backup", "--out=backup", "--profile=cluster.toml"])
        .stdout(Stdio::piped())
        .spawn()?;
    while !cluster.dir().join("backup/manifest").exists() && backup.try_wait()?.is_none() {
        sleep(Duration::from_millis(1)).await;
    }
    // Many times what it takes to print the result, and a fraction of what it takes to verify.
    sleep(Duration::from_millis(50)).await;
    backup.kill()?;
    let said = text(&backup.wait_with_output()?);
    let next = run(&cluster, "backup --after backup --out next");
    ensure!(
        said.contains("verified") || next.is_err(),
        "an increment follows an unverified backup"
    );
    Ok(())
}

/// A copy to the machines ends early, and is done again once that has been noticed.
#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_does_not_serve_without_the_history_that_it_was_given() -> Result<()> {
    let old = Cluster::launch(small()).await?;
    let first = client(&old)?.submit(77, Seq(1), one_cent()).await?;
    pay_singly(&old, 30, 1).await?;
    run(&old, "backup --out backup")?;
    let genesis = Genesis::Backup(vec![old.dir().join("backup")], old.dir());
    let new = Cluster::init(Spec { genesis, ..small() })?;
    let for_each = |script| new.ids().try_for_each(|id| sh(&new.replica_dir(id), script));
    for_each("mkdir late; mv restored-history-* late")?;
    new.start_all()?;
    sleep(Duration::from_secs(2)).await;
    new.ids().for_each(|id| new.kill(id));
    for_each("cp -a late/. .")?;
    new.start_all()?;
    new.bootstrap().await?;
    new.open().await?;

    let bank = client(&new)?;
    let retry = bank.submit(77, Seq(1), one_cent());
    let answer = tokio::time::timeout(Duration::from_secs(10), retry).await;
    let status = text(&kestrel(&new.dir(), "status --dir .")?);
    ensure!(answer.as_ref().is_ok_and(|it| *it == Ok(first)), "{answer:?}\n{status}");
    Ok(())
}
