//! `kestrel recover`, run as advised and then in every wrong way.

use ed25519_dalek::Signer;
use kestrel_api::pb::RecoverRequest;
use kestrel_client::recover_replica;
use kestrel_server::Config;
use kestrel_types::{Incarnation, Seq, Term, Timeline};

use super::*;

/// Takes these replicas' disks away, and starts every replica.
pub(super) async fn lose_disks(cluster: &Cluster, ids: &[ReplicaId]) -> Result<()> {
    for &id in ids {
        cluster.kill(id);
        fs::rename(cluster.data_dir(id), cluster.replica_dir(id).join("data.lost"))?;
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

/// Runs the command, and then the one that it prints.
pub(super) fn recover_as_advised(cluster: &Cluster) -> Result<()> {
    let (is_done, said) = recover(cluster, "")?;
    ensure!(!is_done && said.contains("Nothing was changed"), "{said}");
    let advised = said.trim_end().rsplit_once("kestrel recover --dir .").expect("it advises").1;
    let (is_done, said) = recover(cluster, advised)?;
    ensure!(is_done && said.contains("serves again"), "{said}");
    Ok(())
}

/// What a run does before it is interrupted: it moves one replica, with a signature by `signer`.
async fn begin_to_recover(cluster: &Cluster, id: ReplicaId, signer: ReplicaId) -> Result<()> {
    let settings = cluster.replica_dir(signer).join("replica.toml");
    let key = Config::load(&settings, &[])?.read_signing_key()?;
    let (profile, timeline) = (cluster.profile(), Timeline { first_term: Term(1000), id: 7 });
    let mut incarnation = 0;
    loop {
        let signature = key.sign(&timeline.order(profile.cluster, Incarnation(incarnation)));
        let (timeline, signature) = (Some(timeline.into()), signature.to_bytes().into());
        let request = RecoverRequest { incarnation, timeline, signature };
        let response = recover_replica(profile, None, id, request).await?;
        if response.timeline == timeline {
            return Ok(());
        }
        incarnation = response.incarnation;
    }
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
    recover_as_advised(&cluster)?;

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
    recover_as_advised(&cluster)?;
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
    recover_as_advised(&cluster)?;
    assert_eq!(received(&cluster, survivor).await?, with_the_lost);
    Ok(())
}

#[tokio::test]
async fn an_interrupted_recovery_is_finished_or_undone_by_the_next() -> Result<()> {
    for is_found in [false, true] {
        let cluster = launch(3).await?;
        let (lost, survivor) = ([0, 1].map(ReplicaId), ReplicaId(2));
        let paid = pay_a_while(&cluster).await?;
        assert_eq!(received(&cluster, survivor).await?, paid);
        lose_disks(&cluster, &lost).await?;
        assert_eq!(status_says(&cluster, "It refuses to serve").await, Some(1));
        assert!(begin_to_recover(&cluster, survivor, lost[0]).await.is_err());
        begin_to_recover(&cluster, survivor, survivor).await?;
        assert_eq!(status_says(&cluster, "different timelines").await, Some(1));
        if is_found {
            put_back(&cluster, &lost).await?;
            let (is_done, said) = recover(&cluster, "")?;
            assert!(is_done && said.contains("is undone"), "{said}");
        } else {
            cluster.ids().try_for_each(|id| cluster.reboot(id))?;
            restart(&cluster).await?;
            recover_as_advised(&cluster)?;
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
