//! A leader that is slow gives way, and one that is only busy does not. Members run the real client.

use kestrel_sim::timed::{Costs, Packets};
use kestrel_wan::Loss;

use super::*;

/// On the reference network.
const LEADER: usize = 3;
const RATE: u64 = 20_000;
const MBIT: u64 = 125_000;

/// A transfer takes 50 bytes, so the leader sends 48 Mbit/s.
fn setup() -> Setup {
    Setup { costs: Costs::MEASURED, members: 70, reference_bytes: 45, ..seed::setup() }
}

fn told(mbit: Option<u64>) -> Setup {
    let link_bytes_per_second = mbit.map(|it| it * MBIT);
    Setup { tuning: Tuning { link_bytes_per_second, ..Tuning::default() }, ..setup() }
}

/// Heartbeats then queue behind the blocks.
fn in_packets(setup: Setup) -> Setup {
    let uplink_bytes_per_second = setup.tuning.link_bytes_per_second.unwrap_or(1000 * MBIT);
    let packets = Packets { loss: Loss::default(), has_udp: true, uplink_bytes_per_second };
    Setup { packets: Some(packets), ..setup }
}

/// Runs the usual load beside `each_ms`, and returns how many terms began.
fn elections(cluster: &mut Cluster, seconds: u32, mut each_ms: impl FnMut(&mut Cluster)) -> u64 {
    let term = cluster.status(1).term;
    cluster.run(1000 * seconds * MS, |it| {
        it.offer(RATE);
        each_ms(it);
    });
    cluster.status(1).term.0 - term.0
}

/// Within 8 s of the fault the other sites' members are served as usual, and they stay so.
#[track_caller]
fn gives_way(setup: Setup, mut fault: impl FnMut(&mut Cluster)) {
    let mut cluster = Cluster::with(setup);
    elections(&mut cluster, 1, |_| {});
    let (began, mut led_until) = (cluster.now, cluster.now);
    elections(&mut cluster, 8, |it| {
        fault(it);
        led_until = if it.leader(1) == Some(LEADER) { it.now } else { led_until };
    });
    println!("it led for {:?}", led_until - began);
    assert_ne!(cluster.leader(1), Some(LEADER));
    let period = cluster.now..cluster.now + 19_000 * MS;
    assert_eq!(elections(&mut cluster, 20, fault), 0);
    let p99 =
        cluster.worst_p99(|it| period.contains(&it.due_at) && cluster.site_of(it.member) != LEADER);
    assert_within(p99, 0..=200);
}

#[test]
fn a_leader_with_a_slow_uplink_gives_way() {
    for setup in
        [told(None), told(Some(1000)), in_packets(told(None)), in_packets(told(Some(1000)))]
    {
        gives_way(setup, |it| it.sites[LEADER].uplink = Some(6 * MBIT));
    }
}

#[test]
fn a_leader_with_a_slow_downlink_gives_way() {
    gives_way(setup(), |it| it.sites[LEADER].downlink = Some(5 * MBIT));
}

#[test]
fn a_leader_with_a_slow_executor_gives_way() {
    gives_way(setup(), |it| it.sites[LEADER].request_time = MS / 15);
    // It then lags too little more than the others to count as slow, and only its queue shows the fault.
    gives_way(setup(), |it| {
        it.sites.iter_mut().for_each(|site| site.sync_time = 20 * MS);
        it.sites[LEADER].request_time = MS / 15;
    });
}

#[test]
fn a_leader_with_a_disk_that_writes_slowly_gives_way() {
    gives_way(setup(), |it| it.sites[LEADER].disk = Some(500_000));
}

#[test]
fn a_leader_that_gets_little_of_its_processor_gives_way() {
    gives_way(setup(), |it| it.hold_up_protocol(LEADER, MS * 999 / 1000));
}

#[test]
fn three_slow_replicas_give_way_one_after_another() {
    let mut cluster = Cluster::with(setup());
    (1..=3).for_each(|site| cluster.sites[site].uplink = Some(6 * MBIT));
    elections(&mut cluster, 25, |_| {});
    assert!(cluster.leader(0).is_some_and(|it| !(1..=3).contains(&it)));
    assert_eq!(elections(&mut cluster, 20, |_| {}), 0);
}

#[test]
fn an_overload_of_all_executors_or_all_disks_moves_no_lead() {
    for (request_time, disk) in [(MS / 10, None), (Duration::ZERO, Some(500_000))] {
        let mut cluster = Cluster::with(setup());
        cluster.sites.iter_mut().for_each(|it| (it.request_time, it.disk) = (request_time, disk));
        assert_eq!(elections(&mut cluster, 30, |_| {}), 0, "{request_time:?}, {disk:?}");
    }
}

/// Whoever leads has the most to do, and so the slowest syncs.
#[test]
fn an_overload_in_which_every_leader_lags_moves_no_lead() {
    let mut cluster = Cluster::with(setup());
    cluster.sites.iter_mut().for_each(|it| it.request_time = MS / 10);
    let usual = cluster.sites[0].sync_time;
    let slow_the_leader = |it: &mut Cluster| {
        let leader = it.leader(1);
        for (id, site) in it.sites.iter_mut().enumerate() {
            site.sync_time = if Some(id) == leader { 150 * MS } else { usual };
        }
    };
    assert_eq!(elections(&mut cluster, 6, slow_the_leader), 0);
}

/// Every site has 10 Mbit/s for a minute.
fn overload_all_links(setup: Setup, elections_max: u64) {
    let mut cluster = Cluster::with(setup);
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(10 * MBIT));
    let count = elections(&mut cluster, 60, |_| {});
    assert!(count <= elections_max, "too many elections: {count}");
}

/// If nobody has configured the links, only another leader can show that its link is no better.
#[test]
fn an_overload_of_all_links_moves_the_lead_once_at_most() {
    overload_all_links(told(Some(10)), 0);
    overload_all_links(told(None), 1);
}

#[test]
fn an_overload_of_configured_links_moves_no_lead_although_heartbeats_queue() {
    overload_all_links(in_packets(told(Some(10))), 0);
}

/// An open bug, which `docs/known-issues.md` lists.
#[test]
#[should_panic(expected = "too many elections")]
fn an_overload_of_unconfigured_links_moves_the_lead_once_although_heartbeats_queue() {
    overload_all_links(in_packets(told(None)), 1);
    // A few seeds escape the bug, so seed 0 is always run too.
    overload_all_links(Setup { seed: 0, start_seed: None, ..in_packets(told(None)) }, 1);
}

#[test]
fn one_slow_gateway_moves_no_lead() {
    let faults: [fn(&mut Cluster); 3] = [
        |it| it.sites[0].uplink = Some(MBIT / 2),
        |it| it.sites[0].downlink = Some(MBIT),
        |it| it.sites[0].request_time = MS / 5,
    ];
    for fault in faults {
        assert_eq!(elections(&mut Cluster::with(setup()), 15, fault), 0);
    }
}

#[test]
fn a_member_that_floods_every_gateway_moves_no_lead() {
    for (request_time, mbit) in [(MS / 50, None), (Duration::ZERO, Some(50))] {
        let mut cluster = Cluster::with(told(mbit));
        let uplink = mbit.map(|it| it * MBIT);
        cluster
            .sites
            .iter_mut()
            .for_each(|it| (it.request_time, it.uplink) = (request_time, uplink));
        let flood = |it: &mut Cluster| _ = it.submit(it.now.as_millis() as usize % 7, 70, 200);
        assert_eq!(elections(&mut cluster, 15, flood), 0, "{request_time:?}, {mbit:?}");
    }
}

/// It is cut off for one second in every seven.
#[test]
fn a_replica_that_flaps_waits_longer_each_time_for_the_lead() {
    let mut cluster = launch(&Tuning::default());
    let (began, mut led, mut returns) = (cluster.now, true, vec![cluster.now]);
    cluster.run(150_000 * MS, |it| {
        it.sites[LEADER].cut_off = (it.now - began).as_secs().is_multiple_of(7);
        let leads = it.leader(0).map_or(led, |leader| leader == LEADER);
        returns.extend((leads && !led).then_some(it.now));
        led = leads;
    });
    let waits = Vec::from_iter(returns.windows(2).map(|pair| pair[1] - pair[0]));
    assert!((2..=3).contains(&waits.len()), "{waits:?}");
    assert!(waits.windows(2).all(|pair| pair[1] > 2 * pair[0]), "{waits:?}");
}
