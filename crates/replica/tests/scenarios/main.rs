//! The protocol's behaviour in time, as scripts. Time is virtual, so each figure is exact and the
//! same on any machine. Safety under random faults is the simulator's business.

mod lanes;
mod stage;

use std::time::Duration;

use kestrel_replica::{Event, Freshness, Notice, Pipeline, Reply, Retry, Standing, Tuning};

use crate::stage::{MS, Stage};

/// One transfer a millisecond at each site that is not cut off, from a member of its own.
fn trickle(stage: &mut Stage) {
    for site in 0..7 {
        if !stage.sites[site].cut_off {
            stage.submit(site, site as u64, 1);
        }
    }
}

/// Lets everything finish, and returns the longest wait of the chosen calls.
fn worst_wait(stage: &mut Stage, chosen: impl Fn(&stage::Call) -> bool) -> Duration {
    stage.run(2000 * MS, |_| {});
    let calls = stage.calls.iter().filter(|call| chosen(call));
    calls.map(|call| call.wait().expect("every call is answered")).max().expect("there are calls")
}

/// The longest time in which any site that is not cut off got no answer.
fn longest_stall(stage: &Stage) -> Duration {
    let stall_at = |site| {
        let calls = stage.calls.iter().filter(|call| call.site == site);
        let mut times: Vec<_> =
            calls.filter_map(|call| Some(call.made_at + call.wait()?)).collect();
        times.sort_unstable();
        times.windows(2).map(|pair| pair[1] - pair[0]).max()
    };
    (0..7).filter(|site| !stage.sites[*site].cut_off).filter_map(stall_at).max().unwrap()
}

#[track_caller]
fn assert_within(time: Duration, range_ms: std::ops::RangeInclusive<u128>) {
    println!("{time:?}");
    assert!(range_ms.contains(&time.as_millis()), "{time:?} is outside {range_ms:?} ms");
}

#[test]
fn a_new_cluster_trusts_itself_and_places_its_leader() {
    let stage = Stage::new(&Tuning::default());
    assert!((0..7).all(|site| stage.status(site).serving && stage.leader(site) == Some(3)));
    assert!(stage.status(3).leader_placed);
}

#[test]
fn speculation_waits_three_hops_and_the_other_pipelines_longer() {
    let cases = [
        (Pipeline::Speculative, 115..=119),
        (Pipeline::Ordered, 160..=175),
        (Pipeline::Serial, 260..=320),
    ];
    for (pipeline, range_ms) in cases {
        let mut stage = Stage::new(&Tuning { pipeline, ..Tuning::default() });
        stage.run(1000 * MS, trickle);
        assert_within(worst_wait(&mut stage, |_| true), range_ms);
    }
}

#[test]
fn the_next_best_replica_succeeds_a_lost_leader_in_one_round() {
    let mut stage = Stage::new(&Tuning::default());
    let term = stage.status(0).term;
    stage.run(500 * MS, trickle);
    stage.sites[3].cut_off = true;
    stage.run(2000 * MS, trickle);
    worst_wait(&mut stage, |call| call.site != 3);
    assert_eq!(stage.status(0).term.0, term.0 + 1);
    assert_within(longest_stall(&stage), 0..=400);
}

#[test]
fn a_voter_that_missed_the_last_blocks_does_not_delay_a_bare_majority() {
    let stall = |missed: Duration| {
        let mut stage = Stage::new(&Tuning::default());
        stage.run(500 * MS - missed, trickle);
        stage.sites[6].cut_off = true;
        stage.run(missed, trickle);
        stage.sites[6].cut_off = false;
        (1..=3).for_each(|site| stage.sites[site].cut_off = true);
        stage.run(1500 * MS, trickle);
        longest_stall(&stage)
    };
    let (abreast, behind) = (stall(Duration::ZERO), stall(10 * MS));
    assert_within(abreast, 0..=700);
    assert_within(behind, 0..=abreast.as_millis() + 20);
}

#[test]
fn a_deposed_leader_rolls_back_and_its_clients_are_answered() {
    let mut stage = Stage::new(&Tuning::default());
    stage.sites[3].cut_off = true;
    stage.run(200 * MS, |stage| _ = stage.submit(3, 3, 1));
    stage.run(1000 * MS, trickle);
    assert!(!stage.status(3).serving);
    assert!(stage.calls.iter().all(|call| call.site != 3 || call.reply.is_none()));
    stage.sites[3].cut_off = false;
    worst_wait(&mut stage, |_| true);
    assert!(stage.notices.contains(&(3, Notice::RolledBack { blocks: 101 })));
    assert_eq!(stage.status(3).final_header, stage.status(0).final_header);
}

#[test]
fn a_draining_leader_hands_over_and_turns_clients_away() {
    let mut stage = Stage::new(&Tuning::default());
    stage.run(500 * MS, trickle);
    stage.tell(3, Event::Drain);
    stage.run(1000 * MS, trickle);
    assert!(stage.status(3).drained);
    assert_ne!(stage.leader(0), Some(3));
    let late = stage.calls.iter().rfind(|call| call.site == 3).unwrap();
    assert!(matches!(late.reply, Some((Reply::Retry(_, Retry::Draining), _))));
    assert_within(longest_stall(&stage), 0..=200);
}

#[test]
fn a_leader_with_a_slow_disk_is_replaced_and_stays_replaced() {
    let mut stage = Stage::new(&Tuning::default());
    let term = stage.status(0).term;
    stage.sites[3].sync_time = 100 * MS;
    stage.run(1500 * MS, trickle);
    assert_ne!(stage.leader(0), Some(3));
    stage.run(5000 * MS, trickle);
    assert_eq!(stage.status(0).term.0, term.0 + 1);
}

#[test]
fn a_hiccup_of_its_disk_does_not_cost_the_leader_its_place() {
    let mut stage = Stage::new(&Tuning::default());
    let (term, sync_time) = (stage.status(0).term, stage.sites[3].sync_time);
    for ms in (1..=300).rev() {
        stage.sites[3].sync_time = sync_time + ms * MS;
        stage.run(MS, trickle);
    }
    stage.sites[3].sync_time = sync_time;
    stage.run(3000 * MS, trickle);
    assert_eq!(stage.status(0).term, term);
}

#[test]
fn the_lead_moves_for_a_stopped_follower_only_once_it_stays_away() {
    let mut stage = Stage::new(&Tuning::default());
    stage.tell(1, Event::Drain);
    stage.run(200 * MS, |_| {});
    stage.sites[1].cut_off = true;
    stage.run(3000 * MS, |_| {});
    assert_eq!(stage.leader(0), Some(3));
    stage.run(3000 * MS, |_| {});
    assert_eq!(stage.leader(0), Some(2));
}

#[test]
fn under_load_the_lead_moves_for_a_small_gain_only_once_that_would_have_paid() {
    let mut stage = Stage::new(&Tuning::default());
    let term = stage.status(0).term;
    // Without replica 1, site 2 is the better place by 2 ms.
    for (cut_off, seconds) in [(true, 3), (false, 2), (true, 3)] {
        stage.sites[1].cut_off = cut_off;
        stage.run(1000 * seconds * MS, trickle);
    }
    assert_eq!(stage.status(0).term, term);
    stage.run(3000 * MS, trickle);
    assert_eq!(stage.leader(0), Some(2));
}

#[test]
fn the_lead_does_not_move_to_a_replica_whose_link_is_jammed() {
    let mut stage = Stage::new(&Tuning::default());
    let term = stage.status(0).term;
    stage.sites[2].jam = 450 * MS;
    stage.run(1000 * MS, trickle);
    stage.sites[1].cut_off = true;
    stage.run(6000 * MS, trickle);
    assert_eq!(stage.status(0).term, term);
    stage.run(1500 * MS, |stage| {
        stage.sites[2].jam = stage.sites[2].jam.saturating_sub(MS / 2);
        trickle(stage);
    });
    assert_eq!((stage.leader(0), stage.status(0).term.0), (Some(2), term.0 + 1));
}

#[test]
fn the_lead_moves_once_when_three_replicas_return_one_after_another() {
    let mut stage = Stage::new(&Tuning { retained_blocks_max: 256, ..Tuning::default() });
    (1..=3).for_each(|site| stage.sites[site].cut_off = true);
    stage.run(4000 * MS, trickle);
    let term = stage.status(0).term;
    (1..=3).for_each(|site| stage.sites[site].cut_off = false);
    stage.sites[3].jam = 700 * MS;
    stage.run(2500 * MS, trickle);
    stage.sites[3].jam = Duration::ZERO;
    stage.run(4000 * MS, trickle);
    assert_eq!((stage.leader(0), stage.status(0).term.0), (Some(3), term.0 + 1));
}

#[test]
fn slow_disks_everywhere_cause_no_election() {
    let mut stage = Stage::new(&Tuning::default());
    let term = stage.status(0).term;
    stage.sites.iter_mut().for_each(|site| site.sync_time = 400 * MS);
    stage.run(3000 * MS, trickle);
    assert_eq!(stage.status(0).term, term);
}

#[test]
fn a_follower_that_the_leader_has_left_behind_pulls_what_it_missed() {
    let mut stage = Stage::new(&Tuning { retained_blocks_max: 512, ..Tuning::default() });
    stage.sites[6].cut_off = true;
    stage.run(3000 * MS, trickle);
    stage.sites[6].cut_off = false;
    stage.run(1500 * MS, |stage| _ = stage.submit(0, 0, 1));
    assert!(stage.notices.iter().any(|it| matches!(it, (6, Notice::CatchingUp { .. }))));
    assert_eq!(stage.status(6).standing, Standing::Active);
    assert!(stage.status(6).serving);
}

#[test]
fn a_replica_that_computes_another_digest_stops_and_answers_nobody() {
    let mut stage = Stage::new(&Tuning::default());
    stage.sites[5].corrupt = true;
    stage.run(300 * MS, trickle);
    worst_wait(&mut stage, |call| call.site != 5);
    assert!(stage.sites[5].halted);
    assert!(stage.calls.iter().all(|call| call.site != 5 || call.reply.is_none()));
}

#[test]
fn a_linearizable_read_sees_what_another_gateway_has_just_acknowledged() {
    let mut stage = Stage::new(&Tuning::default());
    let write = stage.submit(3, 1, 1);
    while stage.calls[write].reply.is_none() {
        stage.run(MS, |_| {});
    }
    let acknowledged = stage.status(3).final_header.height;
    assert!(stage.status(6).final_header.height < acknowledged);
    let read = stage.read(6, Freshness::Linearizable);
    stage.run(200 * MS, |_| {});
    assert!(
        matches!(stage.calls[read].reply, Some((Reply::Readable(_, at), _)) if at >= acknowledged)
    );
}

#[test]
fn under_overload_the_refusals_fall_on_the_member_that_floods() {
    const FLOODER: u64 = 99;
    let mut stage = Stage::new(&Tuning::default());
    // The cluster can take 50,000 a second, and is offered four times that.
    stage.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    let start = stage.now;
    stage.run(10_000 * MS, |stage| {
        trickle(stage);
        stage.submit(0, FLOODER, 200);
    });
    let steady = |call: &stage::Call| call.made_at >= start + 5000 * MS;
    assert_within(worst_wait(&mut stage, |call| steady(call) && call.member != FLOODER), 0..=220);
    let answered = stage.calls.iter().filter(|call| steady(call) && call.wait().is_some());
    let goodput = answered.map(|call| call.requests).sum::<u64>() / 5;
    assert!(goodput >= 47_000, "only {goodput} a second");
}

#[test]
fn under_overload_by_everybody_the_pipeline_stays_short_and_full() {
    let mut stage = Stage::new(&Tuning::default());
    stage.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    let mut member = 0;
    stage.run(8000 * MS, |stage| {
        for _ in 0..4 {
            member = (member + 1) % 70;
            stage.submit(member as usize % 7, member, 50);
        }
    });
    assert_within(stage.status(3).final_wait, 0..=200);
    let since = stage.now - 3000 * MS;
    let lately = |call: &&stage::Call| call.wait().is_some_and(|wait| call.made_at + wait >= since);
    let goodput = stage.calls.iter().filter(lately).map(|call| call.requests).sum::<u64>() / 3;
    assert!(goodput >= 47_000, "only {goodput} a second");
}

#[test]
fn a_delay_that_is_no_queue_does_not_choke_the_cluster() {
    let mut stage = Stage::new(&Tuning::default());
    stage.sites.iter_mut().for_each(|site| site.sync_time = 100 * MS);
    let start = stage.now;
    stage.run(12_000 * MS, |stage| _ = stage.submit(0, 1, 20));
    assert_within(worst_wait(&mut stage, |call| call.made_at >= start + 10_000 * MS), 0..=230);
}

#[test]
fn a_burst_gets_through_within_a_second() {
    let mut stage = Stage::new(&Tuning::default());
    stage.sites.iter_mut().for_each(|site| site.request_time = MS / 2000);
    stage.run(500 * MS, trickle);
    let (start, mut unsent, mut sent) = (stage.now, 200, Vec::new());
    let mut quiet_until = start;
    stage.run(1500 * MS, |stage| {
        // A client that honours retry times.
        sent.retain(|call: &usize| match &stage.calls[*call].reply {
            Some((Reply::Retry(_, Retry::Overloaded(after)), at)) => {
                (unsent, quiet_until) = (unsent + 1, *at + *after);
                false
            }
            _ => true,
        });
        while unsent > 0 && stage.now >= quiet_until {
            sent.push(stage.submit(6, 99, 1000));
            unsent -= 1;
        }
    });
    let done =
        sent.iter().map(|call| stage.calls[*call].made_at + stage.calls[*call].wait().unwrap());
    assert_eq!(sent.len(), 200);
    assert_within(done.max().unwrap() - start, 0..=850);
}

/// 60,000 transfers a second from 70 members, of whom the first sends a fifth and the others ever less.
fn peak(stage: &mut Stage) {
    let ms = stage.now.as_millis() as u64;
    for member in 1..=70 {
        let requests = 12 * (ms + 1) / member - 12 * ms / member;
        let site =
            (member as usize..).map(|site| site % 7).find(|site| !stage.sites[*site].cut_off);
        if requests > 0 {
            stage.submit(site.unwrap(), member, requests);
        }
    }
}

#[test]
fn slow_disks_do_not_choke_members_of_all_sizes_either() {
    let mut stage = Stage::new(&Tuning::default());
    stage.sites.iter_mut().for_each(|site| site.sync_time = 70 * MS);
    let start = stage.now;
    stage.run(4000 * MS, peak);
    assert_within(worst_wait(&mut stage, |call| call.made_at >= start + 2500 * MS), 0..=200);
}

#[test]
fn a_failover_at_peak_refuses_nobody_and_leaves_no_backlog() {
    let mut stage = Stage::new(&Tuning::default());
    stage.run(1000 * MS, peak);
    stage.sites[3].cut_off = true;
    let lost_at = stage.now;
    stage.run(1500 * MS, peak);
    assert_within(worst_wait(&mut stage, |call| call.site != 3), 0..=550);
    assert_within(worst_wait(&mut stage, |call| call.made_at >= lost_at + 400 * MS), 0..=140);
}

/// 70 members offer twice the 50,000 a second that the cluster can take.
fn saturate(stage: &mut Stage) {
    let member = stage.now.as_millis() as u64 % 70;
    stage.submit(member as usize % 6, member, 100);
}

/// A saturated cluster to which site 6 has just returned, 3 s behind, and slower by `percent`.
fn with_a_straggler(percent: u32) -> Stage {
    let mut stage = Stage::new(&Tuning { retained_blocks_max: 256, ..Tuning::default() });
    stage.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    stage.sites[6].request_time = MS / 50 * (100 + percent) / 100;
    stage.sites[6].cut_off = true;
    stage.run(3000 * MS, saturate);
    stage.sites[6].cut_off = false;
    stage
}

/// The requests a second that become final during `seconds` more of saturation.
fn goodput(stage: &mut Stage, seconds: u32) -> u64 {
    let before = stage.status(3).final_header.requests_total;
    stage.run(1000 * seconds * MS, saturate);
    (stage.status(3).final_header.requests_total - before) / u64::from(seconds)
}

#[test]
fn ordering_slows_until_a_replica_as_fast_as_the_rest_has_caught_up() {
    let mut stage = with_a_straggler(0);
    let (meanwhile, after) = (goodput(&mut stage, 22), goodput(&mut stage, 4));
    println!("{meanwhile} a second meanwhile, {after} after; {:?}", stage.status(6).standing);
    assert!(stage.status(6).serving);
    assert_within(stage.status(6).execute_wait, 0..=250);
    assert!(meanwhile >= 38_000 && after >= 47_000);
}

#[test]
fn a_bad_spell_of_one_machine_holds_up_nobody_else() {
    let mut stage = Stage::new(&Tuning::default());
    let load = |stage: &mut Stage| _ = stage.submit(0, stage.now.as_millis() as u64 % 70, 50);
    // Four fifths of the 50,000 a second that are offered.
    stage.sites[6].request_time = MS / 40;
    stage.run(12_000 * MS, load);
    assert!(!stage.status(6).serving);
    stage.sites[6].request_time = MS / 200;
    stage.run(5000 * MS, load);
    assert!(stage.status(6).serving);
    assert_within(worst_wait(&mut stage, |_| true), 0..=120);
}

#[test]
fn a_replica_that_fell_behind_is_helped_once_it_has_long_kept_its_distance() {
    let mut stage = Stage::new(&Tuning::default());
    stage.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    stage.sites[6].request_time = MS / 25;
    goodput(&mut stage, 5);
    stage.sites[6].request_time = MS / 50;
    assert!(goodput(&mut stage, 20) >= 47_000 && !stage.status(6).serving);
    goodput(&mut stage, 32);
    assert!(stage.status(6).serving);
    assert_within(stage.status(6).execute_wait, 0..=250);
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
    let mut stage = Stage::new(&Tuning::default());
    // The cluster can take 80,000 a second, most of which the others need.
    stage.sites.iter_mut().for_each(|site| site.request_time = MS / 80);
    stage.run(15_000 * MS, |stage| {
        peak(stage);
        stage.submit(4, FLOODER, 260);
    });
    let since = stage.now - 5000 * MS;
    let light = |call: &stage::Call| call.made_at >= since && (10..FLOODER).contains(&call.member);
    assert_within(worst_wait(&mut stage, light), 0..=250);
}

#[test]
fn the_others_wait_little_from_the_first_moment_of_a_flood() {
    const FLOODER: u64 = 99;
    let mut stage = Stage::new(&Tuning::default());
    stage.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    stage.run(1000 * MS, trickle);
    stage.run(5000 * MS, |stage| {
        trickle(stage);
        stage.submit(6, FLOODER, 1000);
    });
    assert_within(worst_wait(&mut stage, |call| call.member != FLOODER), 0..=220);
}

#[test]
fn a_flood_is_held_back_for_a_slow_majority_even_if_the_leader_is_fast() {
    const FLOODER: u64 = 99;
    let mut stage = Stage::new(&Tuning::default());
    [1, 2, 4, 5].into_iter().for_each(|site| stage.sites[site].request_time = MS / 50);
    stage.run(1000 * MS, trickle);
    let start = stage.now;
    stage.run(5000 * MS, |stage| {
        trickle(stage);
        stage.submit(6, FLOODER, 1000);
    });
    let others = |call: &stage::Call| call.member != FLOODER;
    assert_within(worst_wait(&mut stage, others), 0..=350);
    assert_within(
        worst_wait(&mut stage, |it| others(it) && it.made_at > start + 1500 * MS),
        0..=250,
    );
}

#[test]
fn two_members_that_flood_at_different_sites_get_equal_shares() {
    let mut stage = Stage::new(&Tuning::default());
    stage.sites.iter_mut().for_each(|site| site.request_time = MS / 50);
    stage.run(6000 * MS, |stage| {
        stage.submit(3, 1, 1000);
        stage.submit(6, 2, 50);
    });
    let since = stage.now - 4000 * MS;
    let lately = |call: &&stage::Call| call.wait().is_some_and(|wait| call.made_at + wait >= since);
    let [near, far] = [1, 2].map(|member| {
        let own = stage.calls.iter().filter(lately).filter(|call| call.member == member);
        own.map(|call| call.requests).sum::<u64>() / 4
    });
    assert!(near.min(far) >= 23_500, "{near} and {far} a second");
}
