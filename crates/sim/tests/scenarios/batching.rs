//! What saves CPU time must cost no latency: the beat, and votes that share writes.

use std::{ops::Range, time::Duration};

use kestrel_replica::{Event, Tuning};
use kestrel_sim::timed::{Call, Cluster};
use kestrel_wan::Delays;

use crate::{MS, assert_within, seed::launch, trickle, worst_latency};

const LEADER: usize = 3;

/// How long after a block is cut its fourth vote reaches a gateway.
fn quorum_at(gateway: usize, without: Option<usize>) -> Duration {
    let delays = Delays::reference();
    let via = |voter| delays.one_way(LEADER, voter) + delays.one_way(voter, gateway);
    let mut votes = Vec::from_iter((0..7).filter(|voter| Some(*voter) != without).map(via));
    votes.sort_unstable();
    votes[3]
}

fn floor_ms(gateway: usize) -> u128 {
    (Delays::reference().one_way(gateway, LEADER) + quorum_at(gateway, None)).as_millis()
}

#[test]
fn a_lone_transfer_on_an_idle_ledger_waits_for_no_interval() {
    let mut cluster = launch(&Tuning::default());
    for site in 0..7 {
        cluster.submit(site, 1, 1);
        let floor = floor_ms(site);
        assert_within(worst_latency(&mut cluster, |call| call.site == site), floor..=floor + 1);
    }
}

#[test]
fn spare_votes_share_writes_and_no_site_waits_for_them() {
    let mut cluster = launch(&Tuning::default());
    let counts = |it: &Cluster| {
        (it.sites.iter().map(|site| site.writes).sum::<u64>(), it.status(LEADER).ordered.0)
    };
    cluster.run(500 * MS, trickle);
    let before = counts(&cluster);
    cluster.run(1000 * MS, trickle);
    let (writes, blocks) = (counts(&cluster).0 - before.0, counts(&cluster).1 - before.1);
    // Each block has 6 parcels, 6 appends and 42 votes.
    println!("{writes} writes for {blocks} blocks");
    assert!((245..=255).contains(&blocks) && writes <= 38 * blocks);
    for site in 0..7 {
        let floor = floor_ms(site);
        assert_within(worst_latency(&mut cluster, |call| call.site == site), floor..=floor + 9);
    }
}

#[test]
fn blocks_are_cut_twice_as_often_while_the_load_is_heavy() {
    let mut cluster = launch(&Tuning { relaxed_load_max: Some(10_000), ..Tuning::default() });
    for (transfers, expected) in [(1, 245..=255), (2, 490..=510), (1, 245..=255)] {
        let offer = |cluster: &mut Cluster| {
            (0..7).for_each(|site| _ = cluster.submit(site, site as u64, transfers));
        };
        cluster.run(1500 * MS, offer);
        let before = cluster.status(LEADER).ordered.0;
        cluster.run(1000 * MS, offer);
        let blocks = cluster.status(LEADER).ordered.0 - before;
        assert!(expected.contains(&blocks), "{blocks} blocks at {} a second", 7000 * transfers);
    }
    let floor = floor_ms(6);
    assert_within(worst_latency(&mut cluster, |call| call.site == 6), floor..=floor + 9);
}

#[test]
fn the_loss_of_any_follower_stalls_a_site_only_until_the_next_vote_can_arrive() {
    for lost in (0..7).filter(|site| *site != LEADER) {
        let mut cluster = launch(&Tuning::default());
        cluster.run(500 * MS, trickle);
        cluster.sites[lost].cut_off = true;
        let lost_at = cluster.now;
        // Nobody has noticed the loss by then, so every vote is still held as before.
        cluster.run(130 * MS, trickle);
        for site in (0..7).filter(|site| *site != lost) {
            let worst = |period: Range<Duration>| {
                let calls = cluster.calls.iter().filter(|call| call.site == site);
                let within = |call: &Call| {
                    call.latency().filter(|it| period.contains(&(call.made_at + *it)))
                };
                calls.filter_map(within).max().unwrap()
            };
            // The leader waits this long for the farthest gateway's parcel, which moves all later blocks.
            let shift = if lost == 6 { 2 * MS } else { Duration::ZERO };
            let later = quorum_at(site, Some(lost)) - quorum_at(site, None) + shift;
            let (before, after) = (worst(lost_at - 100 * MS..lost_at), worst(lost_at..cluster.now));
            assert!(after <= before + later, "{site} without {lost}: {before:?}, then {after:?}");
        }
    }
}

#[test]
fn a_parcel_leaves_on_the_beat_and_a_beat_that_fails_costs_half_an_interval() {
    let (mut cluster, floor) = (launch(&Tuning::default()), floor_ms(6));
    for _ in 0..100 {
        cluster.submit(6, 1, 1);
        cluster.run(MS, |_| {});
        cluster.submit(6, 2, 1);
        cluster.tell(6, Event::Beat { is_last: false });
        cluster.run(3 * MS, |_| {});
    }
    cluster.submit(6, 3, 1);
    let steady = cluster.now - 300 * MS;
    let last_read = worst_latency(&mut cluster, |call| call.member == 2 && call.made_at > steady);
    assert_within(last_read, floor..=floor + 1);
    assert_within(worst_latency(&mut cluster, |call| call.member == 3), floor + 3..=floor + 4);
}
