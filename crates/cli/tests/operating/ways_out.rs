//! Each way out must keep what the disks hold, and must leave one history on all of them.

use super::{
    lost_majority::{lose_disks, put_back, recover, recover_as_advised, restart},
    lost_majority_mishaps::{outgrow_the_log, pay_singly, received_if_served},
    *,
};

const FIRST: ReplicaId = ReplicaId(0);
const SECOND: ReplicaId = ReplicaId(1);
const SURVIVOR: ReplicaId = ReplicaId(2);

/// Overwrites six bytes of the oldest segment of a stopped replica's log.
fn damage_log(cluster: &Cluster, id: ReplicaId, offset: usize) -> Result<()> {
    let script = format!("printf damage | dd of=$(ls log-* | head -1) bs=1 seek={offset}");
    sh(&cluster.data_dir(id), &format!("{script} conv=notrunc"))
}

/// A faulty release certified one payment. That is in every history, but its certificate is in no log
/// yet. Either `recover` refuses to replace the result, or it replaces it everywhere.
///
/// A replica whose last write happened to take the certificate along exits with 65, and `recover`
/// then refuses. So several clusters are tried, and every one must pass.
#[tokio::test]
async fn a_recovery_from_a_dispute_leaves_one_history() -> Result<()> {
    for _ in 0..6 {
        dispute_a_final_block_and_recover().await?;
    }
    Ok(())
}

async fn dispute_a_final_block_and_recover() -> Result<()> {
    let cluster = launch(3).await?;
    let program = bad_release::build(&cluster, "request")?;
    cluster.ids().for_each(|id| cluster.install(id, Some(&program)));
    restart_in_turn(&cluster, cluster.ids()).await?;
    sleep(Duration::from_secs(2)).await;
    let height = client(&cluster)?.sender().await?.number(one_cent()).send().await?.place.height;
    sleep(Duration::from_millis(500)).await;
    cluster.ids().for_each(|id| cluster.pause(id));
    for id in cluster.ids() {
        cluster.kill(id);
        cluster.install(id, None);
    }
    cluster.start_all()?;
    sleep(Duration::from_secs(5)).await;

    let (_, proposal) = recover(&cluster, "")?;
    if !proposal.contains("Otherwise run") {
        return Ok(());
    }
    recover_as_advised(&cluster).await?;
    pay_singly(&cluster, 5, 1).await?;
    cluster.whole().await?;
    let status = text(&kestrel(&cluster.dir(), "status --dir .")?);
    let backup = kestrel(&cluster.dir(), "backup --out backup --profile cluster.toml")?;

    cluster.wipe(FIRST)?;
    cluster.start(FIRST)?;
    sleep(Duration::from_secs(10)).await;
    let status = status + &text(&kestrel(&cluster.dir(), "status --dir .")?);
    let mut hashes = Vec::new();
    for id in cluster.running() {
        let header = client(&cluster)?.pinned(id).header(Some(height)).await;
        hashes.push(header.map(|it| format!("{:.8}", it.0.hash())).map_err(|it| it.to_string()));
    }
    ensure!(
        backup.status.success() && hashes.iter().all(|hash| *hash == hashes[0]),
        "the final headers at height {height} are {hashes:?}\n{proposal}\n{status}\n{}",
        text(&backup)
    );
    Ok(())
}

/// Step 3 of the guide starts the replicas, and then carries over the settings that were changed.
#[tokio::test]
async fn a_restored_history_is_not_left_behind_when_data_dir_is_carried_over() -> Result<()> {
    let cluster = launch(7).await?;
    let (dir, paid) = (cluster.dir(), pay_a_while(&cluster).await?);
    kestrel_json(&dir, "backup --out backup --profile cluster.toml")?;
    cluster.ids().try_for_each(|id| cluster.wipe(id))?;
    let ports = cluster.ids().map(|id| cluster.addresses(id));
    let ports =
        ports.flat_map(|at| [at.peers, at.clients, at.admin].map(|it| it.port().to_string()));
    let ports = Vec::from_iter(ports).join(",");
    let restore = format!(
        "restore backup --profile cluster.toml --dir new --ports {ports} --lost 0,1,2,3,4,5,6"
    );
    kestrel_json(&dir, &restore)?;
    sh(&dir, "cp -a new/replica-* new/cluster.toml .")?;
    restart(&cluster).await?;
    for id in cluster.ids() {
        cluster.kill(id);
        cluster.set(id, "data_dir=large-disk");
    }
    cluster.start_all()?;
    if !kestrel(&dir, "bootstrap --dir new --timeout 20")?.status.success() {
        return Ok(());
    }
    cluster.open().await?;
    assert_eq!(received(&cluster, FIRST).await?, paid);
    sleep(Duration::from_secs(10)).await;
    let status = text(&kestrel(&dir, "status --dir .")?);
    ensure!(cluster.is_whole().await, "it serves without its history:\n{status}");
    Ok(())
}

/// A cluster of three that has been recovered once, and is whole again.
async fn recovered_once() -> Result<(Cluster, i64)> {
    let cluster = launch(3).await?;
    let paid = pay_singly(&cluster, 20, 1).await?;
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);
    [FIRST, SECOND].into_iter().for_each(|id| cluster.kill(id));
    lose_disks(&cluster, &[FIRST, SECOND]).await?;
    recover_as_advised(&cluster).await?;
    let paid = paid + pay_singly(&cluster, 20, 1).await?;
    cluster.whole().await?;
    Ok((cluster, paid))
}

#[tokio::test]
async fn a_damaged_log_is_mended_after_a_recovery_as_before_it() -> Result<()> {
    let (cluster, paid) = recovered_once().await?;
    cluster.terminate(SECOND).await?;
    damage_log(&cluster, SECOND, 20)?;
    cluster.start(SECOND)?;
    let served = received_if_served(&cluster, SECOND).await;
    ensure!(served == Some(paid), "{}", text(&kestrel(&cluster.dir(), "status --dir .")?));
    Ok(())
}

#[tokio::test]
async fn a_damaged_disk_of_this_timeline_is_not_taken_for_one_that_was_left_out() -> Result<()> {
    let (cluster, paid) = recovered_once().await?;
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);
    cluster.terminate(SURVIVOR).await?;
    let paid = paid + pay_singly(&cluster, 50, 1000).await?;
    assert_eq!(received(&cluster, SECOND).await?, paid);
    restart_in_turn(&cluster, [SECOND]).await?;
    cluster.kill(SECOND);
    damage_log(&cluster, SECOND, 20)?;
    cluster.wipe(FIRST)?;
    restart(&cluster).await?;
    sleep(Duration::from_secs(2)).await;

    let said = recover(&cluster, "")?.1;
    if said.contains("cannot be merged") {
        sh(&cluster.replica_dir(SECOND), "rm -r data.lost")?;
        lose_disks(&cluster, &[SECOND]).await?;
    }
    recover_as_advised(&cluster).await?;
    let kept = received(&cluster, SURVIVOR).await?;
    ensure!(kept == paid, "{kept} of {paid} are kept, after:\n{said}");
    Ok(())
}

/// The damage is in a part of the log that the snapshots have made needless. The power cut takes
/// the last blocks from the history, so they are in the log's sound segments alone.
#[tokio::test]
async fn blocks_behind_a_damaged_write_of_the_log_are_kept_or_named() -> Result<()> {
    let cluster = Cluster::init(spec(3).set("storage.snapshot_interval_blocks=100"))?;
    cluster.wire_power()?;
    cluster.start_all()?;
    cluster.ready().await?;
    let mut paid = outgrow_the_log(&cluster).await?;
    // So that no snapshot, with its sync of the history, falls among the last payments.
    while !(5..30).contains(&(cluster.serving(SECOND).await?.replica.final_height().0 % 100)) {
        paid += pay_singly(&cluster, 1, 1).await?;
    }
    sleep(Duration::from_secs(2)).await;
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);
    cluster.terminate(SURVIVOR).await?;
    paid += pay_singly(&cluster, 30, 1000).await?;
    cluster.cut_power(SECOND, |_| 0)?;
    damage_log(&cluster, SECOND, 2000)?;
    cluster.wipe(FIRST)?;
    restart(&cluster).await?;
    status_says(&cluster, "It refuses to serve").await;

    let proposal = recover(&cluster, "")?.1;
    if !proposal.contains("No disk knows of a later block") {
        return Ok(());
    }
    recover_as_advised(&cluster).await?;
    let (kept, cut) =
        (received(&cluster, SURVIVOR).await?, fingerprints(&cluster.data_dir(SECOND), &["cut-"])?);
    ensure!(kept == paid, "{kept} of {paid} are kept, beside {:?}:\n{proposal}", cut.keys());
    Ok(())
}

/// The lost disks turn up and the operator would rather have those, so the survivors' disks are
/// renamed, one after the other.
#[tokio::test]
async fn empty_disks_that_met_another_timeline_do_not_stall_a_sound_majority() -> Result<()> {
    let cluster = launch(5).await?;
    let ids = Vec::from_iter(cluster.ids());
    let (lost, survivors) = ids.split_at(3);
    let paid = pay_a_while(&cluster).await?;
    lost.iter().try_for_each(|id| cluster.reboot(*id))?;
    lose_disks(&cluster, lost).await?;
    recover_as_advised(&cluster).await?;
    lost.iter().try_for_each(|id| cluster.reboot(*id))?;
    put_back(&cluster, lost).await?;
    for &id in survivors {
        lose_disks(&cluster, &[id]).await?;
        sleep(Duration::from_secs(2)).await;
    }
    let said = recover(&cluster, "")?.1;
    if said.contains("Otherwise run") {
        recover_as_advised(&cluster).await?;
    }
    let served = received_if_served(&cluster, FIRST).await;
    let status = text(&kestrel(&cluster.dir(), "status --dir .")?);
    ensure!(served == Some(paid), "{status}\n{said}");
    Ok(())
}

/// After a blackout the replicas start on empty directories. The operator stops them, and puts the
/// data back with the guide's own `cp -a OLD/. NEW`. No byte of any disk is damaged.
#[tokio::test]
async fn directories_that_are_copied_back_over_an_empty_start_lose_nothing() -> Result<()> {
    let cluster = Cluster::init(spec(3).set("storage.snapshot_interval_blocks=100"))?;
    cluster.wire_power()?;
    cluster.start_all()?;
    cluster.ready().await?;
    let mut paid = outgrow_the_log(&cluster).await?;
    while !(5..30).contains(&(cluster.serving(SECOND).await?.replica.final_height().0 % 100)) {
        paid += pay_singly(&cluster, 1, 1).await?;
    }
    sleep(Duration::from_secs(2)).await;
    paid += pay_singly(&cluster, 30, 1000).await?;
    cluster.ids().for_each(|id| cluster.pause(id));
    cluster.ids().try_for_each(|id| cluster.cut_power(id, |_| 0).map(drop))?;
    lose_disks(&cluster, &Vec::from_iter(cluster.ids())).await?;
    for id in cluster.ids() {
        cluster.kill(id);
    }
    cluster.ids().try_for_each(|id| sh(&cluster.replica_dir(id), "cp -a data.lost/. data"))?;
    cluster.start_all()?;

    let served = received_if_served(&cluster, FIRST).await;
    let proposal = recover(&cluster, "")?.1;
    if served.is_none() {
        if !proposal.contains("No disk knows of a later block") {
            return Ok(());
        }
        recover_as_advised(&cluster).await?;
    }
    let (kept, cut) =
        (received(&cluster, FIRST).await?, fingerprints(&cluster.data_dir(FIRST), &["cut-"])?);
    ensure!(kept == paid, "{kept} of {paid} are kept, beside {:?}:\n{proposal}", cut.keys());
    Ok(())
}

#[tokio::test]
async fn backups_go_on_across_a_recovery_and_one_that_fails_is_not_built_upon() -> Result<()> {
    let (cluster, lost) = (launch(3).await?, [FIRST, SECOND]);
    let dir = cluster.dir();
    let backup = |options: &str| kestrel(&dir, &format!("backup --profile cluster.toml {options}"));
    let paid = pay_singly(&cluster, 20, 1).await?;
    assert!(backup("--out kept")?.status.success());
    assert_eq!(received(&cluster, SURVIVOR).await?, paid);
    cluster.kill(SURVIVOR);
    pay_singly(&cluster, 5, 1000).await?;
    assert!(backup("--after kept --out given-up")?.status.success());
    lost.into_iter().for_each(|id| cluster.kill(id));
    lose_disks(&cluster, &lost).await?;
    recover_as_advised(&cluster).await?;
    pay_singly(&cluster, 50, 7).await?;

    assert!(backup("--after kept --out across")?.status.success());
    kestrel_json(&dir, "audit kept across --profile cluster.toml")?;
    kestrel_json(&dir, "restore kept across --profile cluster.toml --dir new")?;
    assert!(!kestrel(&dir, "audit kept given-up across --profile cluster.toml")?.status.success());

    let failed = backup("--after given-up --out failed")?;
    assert!(!failed.status.success());
    let next = backup("--after failed --out next")?;
    ensure!(!next.status.success(), "{}\n{}", text(&failed), text(&next));
    Ok(())
}
