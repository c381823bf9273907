//! `kestrel recover`, run as advised and then in every wrong way.

use ed25519_dalek::Signer;
use kestrel_api::pb::{RecoverRequest, RecoverResponse};
use kestrel_client::recover_replica;
use kestrel_server::Config;
use kestrel_types::{BlockId, Height, Incarnation, RecoveryOrder, Seq, Term, Timeline};

use super::*;

/// Takes these replicas' disks away, and starts every replica.
pub(super) async fn lose_disks(cluster: &Cluster, ids: &[ReplicaId]) -> Result<()> {
    for &id in ids {
        cluster.kill(id);
        fs::rename(cluster.data_dir(id), cluster.replica_dir(id).join("data.lost"))?;
    }
    // A survivor that still leads would order their barriers, and `recover` stops if a log grows.
    if 2 * ids.len() > cluster.ids().len() {
        for id in cluster.running() {
            cluster.status_until(id, |it| !it.replica.leads()).await?;
        }
    }
    restart(cluster).await
}

pub(super) async fn put_back(cluster: &Cluster, ids: &[ReplicaId]) -> Result<()> {
    for &id in ids {
        cluster.wipe(id)?;
        fs::rename(cluster.replica_dir(id).join("data.lost"), cluster.data_dir(id))?;
    }
    restart(cluster).await
}

pub(super) async fn restart(cluster: &Cluster) -> Result<()> {
    cluster.start_all()?;
    for id in cluster.ids() {
        cluster.status_until(id, |_| true).await?;
    }
    Ok(())
}

/// Runs the command, and returns whether it succeeded and what it said.
pub(super) fn recover(cluster: &Cluster, options: &str) -> Result<(bool, String)> {
    let output = kestrel(&cluster.dir(), &format!("recover --dir .{options}"))?;
    Ok((output.status.success(), text(&output)))
}

/// Runs the command, salvages the disks that it names, runs the command that it prints, and opens.
pub(super) async fn recover_as_advised(cluster: &Cluster) -> Result<()> {
    recover_as_advised_with(cluster, "").await
}

/// Likewise, with these options.
pub(super) async fn recover_as_advised_with(cluster: &Cluster, options: &str) -> Result<()> {
    let (mut is_done, mut said) = recover(cluster, options)?;
    if let Some((named, _)) = said.split_once("hold blocks that no replica can reach") {
        for id in cluster.ids().filter(|id| named.contains(&id.to_string())) {
            cluster.kill(id);
            let salvage = cluster.command("salvage", id)?.output()?;
            ensure!(text(&salvage).contains("Saved a snapshot"), "{}", text(&salvage));
        }
        restart(cluster).await?;
        (is_done, said) = recover(cluster, options)?;
        if said.contains("nothing to recover") {
            return Ok(());
        }
    }
    ensure!(!is_done && said.contains("Nothing was changed"), "{said}");
    let advised = said.trim_end().rsplit_once("kestrel recover --dir .").expect("it advises").1;
    let (is_done, said) = recover(cluster, advised)?;
    ensure!(is_done && said.contains("serves again"), "{said}\n{}", cluster.logs());
    cluster.open().await
}

/// Gives one replica an order, with a signature by `signer`.
pub(super) async fn give_order(
    cluster: &Cluster,
    (id, signer): (ReplicaId, ReplicaId),
    order: RecoveryOrder,
) -> Result<RecoverResponse> {
    let settings = cluster.replica_dir(signer).join("replica.toml");
    let key = Config::load(&settings, &[])?.read_signing_key()?;
    let request = RecoverRequest {
        signature: key.sign(&order.message(cluster.profile().cluster)).to_bytes().into(),
        incarnations: order.incarnations.iter().map(|it| it.0).collect(),
        timeline: Some(order.timeline.into()),
        cut_through: order.cut_through.map(Into::into),
        read_after: order.read_after.map(|it| it.0),
        read_keys: None,
        read_revocations: None,
        cut_only: order.cut_only.as_deref().map(Into::into),
        warrant: None,
    };
    Ok(recover_replica(cluster.profile(), None, id, request).await?)
}

/// What a run does before it is interrupted: it moves one replica, with a signature by `signer`.
pub(super) async fn begin_to_recover(
    cluster: &Cluster,
    id: ReplicaId,
    signer: ReplicaId,
) -> Result<()> {
    let mut end = BlockId::default();
    for id in cluster.running() {
        cluster.status_until(id, |_| true).await?;
        let disk = give_order(cluster, (id, id), RecoveryOrder::default()).await?;
        let height = Height(disk.status.unwrap_or_default().ordered);
        end = end.max(BlockId { term: Term(disk.ordered_term), height });
    }
    let timeline = Timeline::default().branch(end, end.term, 7).expect("terms are left");
    let mut incarnation = Incarnation(0);
    let deadline = std::time::Instant::now() + TIMEOUT;
    loop {
        ensure!(std::time::Instant::now() < deadline, "replica {id} does not take the order");
        let order = RecoveryOrder {
            timeline: timeline.clone(),
            incarnations: vec![incarnation; 3],
            ..Default::default()
        };
        let response = give_order(cluster, (id, signer), order).await?;
        if response.timeline == Some(timeline.clone().into()) {
            return Ok(());
        }
        incarnation = Incarnation(response.incarnation);
    }
}

/// The empty replicas start while the survivor still leads, so its log may grow under the command.
/// That may stop the command, which must then say to run it again.
#[tokio::test]
async fn a_recovery_that_races_the_surviving_leader_loses_nothing() -> Result<()> {
    let cluster = launch(3).await?;
    let (paid, survivor) = (pay_a_while(&cluster).await?, cluster.leader().await?);
    assert_eq!(received(&cluster, survivor).await?, paid);
    let lost = Vec::from_iter(cluster.ids().filter(|id| *id != survivor));
    lost.iter().for_each(|id| cluster.kill(*id));
    lost.iter().try_for_each(|id| cluster.wipe(*id))?;
    restart(&cluster).await?;
    if let Err(stopped) = recover_as_advised(&cluster).await {
        ensure!(stopped.to_string().contains("run this command again"), "{stopped}");
        cluster.status_until(survivor, |it| !it.replica.leads()).await?;
        recover_as_advised(&cluster).await?;
    }
    assert_nothing_lost(&cluster, paid).await
}

#[tokio::test]
async fn three_of_seven_disks_keep_all_that_they_held_and_the_members_carry_on() -> Result<()> {
    let cluster = launch(7).await?;
    let lost = Vec::from_iter(cluster.ids().take(4));
    let first = client(&cluster)?.submit(77, Seq(1), one_cent()).await?;
    let load = Load::start(&cluster).await?;
    let paid = 1 + pay_a_while(&cluster).await?;
    assert!(recover(&cluster, " --continue-from 1")?.1.contains("nothing to recover"));

    // The last replica to lose its disk can acknowledge nothing that those who keep theirs lack.
    for &id in &lost[..3] {
        cluster.kill(id);
    }
    let paid = paid + pay_a_while(&cluster).await?;
    cluster.kill(lost[3]);
    assert!(recover(&cluster, "")?.1.contains("every replica must answer"));
    lose_disks(&cluster, &lost).await?;
    assert_eq!(status_says(&cluster, "Run `kestrel recover --dir DIR`").await, Some(1));
    assert!(recover(&cluster, " --continue-from 1")?.1.contains("so nothing was changed"));
    recover_as_advised(&cluster).await?;

    let paid = paid + load.finish().await?;
    assert_eq!(received(&cluster, lost[0]).await?, paid);
    cluster.whole().await?;
    assert_eq!(client(&cluster)?.pinned(lost[1]).submit(77, Seq(1), one_cent()).await?, first);
    assert!(recover(&cluster, "")?.1.contains("nothing to recover"));
    Ok(())
}

#[tokio::test]
async fn disks_that_turn_up_after_the_others_went_on_are_ignored_and_kept() -> Result<()> {
    let cluster = launch(3).await?;
    let ([first, second], survivor) = ([0, 1].map(ReplicaId), ReplicaId(2));
    let mut paid = pay_a_while(&cluster).await?;
    assert_eq!(received(&cluster, survivor).await?, paid);
    cluster.kill(survivor);
    let with_the_lost = paid + pay_a_while(&cluster).await? + pay_a_while(&cluster).await?;
    cluster.kill(first);
    cluster.kill(second);
    lose_disks(&cluster, &[first, second]).await?;
    recover_as_advised(&cluster).await?;
    assert_eq!(received(&cluster, first).await?, paid);

    put_back(&cluster, &[first]).await?;
    paid += pay_a_while(&cluster).await?;
    assert_eq!(status_says(&cluster, "Replica 0 is in another timeline").await, Some(0));
    let (is_done, said) = recover(&cluster, "")?;
    assert!(!is_done && said.contains("rename their data directories"), "{said}");
    lose_disks(&cluster, &[first]).await?;
    assert_eq!(received(&cluster, first).await?, paid);

    // Their transfers are still there, for an operator who would rather have those.
    put_back(&cluster, &[first, second]).await?;
    lose_disks(&cluster, &[survivor]).await?;
    recover_as_advised(&cluster).await?;
    assert_eq!(received(&cluster, survivor).await?, with_the_lost);
    Ok(())
}

#[tokio::test]
async fn an_interrupted_recovery_is_finished_by_the_next() -> Result<()> {
    for is_found in [false, true] {
        let cluster = launch(3).await?;
        let (lost, survivor) = ([0, 1].map(ReplicaId), ReplicaId(2));
        let paid = pay_a_while(&cluster).await?;
        assert_eq!(received(&cluster, survivor).await?, paid);
        lose_disks(&cluster, &lost).await?;
        assert_eq!(status_says(&cluster, "It refuses to serve").await, Some(1));
        assert!(begin_to_recover(&cluster, survivor, lost[0]).await.is_err());
        begin_to_recover(&cluster, survivor, survivor).await?;
        assert_eq!(status_says(&cluster, "Run `kestrel recover").await, Some(1));
        if is_found {
            put_back(&cluster, &lost).await?;
            // The two are a majority, and go on by themselves if their boot markers let them.
            sleep(Duration::from_secs(3)).await;
            if recover(&cluster, "")?.1.contains("parted the disks that are now at replica 2 ") {
                lose_disks(&cluster, &[survivor]).await?;
            } else {
                assert!(recover(&cluster, "")?.1.contains("no block is lost"));
                recover_as_advised(&cluster).await?;
            }
        } else {
            cluster.ids().try_for_each(|id| cluster.reboot(id))?;
            restart(&cluster).await?;
            recover_as_advised(&cluster).await?;
        }
        assert_eq!(received(&cluster, survivor).await?, paid);
    }
    Ok(())
}

#[tokio::test]
async fn it_does_not_start_a_ledger_again_from_empty_disks() -> Result<()> {
    let cluster = launch(3).await?;
    lose_disks(&cluster, &Vec::from_iter(cluster.ids())).await?;
    let (is_done, said) = recover(&cluster, " --continue-from 0")?;
    assert!(!is_done && said.contains("every disk is empty"), "{said}");
    Ok(())
}
