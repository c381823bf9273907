//! Replicas are emptied, rebooted and killed while they copy history, under load and during backups.

use std::time::Instant;

use kestrel_types::quorum;

use super::{floor::fill_a_segment, *};

/// What `kestrel backup` allows each of its calls by default.
const DEADLINE: Duration = Duration::from_secs(10);

/// Waits for a backup, all of which must be done within [`DEADLINE`]. Only the time in which a
/// majority serves counts, since nothing is promised an answer without one. No outage may last
/// that long either, as the faults take about two seconds.
async fn finishes_in_time(cluster: &Cluster, backup: JoinHandle<Result<Value>>) -> Result<()> {
    let (mut served, mut outage) = (Duration::ZERO, Duration::ZERO);
    while !backup.is_finished() {
        ensure!(served < DEADLINE, "a majority has served for {served:?}, and the backup goes on");
        ensure!(outage < DEADLINE, "no majority has served for {outage:?}");
        let began = Instant::now();
        sleep(Duration::from_millis(50)).await;
        let serving = cluster.statuses().await.iter().filter(|it| it.replica.serving).count();
        if serving >= quorum(cluster.ids().len()) {
            (served, outage) = (served + began.elapsed(), Duration::ZERO);
        } else {
            outage += began.elapsed();
        }
    }
    backup.await?.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_and_backups_survive_the_death_of_their_sources_under_load() -> Result<()> {
    let spec = Spec { is_unlimited: true, ..spec(7) };
    let spec = spec.set("storage.snapshot_interval_blocks=200").set("tuning.link_mbit=200");
    let cluster = Cluster::launch(spec).await?;
    fill_a_segment(&cluster, 1).await?;
    let (before, load) = (received(&cluster, ReplicaId(0)).await?, Load::start(&cluster).await?);
    let mut backups = Vec::new();
    for round in 0..6_u8 {
        let nth = |step: u8| ReplicaId((3 * round + step) % 7);
        backups.push(format!("backup-{round}"));
        let after = round.checked_sub(1).map(|it| format!(" --after backup-{it}"));
        let deadline = format!("--deadline-ms {}", TIMEOUT.as_millis());
        let words = format!("backup --out backup-{round} --profile cluster.toml {deadline}");
        let (dir, words) = (cluster.dir(), words + &after.unwrap_or_default());
        let backup = tokio::task::spawn_blocking(move || kestrel_json(&dir, &words));
        let churn = async {
            (0..3).try_for_each(|step| cluster.wipe(nth(step)))?;
            cluster.start_all()?;
            for step in 0..10 {
                sleep(Duration::from_millis(70 * u64::from(1 + (step + round) % 5))).await;
                if step % 2 == 0 {
                    cluster.kill(nth(step))
                } else {
                    cluster.reboot(nth(step))?
                }
                cluster.start_all()?;
            }
            cluster.whole().await
        };
        tokio::try_join!(churn, finishes_in_time(&cluster, backup))?;
    }
    let paid = before + load.finish().await?;
    kestrel_json(&cluster.dir(), &format!("audit {} --profile cluster.toml", backups.join(" ")))?;
    assert_eq!(cluster.crashes(), [""; 0]);
    assert_nothing_lost(&cluster, paid).await
}
