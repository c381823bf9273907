//! Files of a disk that was left out of `kestrel recover` are put back on one replica. The guide says
//! that a replica which finds them exits with 78.

use futures_util::future::join_all;
use kestrel_store::{
    RealDisk,
    backup::{BlockWriter, Hole, Manifest},
};
use kestrel_types::{Height, Incarnation, RecoveryOrder, Seq};

use super::{
    lost_majority::{give_order, lose_disks, recover_as_advised},
    lost_majority_mishaps::{outgrow_the_log, pay_singly, received_if_served},
    *,
};

const FIRST: ReplicaId = ReplicaId(0);
/// Many times what a start, a fetch and an election take on loopback.
const SETTLING: Duration = Duration::from_secs(2);
const RESTARTS: usize = 24;

/// The minority misses 300 payments of 1,000, and the cluster goes on from its disks. The first
/// replica keeps its old disk as `data.lost`. Returns all that the payee has in the new timeline.
async fn recovered(replicas: usize) -> Result<(Cluster, i64)> {
    let spec = spec(replicas).set("storage.snapshot_interval_blocks=100");
    let cluster = Cluster::launch(spec).await?;
    let ids = Vec::from_iter(cluster.ids());
    let (lost, survivors) = ids.split_at(replicas / 2 + 1);
    let paid = pay_singly(&cluster, 10, 1).await?;
    for &id in survivors {
        assert_eq!(received(&cluster, id).await?, paid);
        cluster.terminate(id).await?;
    }
    _ = client(&cluster)?.submit(77, Seq(1), one_cent()).await?;
    pay_singly(&cluster, 300, 1000).await?;
    lost.iter().for_each(|id| cluster.kill(*id));
    lose_disks(&cluster, lost).await?;
    recover_as_advised(&cluster).await?;
    let paid = paid + pay_singly(&cluster, 5, 7).await?;
    cluster.whole().await?;
    Ok((cluster, paid))
}

/// Leaves the first replica as one that was stopped while it was being rebuilt: it has entered the
/// cluster's timeline, and has no block of it yet. An order stands in for a peer's heartbeat.
async fn stop_during_a_rebuild(cluster: &Cluster) -> Result<()> {
    let inspect = || give_order(cluster, (FIRST, FIRST), RecoveryOrder::default());
    let timeline = inspect().await?.timeline.unwrap_or_default().into();
    cluster.wipe(FIRST)?;
    cluster.network().partition(&[FIRST]);
    cluster.start(FIRST)?;
    cluster.status_until(FIRST, |_| true).await?;
    let incarnations = vec![Incarnation(inspect().await?.incarnation); cluster.ids().count()];
    give_order(
        cluster,
        (FIRST, FIRST),
        RecoveryOrder { timeline, incarnations, ..Default::default() },
    )
    .await?;
    sleep(Duration::from_secs(1)).await;
    cluster.terminate(FIRST).await?;
    cluster.network().heal();
    Ok(())
}

/// Starts the first replica, restarts the others in turn, and demands every payment of them. It
/// matters which peer a replica hears first as it starts, so this goes round several times.
async fn assert_it_does_not_spread(cluster: &Cluster, paid: i64) -> Result<()> {
    cluster.start(FIRST)?;
    sleep(SETTLING).await;
    let others = Vec::from_iter(cluster.ids().skip(1));
    for &id in others.iter().cycle().take(RESTARTS) {
        cluster.kill(id);
        cluster.start(id)?;
        sleep(SETTLING).await;
    }
    let served = join_all(others.iter().map(|id| received_if_served(cluster, *id))).await;
    let advice = |command| kestrel(&cluster.dir(), command).map(|output| text(&output));
    ensure!(
        served.iter().all(|it| *it == Some(paid)),
        "the others serve {served:?} of {paid}:\n{}\n{}\n{}",
        advice("status --dir .")?,
        advice("recover --dir .")?,
        advice("backup --out copy --profile cluster.toml")?
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_left_out_snapshot_on_one_replica_does_not_replace_the_ledger_of_the_others() -> Result<()>
{
    let (cluster, paid) = recovered(7).await?;
    stop_during_a_rebuild(&cluster).await?;
    sh(&cluster.replica_dir(FIRST), "cp data.lost/snapshot-* data")?;
    assert_it_does_not_spread(&cluster, paid).await
}

/// The log of the old disk is damaged, so the start takes its timeline from the file that the new one left.
#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_left_out_disk_that_is_copied_back_does_not_replace_the_ledger() -> Result<()> {
    let (cluster, paid) = recovered(3).await?;
    cluster.terminate(FIRST).await?;
    let damage = "printf damage | dd of=$(ls log-* | head -1) bs=1 seek=2000 conv=notrunc";
    sh(&cluster.replica_dir(FIRST).join("data.lost"), damage)?;
    sh(&cluster.replica_dir(FIRST), "cp -a data.lost/. data")?;
    assert_it_does_not_spread(&cluster, paid).await
}

/// The log no longer reaches back to the heights at which the two timelines differ.
#[tokio::test(flavor = "multi_thread")]
async fn left_out_history_is_not_served_once_the_log_has_moved_on() -> Result<()> {
    let (cluster, _) = recovered(3).await?;
    let too_much = || Operation::Transfer(Transfer::new(PAYEE, PAYER, Amount(1 << 39)));
    let refused = client(&cluster)?.submit(77, Seq(1), too_much()).await?;
    assert!(matches!(refused.outcome, Outcome::Refused(_)));
    pay_singly(&cluster, 300, 7).await?;
    outgrow_the_log(&cluster).await?;
    cluster.terminate(FIRST).await?;
    sh(&cluster.replica_dir(FIRST), "cp data.lost/history-*.blocks data")?;
    assert_refuses_history(&cluster, FIRST, "timeline").await
}

#[tokio::test]
async fn a_reader_of_the_log_is_told_once_that_its_blocks_were_given_up() -> Result<()> {
    let cluster = launch(3).await?;
    let (lost, survivor) = ([FIRST, ReplicaId(1)], ReplicaId(2));
    let paid = pay_singly(&cluster, 5, 1).await?;
    assert_eq!(received(&cluster, survivor).await?, paid);
    cluster.terminate(survivor).await?;
    pay_singly(&cluster, 20, 1000).await?;
    let reader = cluster.client(MemberId::OPERATOR)?;
    let kestrel_client::LogPage { next, timeline, .. } = reader.log(Height(1), None).await?;

    lost.iter().for_each(|id| cluster.kill(*id));
    lose_disks(&cluster, &lost).await?;
    recover_as_advised(&cluster).await?;
    pay_singly(&cluster, 40, 7).await?;
    for reader in [&reader, &cluster.client(MemberId::OPERATOR)?] {
        assert_eq!(reader.log(next, None).await, Err(kestrel_client::Error::Recovered));
        assert_eq!(
            reader.log_in(timeline, next, None).await,
            Err(kestrel_client::Error::Recovered)
        );
        assert!(reader.log_in(reader.timeline(), next, None).await?.next > next);
    }
    Ok(())
}

/// Whoever takes the backups has one from before the recovery. Its blocks are put below a hole in a later one.
#[tokio::test]
async fn blocks_that_a_recovery_gave_up_do_not_pass_an_audit_below_a_hole() {
    let cluster =
        Cluster::launch(spec(3).set("storage.snapshot_interval_blocks=10")).await.unwrap();
    let run =
        |words: &str| kestrel_json(&cluster.dir(), &format!("{words} --profile cluster.toml"));
    let (lost, survivor) = ([FIRST, ReplicaId(1)], ReplicaId(2));
    let paid = pay_singly(&cluster, 5, 1).await.unwrap();
    assert_eq!(received(&cluster, survivor).await.unwrap(), paid);
    cluster.terminate(survivor).await.unwrap();
    pay_singly(&cluster, 20, 1000).await.unwrap();
    run("backup --out before").unwrap();
    lost.iter().for_each(|id| cluster.kill(*id));
    lose_disks(&cluster, &lost).await.unwrap();
    recover_as_advised(&cluster).await.unwrap();
    pay_singly(&cluster, 100, 7).await.unwrap();
    run("backup --out after").unwrap();
    run("audit before after").unwrap_err();
    assert_eq!(run("audit before").unwrap()["given_up"], true);
    assert_eq!(run("audit after").unwrap()["given_up"], false);

    let [before, after] =
        ["before", "after"].map(|it| RealDisk::new(cluster.dir().join(it)).unwrap());
    let [mut blocks, later] = [&before, &after].map(|disk| {
        Vec::from_iter(Manifest::read(disk).unwrap().blocks(disk).unwrap().map(Result::unwrap))
    });
    blocks.truncate(blocks.iter().rposition(|it| it.certificate.is_some()).unwrap() + 1);
    let hole = blocks.last().unwrap().header.height.next();
    blocks.extend(later.into_iter().filter(|it| it.header.height > hole));
    let mut writer = BlockWriter::create(&after).unwrap();
    writer.append(&blocks).unwrap();
    writer.finish(&after, &[Hole { unproven_from: hole, missing: hole..=hole }]).unwrap();
    let audit = run("audit after");
    assert!(audit.is_err(), "V2: payments that a recovery gave up pass the audit: {audit:?}");

    // Nor does it help to name the older backup beside one that proves nothing below the hole.
    let mut writer = BlockWriter::create(&after).unwrap();
    writer.append(&blocks).unwrap();
    writer.finish(&after, &[Hole { unproven_from: Height(1), missing: hole..=hole }]).unwrap();
    run("audit after").unwrap();
    let refusal = format!("{:#}", run("audit before after").unwrap_err());
    assert!(refusal.contains("may have given it up"), "{refusal}");
}

/// The hole covers the recovery, and the end of a backup from before it.
#[tokio::test]
async fn blocks_that_a_recovery_kept_pass_an_audit_below_a_hole_and_increments_fill_it() {
    let cluster =
        Cluster::launch(spec(3).set("storage.snapshot_interval_blocks=10")).await.unwrap();
    let run =
        |words: &str| kestrel_json(&cluster.dir(), &format!("{words} --profile cluster.toml"));
    let (lost, survivor) = ([FIRST, ReplicaId(1)], ReplicaId(2));
    pay_singly(&cluster, 20, 1).await.unwrap();
    let end = run("backup --out before").unwrap()["height"].as_u64().unwrap();
    let paid = 20 + pay_singly(&cluster, 5, 1).await.unwrap();
    assert_eq!(received(&cluster, survivor).await.unwrap(), paid);
    lost.iter().for_each(|id| cluster.kill(*id));
    lose_disks(&cluster, &lost).await.unwrap();
    recover_as_advised(&cluster).await.unwrap();
    pay_singly(&cluster, 100, 7).await.unwrap();
    run("backup --out increment --after before").unwrap();
    run("backup --out holed").unwrap();

    // A rebuilt replica holds few certificates, so the blocks below the hole come from the first backup.
    let [before, holed] =
        ["before", "holed"].map(|it| RealDisk::new(cluster.dir().join(it)).unwrap());
    let [mut blocks, later] = [&before, &holed].map(|disk| {
        Vec::from_iter(Manifest::read(disk).unwrap().blocks(disk).unwrap().map(Result::unwrap))
    });
    let below =
        blocks.iter().rposition(|it| it.certificate.is_some() && it.header.height.0 < end - 2);
    blocks.truncate(below.unwrap() + 1);
    let missing = blocks.last().unwrap().header.height.next()..=Height(end + 20);
    blocks.extend(later.into_iter().filter(|it| it.header.height > *missing.end()));
    let mut writer = BlockWriter::create(&holed).unwrap();
    writer.append(&blocks).unwrap();
    writer.finish(&holed, &[Hole { unproven_from: *missing.start(), missing }]).unwrap();
    let missing = |words: &str| run(words).unwrap()["missing"].as_array().unwrap().len();
    assert_eq!(missing("audit holed"), 1);
    assert_eq!(missing("audit before increment holed"), 0);
    assert_eq!(missing("restore before increment holed --dir new --replicas 1"), 0);
}
