//! A replica that has been told of a new timeline starts again before that has a block. Nobody has
//! put any file back.

use super::{
    lost_majority::{begin_to_recover, lose_disks, recover, recover_as_advised, restart},
    lost_majority_mishaps::pay_singly,
    *,
};

const FIRST: ReplicaId = ReplicaId(0);
const SECOND: ReplicaId = ReplicaId(1);
const SURVIVOR: ReplicaId = ReplicaId(2);

async fn must_start(cluster: &Cluster, id: ReplicaId) -> Result<()> {
    cluster.start(id)?;
    let ended = || async {
        let has_started = cluster.status(id).await.map(|_| None);
        cluster.crashed(id).map(Some).or(has_started)
    };
    let exit = eventually(ended).await.expect("it starts or exits");
    let last_words = cluster.log(id).lines().last().unwrap_or_default().to_owned();
    ensure!(exit.is_none(), "{exit:?}: {last_words}\n{}", recover(cluster, "")?.1);
    Ok(())
}

/// One of the lost disks has a damaged log, so its history goes further than its log does.
#[tokio::test]
async fn a_damaged_disk_starts_again_after_an_interrupted_recovery() -> Result<()> {
    let cluster = launch(3).await?;
    let paid = pay_singly(&cluster, 50, 1).await?;
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);
    assert_eq!(received(&cluster, SECOND).await?, paid);
    cluster.ids().for_each(|id| cluster.kill(id));
    let damage = "printf damage | dd of=$(ls log-* | head -1) bs=1 seek=2000 conv=notrunc";
    sh(&cluster.data_dir(SECOND), damage)?;
    lose_disks(&cluster, &[FIRST]).await?;
    assert!(recover(&cluster, "")?.1.contains("Otherwise run"));

    begin_to_recover(&cluster, SECOND, SECOND).await?;
    sleep(Duration::from_secs(1)).await;
    cluster.terminate(SECOND).await?;
    must_start(&cluster, SECOND).await?;
    recover_as_advised(&cluster).await?;
    assert_eq!(received(&cluster, SECOND).await?, paid);
    Ok(())
}

/// An empty replica copies the best log. Blocks reach its history before its log has written them.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_killed_while_it_copies_the_best_log_starts_again() -> Result<()> {
    let cluster = Cluster::init(spec(3))?;
    cluster.wire_power()?;
    cluster.start_all()?;
    cluster.ready().await?;
    let paid = pay_singly(&cluster, 50, 1).await?;
    floor::fill_a_segment(&cluster, 1).await?;
    let paid = received(&cluster, SURVIVOR).await?.max(paid);
    cluster.ids().for_each(|id| cluster.kill(id));
    lose_disks(&cluster, &[FIRST, SECOND]).await?;
    sleep(Duration::from_secs(2)).await;
    cluster.slow_syncs(FIRST, Duration::from_millis(200))?;

    let shown = recover(&cluster, "")?.1;
    let advised = shown.trim_end().rsplit_once("kestrel ").expect("it advises").1;
    let (dir, command) = (cluster.dir(), format!("{advised} --timeout 15"));
    let recovery = std::thread::spawn(move || kestrel(&dir, &command));
    let history = cluster.data_dir(FIRST).join("history-0000000000.blocks");
    while !recovery.is_finished() && fs::metadata(&history).map_or(0, |it| it.len()) < 1 << 20 {
        sleep(Duration::from_millis(1)).await;
    }
    cluster.kill(FIRST);
    let started = must_start(&cluster, FIRST).await;
    recovery.join().expect("it does not panic")?;
    started?;

    restart(&cluster).await?;
    // The other empty replica still copies under the first order, and may finish at any moment.
    let (mut is_done, mut said) = recover(&cluster, "")?;
    if let Some((_, advised)) = said.trim_end().rsplit_once("kestrel recover --dir .") {
        (is_done, said) = recover(&cluster, advised)?;
    }
    ensure!(is_done, "{said}");
    cluster.open().await?;
    assert_eq!(received(&cluster, FIRST).await?, paid);
    Ok(())
}
