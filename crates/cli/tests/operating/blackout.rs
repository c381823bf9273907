//! After a blackout every replica must answer, so one machine that is sick and not dead matters.

use super::*;

const SICK: ReplicaId = ReplicaId(2);
const DAY_MS: i32 = 86_400_000;

/// A cluster that has settled so many payments, and then lost all power.
async fn after_a_blackout() -> Result<(Cluster, i64)> {
    let cluster = launch(3).await?;
    let paid = pay_a_while(&cluster).await?;
    cluster.ids().try_for_each(|id| cluster.reboot(id))?;
    cluster.wire_power()?;
    Ok((cluster, paid))
}

/// Follows the advice to vouch for the two replicas that are well.
async fn vouch_as_advised(cluster: &Cluster, paid: i64) -> Result<()> {
    assert_eq!(status_says(cluster, "on 2 of replicas 0 and 1,").await, Some(1));
    for id in cluster.ids().filter(|id| *id != SICK) {
        let vouched = cluster.command("vouch", id)?.output()?;
        assert!(vouched.status.success(), "{}", text(&vouched));
    }
    assert_eq!(received(cluster, ReplicaId(0)).await?, paid);
    Ok(())
}

#[tokio::test]
async fn a_disk_that_takes_seconds_to_sync_only_delays_the_others() -> Result<()> {
    let (cluster, paid) = after_a_blackout().await?;
    cluster.start(SICK)?;
    cluster.status_until(SICK, |_| true).await?;
    cluster.slow_syncs(SICK, Duration::from_millis(3200))?;
    cluster.start_all()?;
    assert_eq!(received(&cluster, ReplicaId(0)).await?, paid);
    Ok(())
}

#[tokio::test]
async fn a_clock_that_is_weeks_behind_the_certificates_holds_up_nobody() -> Result<()> {
    let (cluster, paid) = after_a_blackout().await?;
    cluster.set_clock(SICK, -20 * DAY_MS)?;
    cluster.start_all()?;
    assert_eq!(received(&cluster, SICK).await?, paid);
    Ok(())
}

#[tokio::test]
async fn a_disk_that_hangs_is_named_with_the_way_around_it() -> Result<()> {
    let (cluster, paid) = after_a_blackout().await?;
    cluster.start(SICK)?;
    cluster.status_until(SICK, |_| true).await?;
    cluster.jam_disk(SICK)?;
    cluster.start_all()?;
    status_says(&cluster, "Replica 2 has waited").await;
    vouch_as_advised(&cluster, paid).await
}

#[tokio::test]
async fn a_machine_that_can_make_no_link_is_named_with_the_way_around_it() -> Result<()> {
    let (cluster, paid) = after_a_blackout().await?;
    cluster.network().partition(&[SICK]);
    cluster.start_all()?;
    status_says(&cluster, "it waits for replica 2.").await;
    vouch_as_advised(&cluster, paid).await
}
