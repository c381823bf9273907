//! Mistakes around `kestrel restore` that involve the old cluster's disks, or a second first start.

use kestrel_lab::cluster::Genesis;
use kestrel_types::{Admin, Seq};
use tokio::time::timeout;

use super::{lost_majority_mishaps::pay_singly, *};

/// Many times what a start and an election take on loopback.
const SETTLING: Duration = Duration::from_secs(5);

pub(super) fn back_up(cluster: &Cluster) -> Result<Spec> {
    kestrel_json(&cluster.dir(), "backup --out backup --profile cluster.toml")?;
    let genesis = Genesis::Backup(vec![cluster.dir().join("backup")], cluster.dir());
    Ok(Spec { genesis, ..spec(3) })
}

/// The old cluster goes on after its backup with a payment of client 77 and 30 of 1,000 cents, which the
/// restore gives up. The new one settles one of client 78 and this many of 7 cents. Returns both, stopped.
async fn old_and_new(payments: i64) -> Result<(Cluster, Cluster)> {
    let old = launch(3).await?;
    pay_singly(&old, 10, 1).await?;
    let restored = back_up(&old)?;
    _ = client(&old)?.submit(77, Seq(1), one_cent()).await?;
    pay_singly(&old, 30, 1000).await?;
    stop(&old).await?;
    let new = Cluster::launch(restored).await?;
    _ = client(&new)?.submit(78, Seq(1), one_cent()).await?;
    pay_singly(&new, payments, 7).await?;
    stop(&new).await?;
    Ok((old, new))
}

async fn stop(cluster: &Cluster) -> Result<()> {
    for id in cluster.ids() {
        received(cluster, id).await?;
    }
    for id in cluster.ids() {
        cluster.terminate(id).await?;
    }
    Ok(())
}

/// As an operator might who wants the old statements back. It overwrites no file.
fn add_old_history(old: &Cluster, new: &Cluster, id: ReplicaId) -> Result<()> {
    let script = format!(
        "for file in {}/history-*.blocks; do test ! -e $(basename $file); cp $file .; done",
        old.data_dir(id).display()
    );
    sh(&new.data_dir(id), &script)
}

/// The old cluster's blocks above the backup are as foreign as those of a timeline that was given up.
#[tokio::test(flavor = "multi_thread")]
async fn the_old_clusters_history_does_not_replace_that_of_the_restored_one() -> Result<()> {
    let (old, new) = old_and_new(100).await?;
    for id in new.ids() {
        add_old_history(&old, &new, id)?;
        assert_refuses_history(&new, id, "cluster").await?;
    }
    Ok(())
}

/// The old cluster had gone further than the new one has, so the start notices. The guide says that it
/// "uses none of them".
#[tokio::test(flavor = "multi_thread")]
async fn a_start_that_refuses_the_old_clusters_history_keeps_its_own() -> Result<()> {
    let (old, new) = old_and_new(5).await?;
    let id = ReplicaId(0);
    let contents = || anyhow::Ok(fingerprints(&new.data_dir(id), &["history-0"])?.into_values());
    let own = Vec::from_iter(contents()?);
    add_old_history(&old, &new, id)?;
    let last_words = refuses(&new, id, &[78]).await?;
    let left = Vec::from_iter(contents()?);
    ensure!(own.iter().all(|it| left.contains(it)), "its own blocks are gone: {last_words}");
    Ok(())
}

/// The operator is not content with the first start, and begins again with empty data directories.
#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_is_not_bootstrapped_without_its_history() -> Result<()> {
    let old = launch(3).await?;
    let first = client(&old)?.submit(77, Seq(1), one_cent()).await?;
    let new = Cluster::init(back_up(&old)?)?;
    new.start_all()?;
    for id in new.ids() {
        new.status_until(id, |_| true).await?;
        new.kill(id);
        fs::rename(new.data_dir(id), new.replica_dir(id).join("data.first"))?;
    }
    new.start_all()?;
    if !kestrel(&new.dir(), "bootstrap --dir . --timeout 30")?.status.success() {
        return Ok(());
    }
    let bank = client(&new)?;
    let answer = timeout(2 * SETTLING, bank.submit(77, Seq(1), one_cent())).await;
    let status = text(&kestrel(&new.dir(), "status --dir .")?);
    ensure!(answer.as_ref().is_ok_and(|it| *it == Ok(first)), "{answer:?}\n{status}");
    Ok(())
}

/// The ledger allows this, since the operator keeps ten numbers, and `backup` calls the copy verified.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_restored_although_the_operator_has_retired_most_of_its_clients() -> Result<()>
{
    let old = launch(3).await?;
    let retire = Admin::RetireClients { member: MemberId::OPERATOR, first: 10, last: u64::MAX };
    let operator = old.client(MemberId::OPERATOR)?;
    let decision = operator.submit(1, Seq(1), Operation::Admin(retire.into())).await?;
    assert_eq!(decision.outcome, Outcome::Settled);
    Cluster::init(back_up(&old)?).map(drop)
}

/// The new cluster's blocks have taken the heights of those that the restore gave up.
#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_from_above_the_backup_is_refused() {
    let old = launch(3).await.unwrap();
    pay_singly(&old, 1, 1).await.unwrap();
    let restored = back_up(&old).unwrap();
    pay_singly(&old, 20, 1).await.unwrap();
    let void = client(&old).unwrap().feed_from_now().await.unwrap().cursor();
    let new = Cluster::launch(restored).await.unwrap();
    pay_singly(&new, void.height.0 as i64, 7).await.unwrap();
    let page = client(&new).unwrap().feed(void).next().await;
    assert!(page.is_err(), "X4: the feed goes on, and skips the new payments below the cursor");
}
