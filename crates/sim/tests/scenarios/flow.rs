//! Flow control under overload, slow disks and slow replicas, with calls made at the replicas directly.

use kestrel_replica::{Reply, Retry, Tuning};
use kestrel_sim::timed::{Call, Cluster};

use crate::{MS, assert_within, launch, trickle, worst_latency};

#[test]
fn under_overload_the_refusals_fall_on_the_member_that_floods() {
    const FLOODER: u64 = 99;
    let mut cluster = launch(&Tuning::default());
    // The cluster can take 50,000 a second, and is offered four times that.
    cluster.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    let start = cluster.now;
    cluster.run(10_000 * MS, |cluster| {
        trickle(cluster);
        cluster.submit(0, FLOODER, 200);
    });
    let steady = |call: &Call| call.made_at >= start + 5000 * MS;
    assert_within(
        worst_latency(&mut cluster, |call| steady(call) && call.member != FLOODER),
        0..=220,
    );
    let answered = cluster.calls.iter().filter(|call| steady(call) && call.latency().is_some());
    let goodput = answered.map(|call| call.requests).sum::<u64>() / 5;
    assert!(goodput >= 47_000, "only {goodput} a second");
}

#[test]
fn under_overload_by_everybody_the_pipeline_stays_short_and_full() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    let mut member = 0;
    cluster.run(8000 * MS, |cluster| {
        for _ in 0..4 {
            member = (member + 1) % 70;
            cluster.submit(member as usize % 7, member, 50);
        }
    });
    assert_within(cluster.status(3).final_wait, 0..=200);
    let since = cluster.now - 3000 * MS;
    let lately = |call: &&Call| call.latency().is_some_and(|wait| call.made_at + wait >= since);
    let goodput = cluster.calls.iter().filter(lately).map(|call| call.requests).sum::<u64>() / 3;
    assert!(goodput >= 47_000, "only {goodput} a second");
}

#[test]
fn a_delay_that_is_no_queue_does_not_choke_the_cluster() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites.iter_mut().for_each(|site| site.sync_time = 100 * MS);
    let start = cluster.now;
    cluster.run(12_000 * MS, |cluster| _ = cluster.submit(0, 1, 20));
    assert_within(worst_latency(&mut cluster, |call| call.made_at >= start + 10_000 * MS), 0..=230);
}

#[test]
fn a_burst_gets_through_within_a_second() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites.iter_mut().for_each(|site| site.request_time = MS / 2000);
    cluster.run(500 * MS, trickle);
    let (start, mut unsent, mut sent) = (cluster.now, 200, Vec::new());
    let mut quiet_until = start;
    cluster.run(1500 * MS, |cluster| {
        // A client that honours retry times.
        sent.retain(|call: &usize| match &cluster.calls[*call].reply {
            Some((Reply::Retry(_, Retry::Overloaded(after)), at)) => {
                (unsent, quiet_until) = (unsent + 1, *at + *after);
                false
            }
            _ => true,
        });
        while unsent > 0 && cluster.now >= quiet_until {
            sent.push(cluster.submit(6, 99, 1000));
            unsent -= 1;
        }
    });
    let done = sent
        .iter()
        .map(|call| cluster.calls[*call].made_at + cluster.calls[*call].latency().unwrap());
    assert_eq!(sent.len(), 200);
    assert_within(done.max().unwrap() - start, 0..=850);
}

/// 60,000 transfers a second from 70 members, of whom the first sends a fifth and the others ever less.
fn peak(cluster: &mut Cluster) {
    let ms = cluster.now.as_millis() as u64;
    for member in 1..=70 {
        let requests = 12 * (ms + 1) / member - 12 * ms / member;
        let site =
            (member as usize..).map(|site| site % 7).find(|site| !cluster.sites[*site].cut_off);
        if requests > 0 {
            cluster.submit(site.unwrap(), member, requests);
        }
    }
}

#[test]
fn slow_disks_do_not_choke_members_of_all_sizes_either() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites.iter_mut().for_each(|site| site.sync_time = 70 * MS);
    let start = cluster.now;
    cluster.run(4000 * MS, peak);
    assert_within(worst_latency(&mut cluster, |call| call.made_at >= start + 2500 * MS), 0..=200);
}

#[test]
fn a_failover_at_peak_refuses_nobody_and_leaves_no_backlog() {
    let mut cluster = launch(&Tuning::default());
    cluster.run(1000 * MS, peak);
    cluster.sites[3].cut_off = true;
    let lost_at = cluster.now;
    cluster.run(1500 * MS, peak);
    assert_within(worst_latency(&mut cluster, |call| call.site != 3), 0..=550);
    assert_within(worst_latency(&mut cluster, |call| call.made_at >= lost_at + 400 * MS), 0..=140);
}

/// 70 members offer twice the 50,000 a second that the cluster can take.
fn saturate(cluster: &mut Cluster) {
    let member = cluster.now.as_millis() as u64 % 70;
    cluster.submit(member as usize % 6, member, 100);
}

/// A saturated cluster to which site 6 has just returned, 3 s behind, and slower by `percent`.
fn with_a_straggler(percent: u32) -> Cluster {
    let mut cluster = launch(&Tuning { retained_blocks_max: 256, ..Tuning::default() });
    cluster.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    cluster.sites[6].request_time = MS / 50 * (100 + percent) / 100;
    cluster.sites[6].cut_off = true;
    cluster.run(3000 * MS, saturate);
    cluster.sites[6].cut_off = false;
    cluster
}

/// The requests a second that become final during `seconds` more of saturation.
fn goodput(cluster: &mut Cluster, seconds: u32) -> u64 {
    let before = cluster.status(3).final_header.requests_total;
    cluster.run(1000 * seconds * MS, saturate);
    (cluster.status(3).final_header.requests_total - before) / u64::from(seconds)
}

#[test]
fn ordering_slows_until_a_replica_as_fast_as_the_rest_has_caught_up() {
    let mut cluster = with_a_straggler(0);
    let (meanwhile, after) = (goodput(&mut cluster, 22), goodput(&mut cluster, 4));
    println!("{meanwhile} a second meanwhile, {after} after; {:?}", cluster.status(6).standing);
    assert!(cluster.status(6).serving);
    assert_within(cluster.status(6).execute_wait, 0..=250);
    assert!(meanwhile >= 38_000 && after >= 47_000);
}

#[test]
fn a_bad_spell_of_one_machine_holds_up_nobody_else() {
    let mut cluster = launch(&Tuning::default());
    let load =
        |cluster: &mut Cluster| _ = cluster.submit(0, cluster.now.as_millis() as u64 % 70, 50);
    // Four fifths of the 50,000 a second that are offered.
    cluster.sites[6].request_time = MS / 40;
    cluster.run(12_000 * MS, load);
    assert!(!cluster.status(6).serving);
    cluster.sites[6].request_time = MS / 200;
    cluster.run(5000 * MS, load);
    assert!(cluster.status(6).serving);
    assert_within(worst_latency(&mut cluster, |_| true), 0..=120);
}

#[test]
fn a_replica_that_fell_behind_is_waited_for_once_it_is_as_fast_as_the_rest() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    cluster.sites[6].request_time = MS / 25;
    assert!(goodput(&mut cluster, 5) >= 47_000 && !cluster.status(6).serving);
    cluster.sites[6].request_time = MS / 50;
    assert!(goodput(&mut cluster, 32) >= 38_000 && cluster.status(6).serving);
    assert!(goodput(&mut cluster, 20) >= 47_000 && cluster.status(6).serving);
    assert_within(cluster.status(6).execute_wait, 0..=250);
}

#[test]
fn a_replica_that_stays_slow_does_not_set_the_pace() {
    for (percent, seconds, goodput_min) in [(30, 120, 42_000), (100, 15, 47_000)] {
        let goodput = goodput(&mut with_a_straggler(percent), seconds);
        println!("{goodput} a second");
        assert!(goodput >= goodput_min);
    }
}

#[test]
fn a_long_flood_does_not_teach_the_gateways_that_its_queue_is_normal() {
    const FLOODER: u64 = 99;
    let mut cluster = launch(&Tuning::default());
    // The cluster can take 80,000 a second, most of which the others need.
    cluster.sites.iter_mut().for_each(|site| site.request_time = MS / 80);
    cluster.run(15_000 * MS, |cluster| {
        peak(cluster);
        cluster.submit(4, FLOODER, 260);
    });
    let since = cluster.now - 5000 * MS;
    let light = |call: &Call| call.made_at >= since && (10..FLOODER).contains(&call.member);
    assert_within(worst_latency(&mut cluster, light), 0..=250);
}

#[test]
fn the_others_wait_little_from_the_first_moment_of_a_flood() {
    const FLOODER: u64 = 99;
    let mut cluster = launch(&Tuning::default());
    cluster.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    cluster.run(1000 * MS, trickle);
    cluster.run(5000 * MS, |cluster| {
        trickle(cluster);
        cluster.submit(6, FLOODER, 1000);
    });
    assert_within(worst_latency(&mut cluster, |call| call.member != FLOODER), 0..=220);
}

#[test]
fn a_flood_is_held_back_for_a_slow_majority_even_if_the_leader_is_fast() {
    const FLOODER: u64 = 99;
    let mut cluster = launch(&Tuning::default());
    [1, 2, 4, 5].into_iter().for_each(|site| cluster.sites[site].request_time = MS / 50);
    cluster.run(1000 * MS, trickle);
    let start = cluster.now;
    cluster.run(5000 * MS, |cluster| {
        trickle(cluster);
        cluster.submit(6, FLOODER, 1000);
    });
    let others = |call: &Call| call.member != FLOODER;
    assert_within(worst_latency(&mut cluster, others), 0..=350);
    assert_within(
        worst_latency(&mut cluster, |it| others(it) && it.made_at > start + 1500 * MS),
        0..=250,
    );
}

#[test]
fn two_members_that_flood_at_different_sites_get_equal_shares() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    cluster.run(6000 * MS, |cluster| {
        cluster.submit(3, 1, 1000);
        cluster.submit(6, 2, 50);
    });
    let since = cluster.now - 4000 * MS;
    let lately = |call: &&Call| call.latency().is_some_and(|wait| call.made_at + wait >= since);
    let [near, far] = [1, 2].map(|member| {
        let own = cluster.calls.iter().filter(lately).filter(|call| call.member == member);
        own.map(|call| call.requests).sum::<u64>() / 4
    });
    assert!(near.min(far) >= 23_500, "{near} and {far} a second");
}
