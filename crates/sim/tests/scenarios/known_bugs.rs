//! Stalls that are not fixed yet. The tests demand what is promised, and those that name a bug are
//! expected to fail.

use kestrel_sim::timed::Packets;
use kestrel_wan::Loss;

use super::*;

/// On the reference network.
const LEADER: usize = 3;
/// "A healed majority never goes 15 s without progress."
const STALL_MAX: Duration = Duration::from_secs(15);

/// Heartbeats have a connection of their own, and still pass.
#[test]
fn a_leader_whose_blocks_do_not_arrive_makes_way() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[LEADER].uplink = Some(1);
    let call = cluster.submit(0, 1, 1);
    cluster.run(STALL_MAX, |_| {});
    assert!(cluster.calls[call].latency().is_some(), "H1: the transfer has no answer");
}

#[test]
fn four_that_all_reach_one_of_them_elect_a_leader_whichever_has_the_best_log() {
    let mut cluster = launch(&Tuning::default());
    (0..3).for_each(|site| cluster.kill(site));
    cluster.run(8000 * MS, |_| {});
    let leader = cluster.leader(4).unwrap();
    let others = Vec::from_iter((3..7).filter(|site| *site != leader));
    cluster.sites[leader].cut_off = true;
    cluster.submit(leader, 1, 1);
    cluster.run(1000 * MS, |_| {});
    cluster.sites[leader].cut_off = false;
    cluster.sites[leader].unreachable.push(others[0]);
    let call = cluster.submit(others[1], 2, 1);
    cluster.run(STALL_MAX, |_| {});
    assert!(cluster.calls[call].latency().is_some(), "H4: the transfer has no answer");
}

/// Every block must reach all four. Real links fall back to small segments, but here no size is small enough.
#[test]
#[should_panic(expected = "H1: the transfer has no answer")]
fn four_settle_although_large_packets_do_not_reach_one_of_them() {
    let mut cluster = launch(&Tuning::default());
    (0..3).for_each(|site| cluster.kill(site));
    cluster.run(8000 * MS, |_| {});
    (cluster.sites[6].hears_only_signals, cluster.sites[6].sends_only_signals) = (true, true);
    let call = cluster.submit(4, 1, 1);
    cluster.run(4 * STALL_MAX, |_| {});
    assert!(cluster.calls[call].latency().is_some(), "H1: the transfer has no answer");
}

/// Each site has 10 Mbit/s, and the replicas may be told so. The members send 200 transfers a second,
/// and one of them a file too. Then the leader dies. At least half of that rate must still be answered.
fn lose_the_leader_on_thin_links(file: u64, is_told: bool) {
    const LINK: u64 = 10_000_000 / 8;
    const RATE: u64 = 200;
    const PERIOD: Duration = Duration::from_secs(20);
    let tuning = Tuning { link_bytes_per_second: is_told.then_some(LINK), ..Tuning::default() };
    let packets = Packets { loss: Loss::default(), has_udp: false, uplink_bytes_per_second: LINK };
    let setup = Setup { tuning, packets: Some(packets), members: 20, ..seed::setup() };
    let mut cluster = Cluster::with(setup);
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(LINK));
    cluster.run(3000 * MS, |it| it.offer(RATE));
    cluster.pay(1, file);
    cluster.run(2000 * MS, |it| it.offer(RATE));
    cluster.kill(LEADER);
    for _ in 0..3 {
        cluster.run(PERIOD, |it| it.offer(RATE));
        let goodput = cluster.goodput(PERIOD, |_| true);
        assert!(goodput >= RATE / 2, "H7: the links are choked, with {goodput} answers a second");
    }
}

#[test]
fn one_file_and_one_election_do_not_choke_thin_links() {
    lose_the_leader_on_thin_links(300_000, true);
}

#[test]
fn one_file_and_one_election_do_not_choke_thin_links_whose_rate_is_not_configured() {
    lose_the_leader_on_thin_links(300_000, false);
}

/// Heartbeats and votes share the leader's link with its blocks.
#[test]
fn a_long_file_does_not_fill_the_leaders_link_until_it_is_unseated() {
    const LINK: u64 = 10_000_000 / 8;
    let tuning = Tuning { link_bytes_per_second: Some(LINK), ..Tuning::default() };
    let packets = Packets { loss: Loss::default(), has_udp: false, uplink_bytes_per_second: LINK };
    let setup = Setup { tuning, packets: Some(packets), members: 20, ..seed::setup() };
    let mut cluster = Cluster::with(setup);
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(LINK));
    let term = cluster.status(0).term;
    cluster.pay(1, 300_000);
    cluster.run(10_000 * MS, |it| it.offer(200));
    assert_eq!(cluster.status(0).term, term);
}

/// This shows that the demand above can be met on such links.
#[test]
fn an_election_alone_does_not_choke_thin_links() {
    lose_the_leader_on_thin_links(0, true);
}

/// The leader's link carries about 16,000 of these transfers a second to six followers, so the file takes 19 s.
#[test]
fn a_backlog_drains_at_half_of_a_thin_links_rate_or_better_across_an_election() {
    const LINK: u64 = 10_000_000 / 8;
    for is_told in [true, false] {
        let tuning = Tuning { link_bytes_per_second: is_told.then_some(LINK), ..Tuning::default() };
        let uplink_bytes_per_second = if is_told { LINK } else { 100 * LINK };
        let packets = Packets { loss: Loss::default(), has_udp: true, uplink_bytes_per_second };
        let setup = Setup { tuning, packets: Some(packets), members: 20, ..seed::setup() };
        let mut cluster = Cluster::with(setup);
        cluster.sites.iter_mut().for_each(|site| site.uplink = Some(LINK));
        cluster.pay(6, 300_000);
        cluster.run(2000 * MS, |it| it.offer(200));
        cluster.kill(LEADER);
        cluster.run(36_000 * MS, |it| it.offer(200));
        assert!(cluster.unanswered() < 200, "{} are left, told: {is_told}", cluster.unanswered());
    }
}

/// The client has sent them again through another gateway by then.
#[test]
fn a_gateway_that_was_cut_off_does_not_send_the_batches_that_its_members_abandoned() {
    let mut cluster = Cluster::with(Setup { members: 1, ..seed::setup() });
    let gateway = cluster.site_of(1);
    cluster.sites[gateway].cut_off = true;
    cluster.pay(1, 5000);
    cluster.run(3000 * MS, |_| {});
    cluster.sites[gateway].cut_off = false;
    cluster.run(3000 * MS, |_| {});
    assert_eq!((cluster.unanswered(), cluster.failovers()), (0, 1));
    assert!(!cluster.status(gateway).holds_batches);
    assert_eq!(cluster.status(gateway).final_header.requests_total, 5000);
}

/// The links have no limit. The one to the dead replica delivers nothing, and the others are only long.
#[test]
fn a_dead_replica_and_long_round_trips_are_not_taken_for_a_full_link() {
    let row =
        |from| Vec::from_iter((0..7).map(|to| if from == to { "0" } else { "140" })).join(",");
    let delays = Vec::from_iter((0..7).map(row)).join("\n").parse().unwrap();
    let mut cluster = Cluster::with(Setup { delays, members: 70, ..seed::setup() });
    cluster.run(5000 * MS, |it| it.offer(2000));
    cluster.kill((cluster.leader(0).unwrap() + 1) % 7);
    cluster.run(8000 * MS, |it| it.offer(2000));
    cluster.run(5000 * MS, |it| it.offer(60_000));
    let goodput = cluster.goodput(2000 * MS, |_| true);
    assert!(goodput >= 50_000, "Q2: the leader holds back, with {goodput} answers a second");
}

/// Its members give up their batches there. That does not show that a leader has heard it.
#[test]
fn a_gateway_that_is_at_fault_itself_unseats_one_leader_at_most_although_its_members_leave() {
    let mut cluster = Cluster::with(Setup { members: 70, ..seed::setup() });
    cluster.run(1000 * MS, |it| it.offer(200));
    let term = cluster.status(6).term;
    cluster.sites[0].sends_only_signals = true;
    cluster.run(80_000 * MS, |it| it.offer(200));
    let elections = cluster.status(6).term.0 - term.0;
    assert!(elections <= 1, "Q3: the gateway has unseated {elections} leaders");
}

/// Each probe replaces the read's barrier. That does not show that a leader has heard it either.
#[test]
fn a_gateway_that_is_at_fault_itself_does_not_prolong_the_stall_behind_a_blocked_leader() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[0].sends_only_signals = true;
    cluster.read(0, Freshness::Linearizable);
    cluster.run(160_000 * MS, |_| {});
    let leader = cluster.leader(6).unwrap();
    cluster.sites[leader].sends_only_signals = true;
    let call = cluster.submit(6, 1, 1);
    cluster.run(STALL_MAX, |_| {});
    assert!(cluster.calls[call].latency().is_some(), "Q3: the transfer has no answer");
}

/// The host that they share freezes four times, for half a second. The links have no limit.
#[test]
fn a_few_short_pauses_are_not_taken_for_a_full_link() {
    let mut cluster = Cluster::with(Setup { members: 70, ..seed::setup() });
    cluster.run(2000 * MS, |it| it.offer(60_000));
    for _ in 0..4 {
        (0..7).for_each(|site| cluster.pause(site, 500 * MS));
        cluster.run(540 * MS, |it| it.offer(60_000));
    }
    cluster.run(5000 * MS, |it| it.offer(60_000));
    let goodput = cluster.goodput(2000 * MS, |_| true);
    assert!(goodput >= 50_000, "Q4: the leader holds back, with {goodput} answers a second");
}

/// Whatever the cause of a measured rate, it must not outlast that cause for long.
#[test]
fn a_link_that_was_thin_for_a_while_carries_the_peak_again_within_seconds() {
    let packets =
        Packets { loss: Loss::default(), has_udp: false, uplink_bytes_per_second: 125_000_000 };
    let mut cluster = Cluster::with(Setup { packets: Some(packets), members: 20, ..seed::setup() });
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(5_000_000 / 8));
    cluster.run(10_000 * MS, |it| it.offer(12_000));
    cluster.sites.iter_mut().for_each(|site| site.uplink = None);
    cluster.run(4000 * MS, |it| it.offer(60_000));
    let goodput = cluster.goodput(1000 * MS, |_| true);
    assert!(goodput >= 50_000, "the leader holds back, with {goodput} answers a second");
}
