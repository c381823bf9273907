//! Whichever one machine fails at the peak, nobody waits long, and a replica that lags delays nobody else.

use kestrel_replica::{Notice, Tuning};
use kestrel_sim::timed::{Cluster, Costs, Setup, Snapshots};
use rayon::prelude::*;

use super::{Duration, MS, assert_within, seed, worst_latency};

const GIGABIT: u64 = 125_000_000;
/// Offers and their acceptances.
const DAILY_RATE: u64 = 120_000;

/// An operation takes the mean of an offer with 300 bytes of details and of its acceptance.
fn at_the_daily_peak() -> Cluster {
    let tuning = Tuning { link_bytes_per_second: Some(GIGABIT), ..Tuning::default() };
    let (costs, reference_bytes, details_bytes) = (Costs::RELEASE, 59, 150);
    let setup = Setup { tuning, costs, reference_bytes, details_bytes, ..seed::setup() };
    let mut cluster = Cluster::with(Setup { cores: 8, members: 210, ..setup });
    for site in &mut cluster.sites {
        (site.uplink, site.downlink) = (Some(GIGABIT), Some(GIGABIT));
    }
    cluster.run(1000 * MS, |it| it.offer(DAILY_RATE));
    cluster
}

/// Strikes each of these sites in a run of its own, which lasts for `time` more. Nobody may wait over 600 ms, and the
/// site must have sent its members' feeds elsewhere if it `stops_serving`.
fn bear(sites: &[usize], time: Duration, stops_serving: bool, fault: fn(&mut Cluster, usize)) {
    sites.par_iter().for_each(|&site| {
        let mut cluster = at_the_daily_peak();
        fault(&mut cluster, site);
        cluster.run(300 * MS, |it| it.offer(DAILY_RATE));
        assert!(!stops_serving || !cluster.status(site).serving, "site {site} still serves");
        cluster.run(time - 300 * MS, |it| it.offer(DAILY_RATE));
        cluster.run(1000 * MS, |_| {});
        let longest = cluster.payments.iter().map(|it| it.latency.unwrap_or(Duration::MAX)).max();
        print!("site {site}: ");
        assert_within(longest.unwrap(), 0..=600);
    });
}

const ALL: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
/// The leader, and the farthest gateway.
const EXTREMES: [usize; 2] = [3, 6];
const LONG: Duration = Duration::from_secs(10);

#[test]
fn nobody_waits_600_ms_whichever_machine_dies() {
    bear(&ALL, 1000 * MS, false, Cluster::kill);
}

#[test]
fn nobody_waits_600_ms_whichever_machine_falls_silent() {
    bear(&ALL, 1000 * MS, false, |cluster, site| cluster.pause(site, LONG));
}

#[test]
fn nobody_waits_600_ms_for_a_machine_that_only_its_members_reach() {
    bear(&EXTREMES, 1000 * MS, true, |cluster, site| cluster.sites[site].cut_off = true);
}

#[test]
fn nobody_waits_600_ms_for_an_executor_that_hangs() {
    bear(&EXTREMES, 1000 * MS, true, |cluster, site| cluster.hold_up_execution(site, LONG));
}

#[test]
fn nobody_waits_600_ms_for_a_disk_that_hangs() {
    bear(&EXTREMES, 1500 * MS, true, |cluster, site| {
        cluster.sites[site].sync_time = LONG;
        cluster.hold_up_archive(site, LONG);
    });
}

/// The replica goes on until the bound on that worker's queue is reached, which takes 1.3 s.
#[test]
fn no_payment_waits_600_ms_for_a_log_or_a_history_that_hangs() {
    bear(&EXTREMES, 2000 * MS, false, |cluster, site| cluster.sites[site].sync_time = LONG);
    bear(&EXTREMES, 2000 * MS, false, |cluster, site| cluster.hold_up_archive(site, LONG));
}

/// It keeps up with a half or with nine tenths of the load, and so never counts as hung.
#[test]
fn nobody_waits_600_ms_for_an_executor_that_falls_ever_further_behind() {
    bear(&[1, 6], 4000 * MS, false, |cluster, site| cluster.sites[site].request_time = MS / 60);
    bear(&[1, 6], 4000 * MS, false, |cluster, site| cluster.sites[site].request_time = MS / 108);
}

#[test]
fn a_gateway_that_is_cut_off_does_not_report_a_majority_of_its_peers_as_down() {
    let mut cluster = at_the_daily_peak();
    cluster.sites[5].cut_off = true;
    cluster.run(100 * MS, |it| it.offer(DAILY_RATE));
    while cluster.status(5).serving {
        assert!(cluster.status(5).gateways.iter().flatten().count() >= 4);
        cluster.run(MS, |it| it.offer(DAILY_RATE));
    }
}

/// The last site.
const LAGGARD: usize = 6;

/// 45,000 transfers a second through the other sites.
fn near_capacity(cluster: &mut Cluster) {
    let member = cluster.now.as_millis() as u64 % 70;
    cluster.submit(member as usize % LAGGARD, member, 45);
}

/// Its executors can do 50,000 transfers a second.
fn busy(tuning: Tuning) -> Cluster {
    let mut cluster = Cluster::with(Setup { tuning, ..seed::setup() });
    cluster.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    cluster.run(2000 * MS, near_capacity);
    cluster
}

#[test]
fn a_follower_that_is_a_little_too_slow_for_the_load_does_not_slow_the_others() {
    let mut cluster = busy(Tuning::default());
    let since = cluster.now;
    cluster.sites[LAGGARD].request_time = MS / 43;
    cluster.run(10_000 * MS, near_capacity);
    assert_within(worst_latency(&mut cluster, |it| it.made_at >= since), 0..=135);
}

#[test]
fn a_replica_that_catches_up_near_capacity_finishes_and_does_not_slow_the_others() {
    let mut cluster = busy(Tuning { retained_blocks_max: 256, ..Tuning::default() });
    cluster.sites[LAGGARD].cut_off = true;
    cluster.run(2000 * MS, near_capacity);
    cluster.sites[LAGGARD].cut_off = false;
    let since = cluster.now;
    cluster.run(25_000 * MS, near_capacity);
    assert!(cluster.status(LAGGARD).serving);
    assert_within(worst_latency(&mut cluster, |it| it.made_at >= since), 0..=135);
}

/// The ledger has grown since its genesis, so an emptied replica learns only from a snapshot how large it is.
/// More blocks pass while that is loaded than are worth fetching a small one for.
#[test]
fn a_replica_fetches_one_snapshot_although_that_takes_long_to_load() {
    let tuning =
        Tuning { retained_blocks_max: 256, snapshot_gap_blocks: 1000, ..Tuning::default() };
    let mut cluster = Cluster::with(Setup { tuning, ..seed::setup() });
    let snapshots = Snapshots { fetch_time: 3000 * MS, load_time: 5000 * MS, accounts: 2_000_000 };
    cluster.sites[LAGGARD].snapshots = Some(snapshots);
    cluster.sites[LAGGARD].cut_off = true;
    cluster.run(4000 * MS, near_capacity);
    cluster.sites[LAGGARD].cut_off = false;
    cluster.run(25_000 * MS, near_capacity);
    let is_install = |(_, it): &&(_, Notice)| matches!(it, Notice::SnapshotInstalled { .. });
    assert_eq!(cluster.notices.iter().filter(is_install).count(), 1);
    assert!(cluster.status(LAGGARD).serving);
}
