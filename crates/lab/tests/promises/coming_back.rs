//! Promise 6: a replica that may have forgotten something catches up before it votes or answers.

use kestrel_lab::cluster::copy_dir;

use super::*;

/// Four replicas acknowledge a transfer, and one of them forgets it. That one and the three who
/// never heard of it are a majority, which must not act while the other three are away.
async fn forgetting_makes_no_majority(forget: impl Fn(&Cluster, ReplicaId)) {
    let (cluster, alice) = launch(spec()).await;
    let ids = leader_first(&cluster).await;
    cluster.copy_disk(ids[3]).unwrap();
    settle_and_forget(&cluster, &alice, &ids, forget).await;
}

/// The first four of `ids` acknowledge the transfer, and the fourth forgets it.
async fn settle_and_forget(
    cluster: &Cluster,
    alice: &Client,
    ids: &[ReplicaId],
    forget: impl Fn(&Cluster, ReplicaId),
) {
    let (knowing, forgetful, ignorant) = (&ids[..3], ids[3], &ids[4..]);
    ignorant.iter().for_each(|&id| cluster.kill(id));
    let decision = settle(alice, 1, OPENING).await;

    knowing.iter().for_each(|&id| cluster.kill(id));
    forget(cluster, forgetful);
    for &id in &ids[3..] {
        cluster.start(id).unwrap();
        cluster.status_until(id, |_| true).await.unwrap();
    }
    let double_spend = [Request { seq: Seq(2), operation: pay(ALICES, CAROLS, OPENING) }];
    for _ in 0..3 {
        let ask = async |&id: &ReplicaId| {
            let line = line(cluster, id);
            let spend = assert_no_answer(line.submit(1, &double_spend));
            tokio::join!(
                spend,
                assert_no_answer(line.balance(ALICES, None)),
                tokio::time::sleep(WATCH / 2)
            );
        };
        futures_util::future::join_all(ids[3..].iter().map(ask)).await;
    }
    assert_eq!(
        cluster.status_until(forgetful, |_| true).await.unwrap().replica.standing,
        "suspect"
    );

    cluster.start_all().unwrap();
    assert_eq!(settle(&alice.pinned(forgetful), 1, OPENING).await, decision);
    assert_paid(cluster, alice, OPENING).await;
}

#[tokio::test]
async fn an_empty_disk_makes_no_majority() {
    forgetting_makes_no_majority(|cluster, id| cluster.wipe(id).unwrap()).await;
}

#[tokio::test]
async fn an_old_disk_makes_no_majority() {
    forgetting_makes_no_majority(|cluster, id| cluster.restore_disk(id).unwrap()).await;
}

#[tokio::test]
async fn an_old_disk_on_a_rebooted_machine_makes_no_majority() {
    forgetting_makes_no_majority(|cluster, id| {
        cluster.restore_disk(id).unwrap();
        cluster.reboot(id).unwrap();
    })
    .await;
}

/// As in a container with one volume. The copy is of a process that runs, and so is exactly what a
/// crash of that process would have left.
#[tokio::test]
async fn an_old_volume_that_holds_the_boot_marker_too_makes_no_majority() {
    let (cluster, alice) = launch(spec()).await;
    let ids = leader_first(&cluster).await;
    let [volume, copy] = ["volume", "volume.old"].map(|it| cluster.replica_dir(ids[3]).join(it));
    cluster.kill(ids[3]);
    std::fs::create_dir(&volume).unwrap();
    std::fs::rename(cluster.data_dir(ids[3]), volume.join("data")).unwrap();
    cluster.set(ids[3], "data_dir=volume/data");
    cluster.set(ids[3], "witness_dir=volume/witness");
    cluster.start(ids[3]).unwrap();
    cluster.serving(ids[3]).await.unwrap();
    cluster.pause(ids[3]);
    copy_dir(&volume, &copy).unwrap();
    cluster.resume(ids[3]);
    settle_and_forget(&cluster, &alice, &ids, |cluster, id| {
        cluster.kill(id);
        copy_dir(&copy, &volume).unwrap();
    })
    .await;
}

/// Two replicas miss the move, so that of the three whom the old disk meets, only one can know.
#[tokio::test]
async fn a_disk_left_behind_on_a_host_that_never_rebooted_makes_no_majority() {
    let (cluster, alice) = launch(spec()).await;
    let ids = leader_first(&cluster).await;
    ids[5..].iter().for_each(|&id| cluster.kill(id));
    cluster.move_away(ids[3]).unwrap();
    cluster.start(ids[3]).unwrap();
    cluster.serving(ids[3]).await.unwrap();
    settle_and_forget(&cluster, &alice, &ids, |cluster, id| cluster.move_back(id).unwrap()).await;
}

#[tokio::test]
async fn a_bare_majority_of_processes_restarts_without_the_others() {
    let (cluster, alice) = launch(spec()).await;
    let decision = settle(&alice, 1, 5).await;
    cluster.ids().for_each(|id| cluster.kill(id));
    cluster.ids().skip(3).for_each(|id| cluster.start(id).unwrap());
    assert_eq!(settle(&alice, 1, 5).await, decision);
    assert_paid(&cluster, &alice, 5).await;
}

#[tokio::test]
async fn a_blackout_that_empties_three_disks_loses_nothing() {
    let (cluster, alice) = launch(spec()).await;
    let ids = leader_first(&cluster).await;
    ids[4..].iter().for_each(|&id| cluster.kill(id));
    let decision = settle(&alice, 1, 5).await;

    ids.iter().for_each(|&id| cluster.reboot(id).unwrap());
    ids[..3].iter().for_each(|&id| cluster.wipe(id).unwrap());
    cluster.start_all().unwrap();
    assert_paid(&cluster, &alice, 5).await;
    assert_eq!(settle(&alice, 1, 5).await, decision);
}

#[tokio::test]
async fn a_wiped_replica_returns_by_snapshot_and_fills_in_its_history() {
    let (cluster, alice) = launch(spec().set("storage.snapshot_interval_blocks=100")).await;
    let first = settle(&alice, 1, 1).await;
    // More blocks than any replica keeps in memory for a follower that lags.
    let mut paid = 1;
    while alice.token() < Height(3000) {
        let more = (paid + 1..=paid + 8).map(async |seq| {
            tokio::time::sleep(Duration::from_millis(seq % 8 * 2)).await;
            settle(&alice, seq, 1).await
        });
        paid += futures_util::future::join_all(more).await.len() as u64;
    }
    let wiped = leader_first(&cluster).await[0];
    cluster.wipe(wiped).unwrap();
    cluster.start(wiped).unwrap();

    assert_paid(&cluster, &alice, paid.cast_signed()).await;
    assert_eq!(settle(&alice.pinned(wiped), 1, 1).await, first);
    cluster.whole().await.unwrap();
}
