//! Packet loss at peak load. Each limit is the network's floor and what the targets allow above it.

use kestrel_sim::timed::{Cluster, Packets, Setup};
use kestrel_wan::{Delays, Loss};

use super::{Duration, MS, seed};

const GIGABIT: u64 = 125_000_000;
const SINGLY: Packets = Packets {
    loss: Loss { share: 0.01, burst: Duration::ZERO },
    has_udp: true,
    uplink_bytes_per_second: GIGABIT,
};
const IN_BURSTS: Packets =
    Packets { loss: Loss { share: 0.01, burst: Duration::from_millis(20) }, ..SINGLY };

pub(crate) fn networks() -> [Delays; 3] {
    let oceans = include_str!("../../../wan/networks/oceans.csv");
    let continent = include_str!("../../../wan/networks/continent.csv");
    [Delays::reference(), oceans.parse().unwrap(), continent.parse().unwrap()]
}

fn excess(delays: Delays, packets: Packets) -> [Duration; 2] {
    excess_with_uplink(delays, packets, packets.uplink_bytes_per_second)
}

/// How far the worst site's p99 and p99.9 are above the floor.
fn excess_with_uplink(delays: Delays, packets: Packets, uplink: u64) -> [Duration; 2] {
    let floor = delays.floor(7).wait;
    let setup = Setup { delays, packets: Some(packets), members: 70, ..seed::setup() };
    let mut cluster = Cluster::with(setup);
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(uplink));
    let term = cluster.status(0).term;
    cluster.run(10_000 * MS, |cluster| cluster.offer(60_000));
    cluster.run(2000 * MS, |_| {});
    assert_eq!(cluster.unanswered(), 0);

    let mut by_site = vec![Vec::new(); 7];
    for payment in &cluster.payments {
        by_site[cluster.site_of(payment.member)].extend(payment.latency);
    }
    by_site.iter_mut().for_each(|latencies| latencies.sort_unstable());
    let worst = |per_mille| by_site.iter().map(|it| it[it.len() * per_mille / 1000]).max();
    let excess = [990, 999].map(|per_mille| worst(per_mille).unwrap().saturating_sub(floor));
    println!("{packets:?}: {floor:?} + {excess:?}, terms {term} to {}", cluster.status(0).term);
    excess
}

#[test]
fn single_losses_cost_next_to_nothing() {
    let rare = Packets { loss: Loss { share: 0.001, ..SINGLY.loss }, ..SINGLY };
    let cases = networks().map(|delays| (delays, SINGLY));
    let cases = cases.into_iter().chain([(Delays::reference(), rare)]);
    let all = Vec::from_iter(cases.map(|(delays, packets)| excess(delays, packets)));
    assert!(all.iter().all(|[p99, p999]| *p99 <= 15 * MS && *p999 <= 35 * MS), "{all:?}");
}

#[test]
fn outages_of_one_path_cost_a_detour() {
    let p99s = networks().map(|delays| excess(delays, IN_BURSTS)[0]);
    assert!(p99s.iter().all(|p99| *p99 <= 25 * MS), "{p99s:?}");
}

/// This also shows that the losses are real: the shortest round trip to the leader is 48 ms.
#[test]
fn without_udp_a_loss_costs_a_round_trip() {
    assert!(excess(Delays::reference(), Packets { has_udp: false, ..SINGLY })[0] >= 48 * MS);
}

/// The blocks alone take over half of the leader's link, so the copies would queue without end.
/// A repair takes a round trip of at most 92 ms and its timeout's slack, on each of two hops.
#[test]
fn copies_give_way_on_a_narrow_link() {
    let narrow = Packets { uplink_bytes_per_second: GIGABIT / 10, ..SINGLY };
    assert!(excess(Delays::reference(), narrow)[0] <= 2 * 120 * MS);
}

/// The same limit holds when only the congestion window can tell that the copies do not fit.
#[test]
fn copies_give_way_on_a_link_that_is_narrower_than_the_replicas_were_told() {
    assert!(excess_with_uplink(Delays::reference(), SINGLY, GIGABIT / 8)[0] <= 2 * 120 * MS);
}

/// Under loss TCP may be far slower than the load, so a passing queue should cost only copies.
/// Blocks alone are 6 MB a second. A tenth of one second's may be repaired needlessly each time.
#[test]
fn a_passing_delay_does_not_drive_the_load_back_to_the_streams() {
    let setup = Setup { packets: Some(SINGLY), members: 70, ..seed::setup() };
    let mut cluster = Cluster::with(setup);
    cluster.run(1000 * MS, |cluster| cluster.offer(60_000));
    let before = cluster.stream_bytes();
    for jam in [20 * MS, Duration::ZERO, Duration::ZERO, Duration::ZERO].repeat(3) {
        cluster.sites.iter_mut().for_each(|site| site.jam = jam);
        cluster.run(300 * MS, |cluster| cluster.offer(60_000));
    }
    let bytes = cluster.stream_bytes() - before;
    println!("{bytes} bytes");
    assert!(bytes <= 3 * 600_000, "{bytes}");
}
