//! Loads that do not fit through the leader's link, so that gateways must spread their batches.

use kestrel_replica::{Notice, SpreadStep, Tuning};
use kestrel_sim::timed::{Cluster, Packets, Setup};
use kestrel_wan::Loss;

use super::{Duration, MS, assert_within, loss::networks, seed};

const GIGABIT: u64 = 125_000_000;
const LEADER: usize = 3;
/// The simulator's transfers are tiny. With this reference one takes the 66 bytes of a signed operation
/// that has a payment id and a reference of 32 bytes.
const FULL_REFERENCE_BYTES: usize = 59;
/// And with this one, the 50 bytes of a real transfer with such a reference.
const REFERENCE_BYTES: usize = 45;
/// The percentages of the load that the sites send, when 900 members follow Zipf's law.
const USUAL: [u64; 7] = [11, 23, 16, 14, 13, 12, 11];
const MILLION: u64 = 1_000_000;

fn skewed(site: usize) -> [u64; 7] {
    std::array::from_fn(|other| if other == site { 70 } else { 5 })
}

fn on_links(link: u64, setup: Setup) -> Cluster {
    let tuning = Tuning { link_bytes_per_second: Some(link), ..setup.tuning.clone() };
    let mut cluster = Cluster::with(Setup { tuning, ..setup });
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(link));
    cluster
}

fn full_size() -> Setup {
    Setup { reference_bytes: FULL_REFERENCE_BYTES, ..seed::setup() }
}

/// Offers `rate` transfers a second. A dead site's go to the next one.
fn offer(cluster: &mut Cluster, time: Duration, rate: u64, percentages: [u64; 7]) {
    cluster.run(time, |cluster| {
        let member = cluster.now.as_millis() as u64 % 10;
        for (home, percent) in percentages.into_iter().enumerate().filter(|(_, it)| *it > 0) {
            let mut sites = (home..).map(|site| site % 7);
            let site = sites.find(|it| !cluster.sites[*it].halted && !cluster.sites[*it].cut_off);
            cluster.submit(site.unwrap(), 7 * member + home as u64 + 1, rate * percent / 100_000);
        }
    });
}

/// Lets everything finish. Returns this quantile of the worst live site's calls from `since` on.
fn worst(cluster: &mut Cluster, since: Duration, percent: usize) -> Duration {
    cluster.run(1000 * MS, |_| {});
    let at_site = |site| {
        let calls = cluster.calls.iter().filter(|it| it.site == site && it.made_at >= since);
        let mut waits = Vec::from_iter(calls.map(|it| it.latency().unwrap_or(Duration::MAX)));
        waits.sort_unstable();
        waits[(waits.len() - 1) * percent / 100]
    };
    let is_live = |site: &usize| !cluster.sites[*site].halted && !cluster.sites[*site].cut_off;
    (0..7).filter(is_live).map(at_site).max().unwrap()
}

/// The worst site's p99, once the windows have opened.
fn steady_p99(cluster: &mut Cluster, rate: u64, percentages: [u64; 7]) -> Duration {
    let since = cluster.now + 2500 * MS;
    offer(cluster, 3000 * MS, rate, percentages);
    worst(cluster, since, 99)
}

/// The bytes that took this step, at all sites.
fn bytes(cluster: &Cluster, wanted: SpreadStep) -> u64 {
    let of = |(_, notice): &(_, Notice)| match *notice {
        Notice::Spread { step, bytes } if step == wanted => bytes,
        _ => 0,
    };
    cluster.notices.iter().map(of).sum()
}

/// On each network, the steady p99 of a million a second is at most this far above the floor.
fn carries_a_million(percentages: impl Fn(&Cluster) -> [u64; 7], excess_ms: u128) {
    for delays in networks() {
        let floor = delays.floor(7).wait;
        let mut cluster = on_links(GIGABIT, Setup { delays, ..full_size() });
        let percentages = percentages(&cluster);
        let p99 = steady_p99(&mut cluster, MILLION, percentages);
        assert_within(p99, 0..=floor.as_millis() + excess_ms);
        assert_eq!(bytes(&cluster, SpreadStep::GivenUp), 0);
    }
}

/// A cluster that has been carrying a million a second.
fn loaded() -> Cluster {
    let mut cluster = on_links(GIGABIT, full_size());
    offer(&mut cluster, 600 * MS, MILLION, USUAL);
    cluster
}

#[test]
fn nothing_is_spread_at_the_peak() {
    for mut cluster in [Cluster::with(full_size()), on_links(GIGABIT, full_size())] {
        assert_within(steady_p99(&mut cluster, 60_000, USUAL), 0..=123);
        assert!(!cluster.notices.iter().any(|(_, it)| matches!(it, Notice::Spread { .. })));
    }
}

#[test]
fn a_million_a_second_fit_into_gigabit_links() {
    carries_a_million(|_| USUAL, 20);
}

#[test]
fn they_fit_although_nobody_has_configured_the_links() {
    let mut cluster = Cluster::with(full_size());
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(GIGABIT));
    assert_within(steady_p99(&mut cluster, MILLION, USUAL), 0..=135);
}

/// The leader's link would need 144 Mbit/s.
#[test]
fn thin_links_that_nobody_has_configured_are_found_and_then_carry_the_peak() {
    let mut cluster = Cluster::with(Setup { reference_bytes: REFERENCE_BYTES, ..seed::setup() });
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(GIGABIT / 10));
    let since = cluster.now + 4000 * MS;
    offer(&mut cluster, 30_000 * MS, 60_000, USUAL);
    assert_within(worst(&mut cluster, since, 50), 0..=135);
    assert_within(worst(&mut cluster, since, 100), 0..=400);
}

#[test]
fn the_backlog_of_a_pause_does_not_fall_on_the_leaders_link() {
    let mut cluster = loaded();
    let since = cluster.now;
    (0..7).for_each(|site| cluster.pause(site, 50 * MS));
    offer(&mut cluster, 1000 * MS, MILLION, USUAL);
    assert_within(worst(&mut cluster, since, 100), 0..=270);
    assert_within(worst(&mut cluster, since + 500 * MS, 100), 0..=135);
}

#[test]
fn others_carry_the_copies_of_an_end_site_that_sends_70_percent() {
    carries_a_million(|_| skewed([0, 6][seed::seed() as usize % 2]), 35);
}

/// Each protocol thread gets a core only every 7 ms, as on a busy machine.
#[test]
fn late_timers_do_not_slow_the_pace_of_an_end_site_that_sends_70_percent() {
    let mut cluster = on_links(GIGABIT, full_size());
    let since = cluster.now + 1500 * MS;
    for ms in 0..2000 {
        (0..7)
            .filter(|site| (site + ms) % 7 == 0)
            .for_each(|it| cluster.hold_up_protocol(it, MS * 69 / 10));
        offer(&mut cluster, MS, MILLION, skewed(0));
    }
    assert_within(worst(&mut cluster, since, 99), 0..=200);
}

/// Its bytes start where the block does, so each carried copy makes a detour.
#[test]
fn others_carry_the_copies_of_a_leader_whose_own_site_sends_70_percent() {
    carries_a_million(|cluster| skewed(cluster.leader(0).unwrap()), 85);
}

#[test]
fn a_million_a_second_fit_with_three_replicas_down() {
    let all = (0..128u8).filter(|set| set.count_ones() == 3);
    // Twenty seeds try each of the 35 sets.
    for down in all.cycle().skip(2 * seed::seed() as usize).take(2) {
        let mut cluster = loaded();
        (0..7).filter(|site| down >> site & 1 == 1).for_each(|site| cluster.kill(site));
        assert_within(steady_p99(&mut cluster, MILLION, USUAL), 0..=205);
    }
}

#[test]
fn the_peak_with_references_fits_into_thin_links_that_lose_packets() {
    let (link, loss) = (GIGABIT / 10, Loss { share: 0.01, burst: Duration::ZERO });
    let packets = Some(Packets { loss, has_udp: true, uplink_bytes_per_second: link });
    for delays in networks() {
        let floor = delays.floor(7).wait;
        let setup = Setup { delays, packets, reference_bytes: REFERENCE_BYTES, ..seed::setup() };
        let p99 = steady_p99(&mut on_links(link, setup), 60_000, USUAL);
        assert_within(p99, 0..=floor.as_millis() + 30);
    }
}

#[test]
fn thin_links_that_lose_packets_carry_the_peak_again_after_a_pause() {
    let (link, loss) = (GIGABIT / 10, Loss { share: 0.01, burst: Duration::ZERO });
    let packets = Some(Packets { loss, has_udp: true, uplink_bytes_per_second: link });
    let setup = Setup { packets, members: 70, reference_bytes: REFERENCE_BYTES, ..seed::setup() };
    let mut cluster = on_links(link, setup);
    cluster.run(1000 * MS, |cluster| cluster.offer(60_000));
    (0..7).for_each(|site| cluster.pause(site, 400 * MS));
    let since = cluster.now + 6000 * MS;
    cluster.run(7000 * MS, |cluster| cluster.offer(60_000));
    cluster.run(500 * MS, |_| {});
    assert_within(cluster.worst_p99(|payment| payment.due_at >= since), 0..=250);
}

/// After an outage the members send full batches, each of which takes a link for 10 ms.
#[test]
fn a_backlog_of_full_batches_drains_through_thin_links() {
    let setup = Setup { members: 14, reference_bytes: REFERENCE_BYTES, ..seed::setup() };
    let mut cluster = on_links(GIGABIT / 20, setup);
    (1..=14).for_each(|member| cluster.pay(member, 12_000 / member));
    let since = cluster.now + 4000 * MS;
    cluster.run(5000 * MS, |cluster| cluster.offer(40_000));
    cluster.run(1000 * MS, |_| {});
    assert_within(cluster.worst_p99(|payment| payment.due_at >= since), 0..=145);
}

/// Its last messages reach only the leader. The others wait for a heartbeat to be late, and a round trip.
#[test]
fn a_gateway_that_dies_half_way_through_sending_costs_the_others_one_round_trip() {
    let mut cluster = loaded();
    let (since, term) = (cluster.now, cluster.status(0).term);
    cluster.sites[1].unreachable = vec![0, 2, 4, 5, 6];
    offer(&mut cluster, 10 * MS, MILLION, USUAL);
    cluster.sites[1].cut_off = true;
    offer(&mut cluster, 800 * MS, MILLION, USUAL);
    assert_within(worst(&mut cluster, since, 100), 0..=270);
    assert_within(worst(&mut cluster, since + 500 * MS, 100), 0..=135);
    assert!(bytes(&cluster, SpreadStep::Requested) > 0);
    assert_eq!((bytes(&cluster, SpreadStep::GivenUp), cluster.status(0).term), (0, term));
}

#[test]
fn copies_go_round_links_that_fail_one_way() {
    for (unreachable, limit_ms) in [(vec![2], 135), (vec![0, 2, 4, 5], 240)] {
        let mut cluster = loaded();
        cluster.sites[1].unreachable = unreachable;
        assert_within(steady_p99(&mut cluster, MILLION, USUAL), 0..=limit_ms);
        assert!(bytes(&cluster, SpreadStep::Carried) > 0);
    }
}

#[test]
fn a_new_leader_orders_the_backlog_from_the_copies_that_were_sent_for_the_last() {
    let mut cluster = loaded();
    let since = cluster.now;
    cluster.kill(LEADER);
    offer(&mut cluster, 1000 * MS, MILLION, USUAL);
    assert_within(worst(&mut cluster, since - 200 * MS, 100), 0..=400);
    assert_within(worst(&mut cluster, since + 700 * MS, 100), 0..=160);
}

/// The log takes 66 of its link's 125 MB/s, so each second away costs it at least 1.1 more.
#[test]
fn a_far_replica_catches_up_while_the_others_carry_a_million() {
    const FAR: usize = 6;
    const OTHERS: [u64; 7] = [16, 17, 17, 17, 17, 16, 0];
    let mut cluster = loaded();
    cluster.sites[FAR].downlink = Some(GIGABIT);
    cluster.sites[FAR].cut_off = true;
    offer(&mut cluster, 2000 * MS, MILLION, OTHERS);
    cluster.sites[FAR].cut_off = false;
    let back_at = cluster.now;
    let is_abreast = |it: &Cluster| {
        let [own, leaders] = [FAR, LEADER].map(|site| it.status(site).final_header.height);
        it.status(FAR).serving && leaders.above(own) < 25
    };
    while !is_abreast(&cluster) && cluster.now < back_at + 10_000 * MS {
        offer(&mut cluster, 250 * MS, MILLION, OTHERS);
    }
    assert_within(cluster.now - back_at, 2000..=9000);
}

/// The leader must send it some 30 MB of whole blocks, for which it has no copies.
#[test]
fn a_replica_that_catches_up_at_a_million_keeps_the_others_within_their_target() {
    let (away, time) = [(2, 800 * MS), (6, 400 * MS)][seed::seed() as usize % 2];
    let others = std::array::from_fn(|site| if site == away { 0 } else { 17 });
    let mut cluster = on_links(GIGABIT, full_size());
    cluster.sites[away].downlink = Some(GIGABIT);
    offer(&mut cluster, 600 * MS, MILLION, others);
    cluster.sites[away].cut_off = true;
    offer(&mut cluster, time, MILLION, others);
    cluster.sites[away].cut_off = false;
    let back_at = cluster.now;
    offer(&mut cluster, 6000 * MS, MILLION, others);
    assert!(cluster.status(away).serving);
    assert_within(super::worst_latency(&mut cluster, |it| it.made_at >= back_at), 0..=150);
}
