//! A lost majority, where the disks are damaged rather than empty, or where a second thing goes wrong.

use anyhow::Context;
use futures_util::future::try_join_all;
use kestrel_types::Height;
use tokio::time::timeout;

use super::{
    lost_majority::{lose_disks, put_back, recover, recover_as_advised, restart},
    *,
};

const FIRST: ReplicaId = ReplicaId(0);
const SECOND: ReplicaId = ReplicaId(1);
const SURVIVOR: ReplicaId = ReplicaId(2);
/// Many times what a recovery round and an election take on loopback.
const SETTLING: Duration = Duration::from_secs(15);

/// Pays in as many blocks, and returns the sum.
pub(super) async fn pay_singly(cluster: &Cluster, count: i64, cents: i64) -> Result<i64> {
    let mut sender = client(cluster)?.sender().await?;
    for _ in 0..count {
        let payment = Operation::Transfer(Transfer::new(PAYER, PAYEE, Amount(cents as _)));
        assert_eq!(sender.number(payment).send().await?.outcome, Outcome::Settled);
    }
    Ok(count * cents)
}

/// Fills more than two segments of the log, so that its beginning is compacted away.
pub(super) async fn outgrow_the_log(cluster: &Cluster) -> Result<i64> {
    let (mut sender, mut paid) = (client(cluster)?.sender().await?, 0);
    let reference = Some("x".repeat(kestrel_types::TEXT_BYTES_MAX).into());
    let payment = Transfer { reference, ..Transfer::new(PAYER, PAYEE, Amount(1)) };
    let is_whole = |id| cluster.data_dir(id).join("log-00000000000000000000").exists();
    while cluster.ids().any(is_whole) {
        let send = |_| sender.number(Operation::Transfer(payment.clone())).send();
        paid += try_join_all((0..2000).map(send)).await?.len() as i64;
    }
    Ok(paid)
}

/// What the payee has received by this replica's account, if it serves.
pub(super) async fn received_if_served(cluster: &Cluster, id: ReplicaId) -> Option<i64> {
    timeout(SETTLING, received(cluster, id)).await.ok()?.ok()
}

/// The survivor misses the last payments. One of the others then loses its disk, and the other a
/// sector in the middle of its log. Returns the cluster, and all that was acknowledged.
async fn with_a_damaged_log_whose_history_is_the_longest() -> Result<(Cluster, i64)> {
    with_damage("printf damage | dd of=$(ls log-* | head -1) bs=1 seek=2000 conv=notrunc").await
}

async fn with_damage(script: &str) -> Result<(Cluster, i64)> {
    let cluster = launch(3).await?;
    let mut paid = pay_singly(&cluster, 20, 1).await?;
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);
    cluster.terminate(SURVIVOR).await?;
    paid += pay_singly(&cluster, 50, 1000).await?;
    assert_eq!(received(&cluster, SECOND).await?, paid);
    // A start syncs the history.
    restart_in_turn(&cluster, [SECOND]).await?;
    cluster.kill(SECOND);
    sh(&cluster.data_dir(SECOND), script)?;
    cluster.wipe(FIRST)?;
    restart(&cluster).await?;
    status_says(&cluster, "It refuses to serve").await;
    Ok((cluster, paid))
}

#[tokio::test]
async fn certified_blocks_in_a_damaged_disks_history_are_kept() -> Result<()> {
    let (cluster, paid) = with_a_damaged_log_whose_history_is_the_longest().await?;
    let proposal = recover(&cluster, "")?.1;
    recover_as_advised(&cluster).await?;
    let kept = received(&cluster, SURVIVOR).await?;
    ensure!(kept == paid, "{kept} of {paid} are kept, after:\n{proposal}");
    Ok(())
}

#[tokio::test]
async fn no_replica_shows_blocks_of_the_timeline_that_was_given_up() -> Result<()> {
    give_up_blocks("rm log-*", async |cluster| lose_disks(cluster, &[SECOND]).await).await
}

#[tokio::test]
async fn a_log_that_is_cut_short_counts_as_a_lost_disk() -> Result<()> {
    let lose = async |cluster: &Cluster| lose_disks(cluster, &[SECOND]).await;
    give_up_blocks("truncate -s 2000 log-*", lose).await
}

#[tokio::test]
async fn unreachable_blocks_are_given_up_without_their_disk() -> Result<()> {
    give_up_blocks("rm log-*", async |cluster| {
        cluster.kill(SECOND);
        let mut salvage = cluster.command("salvage", SECOND)?;
        for _ in 0..2 {
            let said = salvage.output()?;
            ensure!(said.status.success(), "{}", text(&said));
            salvage.arg("--give-up-unreachable");
        }
        ensure!(!fingerprints(&cluster.data_dir(SECOND), &["cut-history-"])?.is_empty());
        restart(cluster).await
    })
    .await
}

/// The log loses blocks, and the history has a hole among the blocks that the survivor missed.
async fn give_up_blocks(
    harm_log: &str,
    give_up: impl AsyncFnOnce(&Cluster) -> Result<()>,
) -> Result<()> {
    let damage = "file=$(ls -S history-*.blocks | head -1); \
                  printf damage | dd of=$file bs=1 seek=$(($(wc -c <$file) * 2 / 3)) conv=notrunc";
    let (cluster, _) = with_damage(&format!("{harm_log}; {damage}")).await?;
    let end = cluster.status_until(SURVIVOR, |_| true).await?.replica.ordered;
    let (is_done, said) = recover(&cluster, &format!(" --continue-from {end}"))?;
    ensure!(!is_done && said.contains("To give those blocks up instead"), "{said}");
    give_up(&cluster).await?;
    recover_as_advised(&cluster).await?;
    pay_singly(&cluster, 100, 7).await?;
    cluster.whole().await?;
    let [one, other] = [SECOND, SURVIVOR].map(|id| client(&cluster).map(|it| it.pinned(id)));
    let (one, other) = (one?, other?);
    let statement = async |replica: &Client| {
        let period = Period { limit: Some(1000), ..Period::default() };
        let page = replica.statement(PAYEE, period, Freshness::Linearizable).await?.value;
        anyhow::Ok(page.entries.iter().map(|entry| entry.change.0).sum::<i64>())
    };
    let sums = (statement(&one).await?, statement(&other).await?);
    ensure!(sums.0 == sums.1, "two statements of one account add up to {sums:?}");
    for height in (1..=other.header(None).await?.0.height.0).map(Height) {
        let headers = (one.header(Some(height)).await?.0, other.header(Some(height)).await?.0);
        ensure!(headers.0 == headers.1, "two final headers at height {height}: {headers:?}");
    }
    Ok(())
}

/// The new machines cannot reach the survivor yet, so the command times out with every replica told.
async fn recover_while_the_survivor_is_cut_off(cluster: &Cluster) -> Result<()> {
    cluster.network().partition(&[SURVIVOR]);
    lose_disks(cluster, &[FIRST, SECOND]).await?;
    let said = recover(cluster, "")?.1;
    let advised = said.trim_end().rsplit_once("--dir .").context("it advises")?.1;
    let (is_done, said) = recover(cluster, &format!("{advised} --timeout 2"))?;
    ensure!(!is_done && said.contains("3 of 3 replicas have been told"), "{said}");
    Ok(())
}

#[tokio::test]
async fn an_unfinished_recovery_does_not_start_again_from_the_genesis() -> Result<()> {
    let cluster = launch(3).await?;
    let paid = pay_a_while(&cluster).await?;
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);
    recover_while_the_survivor_is_cut_off(&cluster).await?;

    // Its machine is rebooted to repair the network, and comes up without its disk mounted.
    cluster.reboot(SURVIVOR)?;
    cluster.network().heal();
    lose_disks(&cluster, &[SURVIVOR]).await?;
    let served = received_if_served(&cluster, FIRST).await;
    ensure!(served.is_none(), "three empty disks serve {served:?} of {paid}");
    Ok(())
}

#[tokio::test]
async fn an_unfinished_recovery_lets_nobody_vouch_for_an_empty_disk() -> Result<()> {
    let cluster = launch(3).await?;
    let paid = pay_a_while(&cluster).await?;
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);
    recover_while_the_survivor_is_cut_off(&cluster).await?;

    sleep(Duration::from_secs(1)).await;
    let advice = text(&kestrel(&cluster.dir(), "status --dir .")?);
    let again = recover(&cluster, "")?.1;
    for id in [FIRST, SECOND] {
        cluster.command("vouch", id)?.output()?;
    }
    let served = received_if_served(&cluster, FIRST).await;
    ensure!(
        served.is_none(),
        "two empty disks serve {served:?} of {paid}, after:\n{advice}\n{again}"
    );
    Ok(())
}

#[tokio::test]
async fn an_interrupted_second_recovery_does_not_merge_two_histories() -> Result<()> {
    let (cluster, lost) = (launch(3).await?, [FIRST, SECOND]);
    let paid = pay_singly(&cluster, 20, 1).await?;
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);
    cluster.kill(SURVIVOR);
    pay_singly(&cluster, 20, 1000).await?;
    lost.into_iter().for_each(|id| cluster.kill(id));
    lose_disks(&cluster, &lost).await?;
    recover_as_advised(&cluster).await?;
    let paid = paid + pay_singly(&cluster, 50, 7).await?;
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);

    // The majority is lost again. The disks that then turn up are those that were lost first.
    lost.iter().try_for_each(|id| sh(&cluster.replica_dir(*id), "mv data.lost first"))?;
    recover_while_the_survivor_is_cut_off(&cluster).await?;
    let swap = "rm -r data.lost; mv first data.lost";
    lost.iter().try_for_each(|id| sh(&cluster.replica_dir(*id), swap))?;
    put_back(&cluster, &lost).await?;
    cluster.network().heal();
    let said = recover(&cluster, " --timeout 10")?.1;
    sleep(Duration::from_secs(3)).await;
    let status = text(&kestrel(&cluster.dir(), "status --dir .")?);
    let ends = Vec::from_iter(cluster.ids().map(|id| cluster.crashed(id)));
    ensure!(said.contains("cannot be merged"), "{said}\n{status}\nexits: {ends:?}");
    Ok(())
}

/// Two disks were copied, and their replicas started before the snapshots had been. The third replica
/// missed the last payments. Returns the cluster and all that was acknowledged.
async fn with_two_unfinished_copies(missed: i64) -> Result<(Cluster, i64)> {
    let cluster = Cluster::launch(spec(3).set("storage.snapshot_interval_blocks=100")).await?;
    let mut paid = outgrow_the_log(&cluster).await?;
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);
    cluster.terminate(SURVIVOR).await?;
    paid += pay_singly(&cluster, missed, 1000).await?;
    for id in [FIRST, SECOND] {
        cluster.terminate(id).await?;
        sh(&cluster.replica_dir(id), "mkdir late; mv data/snapshot-* late")?;
    }
    restart(&cluster).await?;
    status_says(&cluster, "It refuses to serve").await;
    // Time enough to copy the third replica's blocks, if they were going to.
    sleep(Duration::from_secs(5)).await;
    Ok((cluster, paid))
}

fn finish_the_copy(cluster: &Cluster, id: ReplicaId) -> Result<()> {
    cluster.kill(id);
    sh(&cluster.replica_dir(id), "mv late/* data")
}

#[tokio::test]
async fn a_log_is_not_given_up_for_a_peer_that_holds_less() -> Result<()> {
    let (cluster, paid) = with_two_unfinished_copies(10).await?;
    [FIRST, SECOND].into_iter().try_for_each(|id| finish_the_copy(&cluster, id))?;
    restart(&cluster).await?;
    let mut proposal = String::new();
    if received_if_served(&cluster, FIRST).await.is_none() {
        proposal = recover(&cluster, "")?.1;
        recover_as_advised(&cluster).await?;
    }
    let kept = received(&cluster, FIRST).await?;
    ensure!(kept == paid, "every file is back, and {kept} of {paid} are kept:\n{proposal}");
    Ok(())
}

#[tokio::test]
async fn a_snapshot_of_the_timeline_that_was_given_up_is_not_trusted() -> Result<()> {
    let (cluster, _) = with_two_unfinished_copies(300).await?;
    lose_disks(&cluster, &[FIRST, SECOND]).await?;
    recover_as_advised(&cluster).await?;
    pay_singly(&cluster, 5, 7).await?;
    let paid = received(&cluster, SURVIVOR).await?;
    finish_the_copy(&cluster, FIRST)?;
    cluster.start(FIRST)?;
    let member = client(&cluster)?;
    member.pinned(SURVIVOR).balance(PAYEE, Freshness::Linearizable).await?;
    let replica = member.pinned(FIRST);
    let read = timeout(SETTLING, replica.balance(PAYEE, Freshness::Session)).await;
    let served = read.ok().and_then(Result::ok).map(|read| read.value.balance.0);
    let status = text(&kestrel(&cluster.dir(), "status --dir .")?);
    let is_noticed = served.is_none() && !status.contains("is healthy");
    ensure!(served == Some(paid) || is_noticed, "it serves {served:?} of {paid}:\n{status}");
    Ok(())
}

/// Two disks that were left out turn up, and the operator follows the advice for one of them first.
#[tokio::test]
async fn an_empty_disk_joins_the_timeline_that_serves_and_not_the_first_that_it_hears() -> Result<()>
{
    let cluster = launch(5).await?;
    let ids = Vec::from_iter(cluster.ids());
    pay_a_while(&cluster).await?;
    ids[..3].iter().for_each(|id| cluster.kill(*id));
    lose_disks(&cluster, &ids[..3]).await?;
    recover_as_advised(&cluster).await?;
    pay_a_while(&cluster).await?;
    put_back(&cluster, &ids[..2]).await?;

    // The other old disk is the nearest.
    cluster.network().partition(&ids[..2]);
    lose_disks(&cluster, &[FIRST]).await?;
    sleep(Duration::from_secs(3)).await;
    cluster.network().heal();
    let served = received_if_served(&cluster, FIRST).await;
    ensure!(served.is_some(), "{}", text(&kestrel(&cluster.dir(), "status --dir .")?));
    Ok(())
}

/// Every disk has its whole history and its log, and lacks only its snapshots.
#[tokio::test]
async fn disks_that_hold_the_whole_history_are_not_recovered_to_the_genesis() -> Result<()> {
    let cluster = Cluster::launch(spec(7).set("storage.snapshot_interval_blocks=100")).await?;
    let paid = outgrow_the_log(&cluster).await?;
    cluster.ids().for_each(|id| cluster.kill(id));
    cluster.ids().try_for_each(|id| sh(&cluster.data_dir(id), "rm snapshot-*"))?;
    restart(&cluster).await?;
    recover_as_advised(&cluster).await?;
    assert_eq!(received(&cluster, FIRST).await?, paid);
    Ok(())
}
