//! One machine's link becomes too thin for a load that the cluster was carrying. Members run the real client.

use kestrel_sim::timed::{Costs, Packets};
use kestrel_wan::Loss;

use super::*;

/// On the reference network.
const LEADER: usize = 3;
const MBIT: u64 = 125_000;
/// This has a quarter of the daily peak's bytes, which is 50 Mbit/s, and the links are scaled alike.
const RATE: u64 = 6000;

/// Heartbeats share the links with the blocks if those are `in_packets`, and otherwise pass every queue.
fn at_the_peak(is_configured: bool, in_packets: bool) -> Cluster {
    let uplink_bytes_per_second = 250 * MBIT;
    let link_bytes_per_second = is_configured.then_some(uplink_bytes_per_second);
    let assumed_link_bytes_per_second = uplink_bytes_per_second;
    let tuning =
        Tuning { link_bytes_per_second, assumed_link_bytes_per_second, ..Tuning::default() };
    let packets = Packets { loss: Loss::default(), has_udp: true, uplink_bytes_per_second };
    let (costs, packets) = (Costs::RELEASE, in_packets.then_some(packets));
    let setup = Setup { tuning, costs, packets, details_bytes: 1000, ..seed::setup() };
    let mut cluster = Cluster::with(Setup { cores: 8, members: 70, ..setup });
    cluster.run(3000 * MS, |it| it.offer(RATE));
    cluster
}

/// The longest wait, if `site` has this many Mbit/s each way for `seconds`.
fn longest_wait(mut cluster: Cluster, site: usize, mbit: u64, seconds: u32) -> Duration {
    let thin = Some(mbit * MBIT);
    (cluster.sites[site].uplink, cluster.sites[site].downlink) = (thin, thin);
    cluster.run(1000 * seconds * MS, |it| it.offer(RATE));
    cluster.run(2000 * MS, |_| {});
    cluster.payments.iter().map(|it| it.latency.unwrap_or(Duration::MAX)).max().unwrap()
}

#[test]
fn nobody_waits_2_s_for_a_leader_whose_link_becomes_thin() {
    let mut waits = Vec::new();
    for is_configured in [false, true] {
        for (in_packets, mbit) in [(false, 25), (false, 38), (true, 25)] {
            waits.push(longest_wait(at_the_peak(is_configured, in_packets), LEADER, mbit, 5));
        }
    }
    println!("{waits:?}");
    assert_within(waits.into_iter().max().unwrap(), 0..=2000);
}

#[test]
fn nobody_waits_600_ms_for_a_follower_whose_link_becomes_thin() {
    let mut waits = Vec::new();
    for site in [1, 4] {
        for (in_packets, mbit) in [(false, 25), (true, 12)] {
            waits.push(longest_wait(at_the_peak(false, in_packets), site, mbit, 4));
        }
    }
    println!("{waits:?}");
    assert_within(waits.into_iter().max().unwrap(), 0..=600);
}
