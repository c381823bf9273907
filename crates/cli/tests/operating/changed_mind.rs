//! The lost disks turn up after a `kestrel recover`, finished or not, and the operator goes back to them.

use super::{
    lost_majority::{begin_to_recover, lose_disks, put_back, recover, recover_as_advised},
    lost_majority_mishaps::{pay_singly, received_if_served},
    *,
};

const FIRST: ReplicaId = ReplicaId(0);
const SECOND: ReplicaId = ReplicaId(1);
const SURVIVOR: ReplicaId = ReplicaId(2);
/// Many times what a start, a fetch and an election take on loopback.
const SETTLING: Duration = Duration::from_secs(2);

/// The survivor misses some payments, and the others then lose their disks. Returns all that was paid.
async fn lose_the_majority(cluster: &Cluster) -> Result<i64> {
    let paid = pay_singly(cluster, 10, 1).await?;
    assert_eq!(received(cluster, SURVIVOR).await?, paid);
    cluster.terminate(SURVIVOR).await?;
    let paid = paid + pay_singly(cluster, 50, 1).await?;
    cluster.ids().for_each(|id| cluster.kill(id));
    lose_disks(cluster, &[FIRST, SECOND]).await?;
    Ok(paid)
}

/// The timeline that is given up is the later one, so its terms are not below the cluster's.
#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_of_a_later_timeline_that_was_given_up_does_not_replace_the_ledger() -> Result<()>
{
    let cluster = Cluster::launch(spec(3).set("storage.snapshot_interval_blocks=100")).await?;
    let paid = lose_the_majority(&cluster).await?;
    recover_as_advised(&cluster).await?;
    pay_singly(&cluster, 400, 1000).await?;

    cluster.ids().for_each(|id| cluster.kill(id));
    put_back(&cluster, &[FIRST, SECOND]).await?;
    lose_disks(&cluster, &[SURVIVOR]).await?;
    recover_as_advised(&cluster).await?;
    let paid = paid + pay_singly(&cluster, 5, 7).await?;
    cluster.whole().await?;
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);

    cluster.terminate(SURVIVOR).await?;
    sh(&cluster.replica_dir(SURVIVOR), "cp data.lost/snapshot-* data")?;
    cluster.start(SURVIVOR)?;
    sleep(SETTLING).await;
    // It matters which peer a replica hears first as it starts, so this goes round several times.
    for id in [FIRST, SECOND].repeat(6) {
        cluster.kill(id);
        cluster.start(id)?;
        sleep(SETTLING).await;
    }
    let served =
        (received_if_served(&cluster, FIRST).await, received_if_served(&cluster, SECOND).await);
    ensure!(
        served == (Some(paid), Some(paid)),
        "the others serve {served:?} of {paid}:\n{}\n{}",
        text(&kestrel(&cluster.dir(), "status --dir .")?),
        text(&kestrel(&cluster.dir(), "backup --out copy --profile cluster.toml")?)
    );
    Ok(())
}

/// The survivor's history takes the found blocks before its log has left the first run's timeline.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_survivor_that_is_killed_during_a_second_run_starts_again() -> Result<()> {
    let cluster = Cluster::init(spec(3))?;
    cluster.wire_power()?;
    cluster.start_all()?;
    cluster.ready().await?;
    lose_the_majority(&cluster).await?;
    begin_to_recover(&cluster, SURVIVOR, SURVIVOR).await?;
    sleep(Duration::from_secs(1)).await;
    let behind = cluster.status_until(SURVIVOR, |_| true).await?.replica.ordered;
    // Their machines have rebooted, so the two do not go on by themselves.
    cluster.reboot(FIRST)?;
    cluster.reboot(SECOND)?;
    put_back(&cluster, &[FIRST, SECOND]).await?;
    sleep(SETTLING).await;

    cluster.slow_syncs(SURVIVOR, Duration::from_secs(1))?;
    let shown = recover(&cluster, "")?.1;
    let advised = shown.trim_end().rsplit_once("kestrel ").expect("it advises").1;
    let (dir, command) = (cluster.dir(), format!("{advised} --timeout 15"));
    let recovery = std::thread::spawn(move || kestrel(&dir, &command));
    cluster.status_until(SURVIVOR, |it| it.replica.final_height() > behind).await?;
    sleep(Duration::from_millis(200)).await;
    cluster.kill(SURVIVOR);
    cluster.start(SURVIVOR)?;
    sleep(SETTLING).await;
    recovery.join().expect("it does not panic")?;
    let last_words = cluster.log(SURVIVOR).lines().last().unwrap_or_default().to_owned();
    ensure!(cluster.crashed(SURVIVOR).is_none(), "{last_words}\n{}", recover(&cluster, "")?.1);
    Ok(())
}
