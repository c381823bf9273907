//! A release whose results differ from replica to replica, so that nothing is certified.

use anyhow::Context;
use tokio::time::timeout;

use super::{
    lost_majority::{recover, recover_as_advised},
    *,
};

/// Each of three replicas has logged another header for one payment, and all are rolled back.
async fn rolled_back_from_three_results() -> Result<Cluster> {
    let cluster = launch(3).await?;
    for (id, label) in cluster.ids().zip(["request", "seal"]) {
        cluster.install(id, Some(&bad_release::build(&cluster, label)?));
        restart_in_turn(&cluster, [id]).await?;
    }
    let payment = client(&cluster)?.sender().await?.number(one_cent()).send();
    ensure!(timeout(Duration::from_secs(3), payment).await.is_err(), "the payment settled");
    for id in cluster.ids() {
        cluster.kill(id);
        cluster.install(id, None);
    }
    cluster.start_all()?;
    Ok(cluster)
}

#[tokio::test]
async fn status_blames_no_disk_for_a_dispute() -> Result<()> {
    let cluster = rolled_back_from_three_results().await?;
    sleep(Duration::from_secs(8)).await;
    let said = text(&kestrel(&cluster.dir(), "status --dir .")?);
    let is_explained = said.contains("healthy") || said.contains("release");
    ensure!(is_explained, "{said}");
    // On a busy machine a sync may really be slow. Only the log worker's own timing can show that.
    let is_about_copies = |line: &str| {
        line.contains(" disk may be replaced") || line.starts_with("Replace no disk now")
    };
    for line in said.lines().filter(|line| line.contains("disk") && !is_about_copies(line)) {
        let (id, ms) = slow_sync(line).with_context(|| said.clone())?;
        let metrics = cluster.admin_get(id, "/metrics").await?.1;
        let spent =
            metrics.lines().find_map(|it| it.strip_prefix(LOG_SECONDS)?.parse::<f64>().ok());
        ensure!(spent.is_some_and(|seconds| 1e3 * seconds >= ms), "{said}\n{metrics}");
    }
    Ok(())
}

const LOG_SECONDS: &str = "kestrel_worker_round_seconds_sum{worker=\"log\"} ";

/// The replica and the milliseconds, if the line says that its syncs are slow.
fn slow_sync(line: &str) -> Option<(ReplicaId, f64)> {
    let (id, ms) = line.split_once("Replica ")?.1.split_once(" takes ")?;
    Some((ReplicaId(id.parse().ok()?), ms.split_once(" ms to sync a block")?.0.parse().ok()?))
}

#[tokio::test]
async fn intact_disks_have_a_way_out_of_a_dispute_that_nobody_can_certify() -> Result<()> {
    let cluster = rolled_back_from_three_results().await?;
    status_says(&cluster, "run `kestrel recover --dir DIR`").await;
    assert!(recover(&cluster, "")?.1.contains("They would be replaced"));
    recover_as_advised(&cluster).await?;
    assert_eq!(received(&cluster, ReplicaId(0)).await?, 1);
    Ok(())
}
