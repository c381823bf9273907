//! The protocol's behaviour in time, as scripts. Time is virtual, so each figure is exact and the
//! same on any machine. Safety under random faults is the simulator's business.

mod isolation;
mod links;
mod loss;
mod members;
mod overload;

use std::time::Duration;

use kestrel_replica::{Event, Freshness, Notice, Pipeline, Reply, Retry, Standing, Tuning};

use kestrel_sim::timed::{Call, Cluster};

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
    let cluster = Cluster::new(&Tuning::default());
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
        let mut cluster = Cluster::new(&Tuning { pipeline, ..Tuning::default() });
        cluster.run(1000 * MS, trickle);
        assert_within(worst_latency(&mut cluster, |_| true), range_ms);
    }
}

#[test]
fn the_next_best_replica_succeeds_a_lost_leader_in_one_round() {
    let mut cluster = Cluster::new(&Tuning::default());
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
        let mut cluster = Cluster::new(&Tuning::default());
        cluster.run(500 * MS - missed, trickle);
        cluster.sites[6].cut_off = true;
        cluster.run(missed, trickle);
        cluster.sites[6].cut_off = false;
        (1..=3).for_each(|site| cluster.sites[site].cut_off = true);
        cluster.run(1500 * MS, trickle);
        longest_stall(&cluster)
    };
    let (abreast, behind) = (stall(Duration::ZERO), stall(10 * MS));
    assert_within(abreast, 0..=700);
    assert_within(behind, 0..=abreast.as_millis() + 20);
}

#[test]
fn a_deposed_leader_rolls_back_and_its_clients_are_answered() {
    let mut cluster = Cluster::new(&Tuning::default());
    cluster.sites[3].cut_off = true;
    cluster.run(200 * MS, |cluster| _ = cluster.submit(3, 3, 1));
    cluster.run(1000 * MS, trickle);
    assert!(!cluster.status(3).serving);
    assert!(cluster.calls.iter().all(|call| call.site != 3 || call.reply.is_none()));
    cluster.sites[3].cut_off = false;
    worst_latency(&mut cluster, |_| true);
    assert!(cluster.notices.contains(&(3, Notice::RolledBack { blocks: 101 })));
    assert_eq!(cluster.status(3).final_header, cluster.status(0).final_header);
}

#[test]
fn a_draining_leader_hands_over_and_turns_clients_away() {
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning::default());
    let term = cluster.status(0).term;
    cluster.sites[3].sync_time = 100 * MS;
    cluster.run(1500 * MS, trickle);
    assert_ne!(cluster.leader(0), Some(3));
    cluster.run(5000 * MS, trickle);
    assert_eq!(cluster.status(0).term.0, term.0 + 1);
}

#[test]
fn a_hiccup_of_its_disk_does_not_cost_the_leader_its_place() {
    let mut cluster = Cluster::new(&Tuning::default());
    let (term, sync_time) = (cluster.status(0).term, cluster.sites[3].sync_time);
    for ms in (1..=300).rev() {
        cluster.sites[3].sync_time = sync_time + ms * MS;
        cluster.run(MS, trickle);
    }
    cluster.sites[3].sync_time = sync_time;
    cluster.run(3000 * MS, trickle);
    assert_eq!(cluster.status(0).term, term);
}

#[test]
fn the_lead_moves_for_a_stopped_follower_only_once_it_stays_away() {
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning::default());
    let term = cluster.status(0).term;
    // Without replica 1, site 2 is the better place by 2 ms.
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
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning { retained_blocks_max: 256, ..Tuning::default() });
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
    let mut cluster = Cluster::new(&Tuning::default());
    let term = cluster.status(0).term;
    cluster.sites.iter_mut().for_each(|site| site.sync_time = 400 * MS);
    cluster.run(3000 * MS, trickle);
    assert_eq!(cluster.status(0).term, term);
}

#[test]
fn a_follower_that_the_leader_has_left_behind_pulls_what_it_missed() {
    let mut cluster = Cluster::new(&Tuning { retained_blocks_max: 512, ..Tuning::default() });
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
    let mut cluster = Cluster::new(&Tuning::default());
    cluster.sites[5].corrupt = true;
    cluster.run(300 * MS, trickle);
    worst_latency(&mut cluster, |call| call.site != 5);
    assert!(cluster.sites[5].halted);
    assert!(cluster.calls.iter().all(|call| call.site != 5 || call.reply.is_none()));
}

#[test]
fn a_linearizable_read_sees_what_another_gateway_has_just_acknowledged() {
    let mut cluster = Cluster::new(&Tuning::default());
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

#[test]
fn under_overload_the_refusals_fall_on_the_member_that_floods() {
    const FLOODER: u64 = 99;
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning::default());
    cluster.sites.iter_mut().for_each(|site| site.sync_time = 100 * MS);
    let start = cluster.now;
    cluster.run(12_000 * MS, |cluster| _ = cluster.submit(0, 1, 20));
    assert_within(worst_latency(&mut cluster, |call| call.made_at >= start + 10_000 * MS), 0..=230);
}

#[test]
fn a_burst_gets_through_within_a_second() {
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning::default());
    cluster.sites.iter_mut().for_each(|site| site.sync_time = 70 * MS);
    let start = cluster.now;
    cluster.run(4000 * MS, peak);
    assert_within(worst_latency(&mut cluster, |call| call.made_at >= start + 2500 * MS), 0..=200);
}

#[test]
fn a_failover_at_peak_refuses_nobody_and_leaves_no_backlog() {
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning { retained_blocks_max: 256, ..Tuning::default() });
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
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning::default());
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
    let mut cluster = Cluster::new(&Tuning::default());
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
