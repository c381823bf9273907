//! A cluster that loses blocks which the archive holds, with and without the operator's knowledge.

use super::*;

/// Each replica's disk was copied after payment 10. The archive holds payment 20, whose place this returns.
pub(super) async fn with_old_disks() -> Result<(Cluster, Place)> {
    let cluster = Cluster::launch(spec(3)).await?;
    let copied = pay(&cluster, 1..=10).await?[9].height;
    for id in cluster.ids() {
        cluster.status_until(id, |it| it.replica.durable >= copied).await?;
        cluster.copy_disk(id)?;
    }
    let last = pay(&cluster, 11..=20).await?[9];
    kestrel(&cluster, &once("--to a --to b --to c --to d --snapshot-seconds 0")).await?;
    cluster.ids().try_for_each(|id| cluster.reboot(id))?;
    Ok((cluster, last))
}

/// Goes on from one old disk.
pub(super) async fn recover(cluster: &Cluster) -> Result<()> {
    cluster.restore_disk(ReplicaId(0))?;
    cluster.ids().skip(1).try_for_each(|id| cluster.wipe(id))?;
    cluster.start_all()?;
    let advice = || async {
        let Ended { out, error, .. } = run(cluster, "recover --dir .").await.ok()?;
        Some((out + &error).split_once("--continue-from ")?.1.split_whitespace().next()?.to_owned())
    };
    let height = eventually(advice).await.context("it advises no recovery")?;
    let given_up = ["a", "b", "c", "d"].map(|it| format!(" --without-archive {it}")).concat();
    kestrel(cluster, &format!("recover --dir .{given_up} --continue-from {height}")).await?;
    cluster.open().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_raises_an_alarm_freezes_the_floor_and_keeps_both_sides() -> Result<()> {
    // The other branch is first shorter than the archive's, and then longer.
    for last in [101, 140] {
        let (cluster, _) = with_old_disks().await?;
        cluster.ids().try_for_each(|id| cluster.restore_disk(id))?;
        cluster.start_all()?;
        pay(&cluster, 101..=last).await?;
        let archiver = Embedded::start(&cluster, KEEP_NOTHING)?;
        archiver.until(|it| it.alarms.iter().any(|it| it.contains("has forked"))).await?;
        run(&cluster, &once("--to a")).await?.assert_says(65, "has forked");
        drop(archiver);
        assert_eq!(floor(&cluster).await?, Height(1));
        assert_holds(&cluster, &["a"], 20).await?;

        let alarm = super::alarms::only_alarm(&cluster).await?;
        alarm.conflicting.context("it keeps no evidence")?.verify(&cluster.profile().keys())?;
        let accept = format!("archive resolve {} --accept --from a", alarm.height);
        run(&cluster, &accept).await?.assert_says(1, "cannot go on across a fork");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_archive_follows_a_recovery_and_keeps_what_that_gave_up() -> Result<()> {
    let (cluster, given_up) = with_old_disks().await?;
    fs::copy(cluster.dir().join("cluster.toml"), cluster.dir().join("old.toml"))?;
    recover(&cluster).await?;
    assert_eq!(kestrel(&cluster, "audit a").await?["given_up"], true);
    run(&cluster, "archive statement 20 --from a").await?.assert_says(1, "a recovery has given up");
    run(&cluster, &once("--to a --profile old.toml")).await?.assert_says(1, "the new profile");

    let last = pay(&cluster, 101..=130).await?[29];
    let archiver = Embedded::start(&cluster, KEEP_NOTHING)?;
    archiver.until(|it| it.floor > last.height && it.problems().is_empty()).await?;
    drop(archiver);
    for profile in ["--profile cluster.toml", "--profile old.toml"] {
        let audit = kestrel(&cluster, &format!("audit a {profile}")).await?;
        assert!(audit["given_up"] == false && audit["height"].as_u64() >= Some(last.height.0));
    }
    assert_eq!(changes(&cluster, "--from a").await?, Vec::from_iter((1..=10).chain(101..=130)));
    let before = "--from a --timeline 0 --profile old.toml";
    assert_eq!(changes(&cluster, before).await?, Vec::from_iter(1..=20));
    kestrel(&cluster, &format!("archive receipt {}:0 {before}", given_up.height)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archiver_that_runs_throughout_tells_a_recovery_from_a_fork() -> Result<()> {
    for is_recovered in [true, false] {
        let (cluster, last) = with_old_disks().await?;
        cluster.start_all()?;
        let archiver = Embedded::start(&cluster, Retention::default())?;
        archiver.until(|it| it.executed_height > Some(last.height)).await?;
        cluster.ids().try_for_each(|id| cluster.reboot(id))?;
        if is_recovered {
            recover(&cluster).await?;
            let last = pay(&cluster, 101..=160).await?[59];
            archiver
                .until(|it| it.executed_height >= Some(last.height) && it.problems().is_empty())
                .await?;
            assert_eq!(
                changes(&cluster, "--from a").await?,
                Vec::from_iter((1..=10).chain(101..=160))
            );
        } else {
            cluster.ids().try_for_each(|id| cluster.restore_disk(id))?;
            cluster.start_all()?;
            archiver.until(|it| it.alarms.iter().any(|it| it.contains("has forked"))).await?;
        }
    }
    Ok(())
}
