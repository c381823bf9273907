//! The protocol's behaviour in time, as scripts. Time is virtual, so each figure is exact and the
//! same on any machine. Safety under random faults is the simulator's business.

mod batching;
mod epochs;
mod failover;
mod fitness;
mod flow;
mod isolation;
mod known_bugs;
mod links;
mod loss;
mod members;
mod one_failure;
mod overload;
mod seed;
mod spread;
mod stragglers;
mod thin_link;

use std::time::Duration;

use kestrel_replica::{Event, Freshness, Notice, Pipeline, Reply, Retry, Standing, Tuning};
use kestrel_sim::timed::{Call, Cluster, Setup};

use self::seed::launch;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MS: Duration = Duration::from_millis(1);

/// One transfer a millisecond at each site that is not cut off, from a member of its own.
fn trickle(cluster: &mut Cluster) {
    for site in 0..7 {
        if !cluster.sites[site].cut_off {
            cluster.submit(site, site as u64, 1);
        }
    }
}

/// Lets everything finish, and returns the longest wait of the chosen calls.
fn worst_latency(cluster: &mut Cluster, chosen: impl Fn(&Call) -> bool) -> Duration {
    cluster.run(2000 * MS, |_| {});
    let calls = cluster.calls.iter().filter(|call| chosen(call));
    calls
        .map(|call| call.latency().expect("every call is answered"))
        .max()
        .expect("there are calls")
}

/// The longest time in which any site that is not cut off got no answer.
fn longest_stall(cluster: &Cluster) -> Duration {
    let stall_at = |site| {
        let calls = cluster.calls.iter().filter(|call| call.site == site);
        let mut times: Vec<_> =
            calls.filter_map(|call| Some(call.made_at + call.latency()?)).collect();
        times.sort_unstable();
        times.windows(2).map(|pair| pair[1] - pair[0]).max()
    };
    (0..7).filter(|site| !cluster.sites[*site].cut_off).filter_map(stall_at).max().unwrap()
}

#[track_caller]
fn assert_within(time: Duration, range_ms: std::ops::RangeInclusive<u128>) {
    println!("{time:?}");
    assert!(range_ms.contains(&time.as_millis()), "{time:?} is outside {range_ms:?} ms");
}

#[test]
fn a_new_cluster_trusts_itself_and_places_its_leader() {
    let cluster = launch(&Tuning::default());
    assert!((0..7).all(|site| cluster.status(site).serving && cluster.leader(site) == Some(3)));
    assert!(cluster.status(3).leader_placed);
}

#[test]
fn speculation_waits_three_hops_and_the_other_pipelines_longer() {
    let cases = [
        (Pipeline::Speculative, 115..=119),
        (Pipeline::Ordered, 160..=175),
        (Pipeline::Serial, 260..=320),
    ];
    for (pipeline, range_ms) in cases {
        let mut cluster = launch(&Tuning { pipeline, ..Tuning::default() });
        cluster.run(1000 * MS, trickle);
        assert_within(worst_latency(&mut cluster, |_| true), range_ms);
    }
}

#[test]
fn the_next_best_replica_succeeds_a_lost_leader_in_one_round() {
    let mut cluster = launch(&Tuning::default());
    let term = cluster.status(0).term;
    cluster.run(500 * MS, trickle);
    cluster.sites[3].cut_off = true;
    cluster.run(2000 * MS, trickle);
    worst_latency(&mut cluster, |call| call.site != 3);
    assert_eq!(cluster.status(0).term.0, term.0 + 1);
    assert_within(longest_stall(&cluster), 0..=400);
}

#[test]
fn a_voter_that_missed_the_last_blocks_does_not_delay_a_bare_majority() {
    let stall = |missed: Duration| {
        let mut cluster = launch(&Tuning::default());
        cluster.run(500 * MS - missed, trickle);
        cluster.sites[6].cut_off = true;
        cluster.run(missed, trickle);
        cluster.sites[6].cut_off = false;
        (1..=3).for_each(|site| cluster.sites[site].cut_off = true);
        let lost_at = cluster.now;
        cluster.run(1500 * MS, trickle);
        assert_within(longest_stall(&cluster), 0..=700);
        // When the last answers of the old term come depends on which votes were lost, so this is timed from the fault.
        worst_latency(&mut cluster, |call| call.made_at >= lost_at)
    };
    let (abreast, behind) = (stall(Duration::ZERO), stall(10 * MS));
    assert_within(abreast, 0..=700);
    assert_within(behind, 0..=abreast.as_millis() + 20);
}

#[test]
fn a_deposed_leader_rolls_back_and_its_clients_are_answered() {
    let brisk = Tuning { relaxed_interval: 2 * MS, ..Tuning::default() };
    for (tuning, blocks) in [(brisk, 101), (Tuning::default(), 51)] {
        let mut cluster = launch(&tuning);
        cluster.sites[3].cut_off = true;
        cluster.run(200 * MS, |cluster| _ = cluster.submit(3, 3, 1));
        cluster.run(1000 * MS, trickle);
        assert!(!cluster.status(3).serving);
        assert!(cluster.calls.iter().all(|call| call.site != 3 || call.reply.is_none()));
        cluster.sites[3].cut_off = false;
        worst_latency(&mut cluster, |_| true);
        assert!(
            cluster.notices.contains(&(3, Notice::RolledBack { blocks })),
            "{:?}",
            cluster.notices
        );
        assert_eq!(cluster.status(3).final_header, cluster.status(0).final_header);
    }
}

#[test]
fn a_draining_leader_hands_over_and_turns_clients_away() {
    let mut cluster = launch(&Tuning::default());
    cluster.run(500 * MS, trickle);
    cluster.tell(3, Event::Drain);
    cluster.run(1000 * MS, trickle);
    assert!(cluster.status(3).drained);
    assert_ne!(cluster.leader(0), Some(3));
    let late = cluster.calls.iter().rfind(|call| call.site == 3).unwrap();
    assert!(matches!(late.reply, Some((Reply::Retry(_, Retry::Draining), _))));
    assert_within(longest_stall(&cluster), 0..=200);
}

#[test]
fn a_leader_with_a_slow_disk_is_replaced_and_stays_replaced() {
    let mut cluster = launch(&Tuning::default());
    let term = cluster.status(0).term;
    cluster.sites[3].sync_time = 100 * MS;
    cluster.run(1500 * MS, trickle);
    assert_ne!(cluster.leader(0), Some(3));
    cluster.run(5000 * MS, trickle);
    assert_eq!(cluster.status(0).term.0, term.0 + 1);
}

#[test]
fn a_hiccup_of_its_disk_does_not_cost_the_leader_its_place() {
    let mut cluster = launch(&Tuning::default());
    let (term, sync_time) = (cluster.status(0).term, cluster.sites[3].sync_time);
    for ms in (1..=300).rev() {
        cluster.sites[3].sync_time = sync_time + ms * MS;
        cluster.run(MS, trickle);
    }
    cluster.sites[3].sync_time = sync_time;
    cluster.run(3000 * MS, trickle);
    assert_eq!(cluster.status(0).term, term);
}

/// The reference network, but with sites 0 and 5 further apart. Site 3 is the better place to lead by
/// 2 ms, and without replica 1 site 2 is.
fn finely_balanced() -> Cluster {
    let delays = include_str!("../../../wan/wan7.csv").replace("42", "48");
    Cluster::with(Setup { delays: delays.parse().unwrap(), ..seed::setup() })
}

/// Site 3 is still the best by 2 ms, although not if every member used the nearest gateway.
#[test]
fn the_lead_stays_where_it_is_best_for_members_who_choose_their_gateway() {
    let mut cluster = launch(&Tuning::default());
    let term = cluster.status(0).term;
    cluster.sites[1].cut_off = true;
    cluster.run(15_000 * MS, |_| {});
    assert_eq!((cluster.leader(0), cluster.status(0).term), (Some(3), term));
}

#[test]
fn the_lead_moves_for_a_stopped_follower_only_once_it_stays_away() {
    let mut cluster = finely_balanced();
    cluster.tell(1, Event::Drain);
    cluster.run(200 * MS, |_| {});
    cluster.sites[1].cut_off = true;
    cluster.run(3000 * MS, |_| {});
    assert_eq!(cluster.leader(0), Some(3));
    cluster.run(3000 * MS, |_| {});
    assert_eq!(cluster.leader(0), Some(2));
}

#[test]
fn under_load_the_lead_moves_for_a_small_gain_only_once_that_would_have_paid() {
    let mut cluster = finely_balanced();
    let term = cluster.status(0).term;
    for (cut_off, seconds) in [(true, 3), (false, 2), (true, 3)] {
        cluster.sites[1].cut_off = cut_off;
        cluster.run(1000 * seconds * MS, trickle);
    }
    assert_eq!(cluster.status(0).term, term);
    cluster.run(3000 * MS, trickle);
    assert_eq!(cluster.leader(0), Some(2));
}

#[test]
fn the_lead_does_not_move_to_a_replica_whose_link_is_jammed() {
    let mut cluster = finely_balanced();
    let term = cluster.status(0).term;
    cluster.sites[2].jam = 450 * MS;
    cluster.run(1000 * MS, trickle);
    cluster.sites[1].cut_off = true;
    cluster.run(6000 * MS, trickle);
    assert_eq!(cluster.status(0).term, term);
    cluster.run(1500 * MS, |cluster| {
        cluster.sites[2].jam = cluster.sites[2].jam.saturating_sub(MS / 2);
        trickle(cluster);
    });
    assert_eq!((cluster.leader(0), cluster.status(0).term.0), (Some(2), term.0 + 1));
}

#[test]
fn the_lead_moves_once_when_three_replicas_return_one_after_another() {
    let mut cluster = launch(&Tuning { retained_blocks_max: 256, ..Tuning::default() });
    (1..=3).for_each(|site| cluster.sites[site].cut_off = true);
    cluster.run(4000 * MS, trickle);
    let term = cluster.status(0).term;
    (1..=3).for_each(|site| cluster.sites[site].cut_off = false);
    cluster.sites[3].jam = 700 * MS;
    cluster.run(2500 * MS, trickle);
    cluster.sites[3].jam = Duration::ZERO;
    cluster.run(4000 * MS, trickle);
    assert_eq!((cluster.leader(0), cluster.status(0).term.0), (Some(3), term.0 + 1));
}

#[test]
fn slow_disks_everywhere_cause_no_election() {
    let mut cluster = launch(&Tuning::default());
    let term = cluster.status(0).term;
    cluster.sites.iter_mut().for_each(|site| site.sync_time = 400 * MS);
    cluster.run(3000 * MS, trickle);
    assert_eq!(cluster.status(0).term, term);
}

#[test]
fn a_follower_that_the_leader_has_left_behind_pulls_what_it_missed() {
    let mut cluster = launch(&Tuning { retained_blocks_max: 512, ..Tuning::default() });
    cluster.sites[6].cut_off = true;
    cluster.run(3000 * MS, trickle);
    cluster.sites[6].cut_off = false;
    cluster.run(1500 * MS, |cluster| _ = cluster.submit(0, 0, 1));
    assert!(cluster.notices.iter().any(|it| matches!(it, (6, Notice::CatchingUp { .. }))));
    assert_eq!(cluster.status(6).standing, Standing::Active);
    assert!(cluster.status(6).serving);
}

#[test]
fn a_replica_that_computes_another_digest_stops_and_answers_nobody() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[5].corrupt = true;
    cluster.run(300 * MS, trickle);
    worst_latency(&mut cluster, |call| call.site != 5);
    assert!(cluster.sites[5].halted);
    assert!(cluster.calls.iter().all(|call| call.site != 5 || call.reply.is_none()));
}

#[test]
fn a_linearizable_read_sees_what_another_gateway_has_just_acknowledged() {
    let mut cluster = launch(&Tuning::default());
    let write = cluster.submit(3, 1, 1);
    while cluster.calls[write].reply.is_none() {
        cluster.run(MS, |_| {});
    }
    let acknowledged = cluster.status(3).final_header.height;
    assert!(cluster.status(6).final_header.height < acknowledged);
    let read = cluster.read(6, Freshness::Linearizable);
    cluster.run(200 * MS, |_| {});
    assert!(
        matches!(cluster.calls[read].reply, Some((Reply::Readable(_, at), _)) if at >= acknowledged)
    );
}
