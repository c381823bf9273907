//! Losing the leader, and only seeming to. Members run the real client.

use kestrel_sim::timed::Costs;
use kestrel_types::{ReplicaId, Term};
use kestrel_wan::Delays;
use rayon::prelude::*;

use super::{loss::networks, *};

/// On the reference network.
const LEADER: usize = 3;
const RATE: u64 = 20_000;
/// For three syncs in turn, two batching intervals, and the blocks of the backlog.
const WORK: Duration = Duration::from_millis(20);
/// A silent leader is suspected once a heartbeat is late by the least margin.
const SUSPICION: Duration = Duration::from_millis(30 + 30);
/// The target for the worst stall after a silent leader, which a false alarm must not pass either.
const STALL_MAX: Duration = Duration::from_millis(320);

fn warm(delays: Delays) -> Cluster {
    let mut cluster =
        Cluster::with(Setup { delays, costs: Costs::MEASURED, members: 70, ..seed::setup() });
    cluster.run(1000 * MS, |it| it.offer(RATE));
    cluster
}

/// Runs the load for `time`, and returns the longest that any site went without an answer.
fn stall_within(cluster: &mut Cluster, time: Duration) -> Duration {
    stalls_within(cluster, time).into_iter().max().unwrap()
}

/// The same, by site.
fn stalls_within(cluster: &mut Cluster, time: Duration) -> Vec<Duration> {
    let since = cluster.now;
    cluster.run(time, |it| it.offer(RATE));
    let stall_at = |site| {
        let payments = cluster.payments.iter().filter(|it| cluster.site_of(it.member) == site);
        let answers = payments.filter_map(|it| Some(it.due_at + it.latency?));
        let mut times =
            Vec::from_iter(answers.filter(|at| *at > since).chain([since, cluster.now]));
        times.sort_unstable();
        times.windows(2).map(|pair| pair[1] - pair[0]).max()
    };
    (0..7).map(|site| stall_at(site).unwrap()).collect()
}

fn terms_since(cluster: &Cluster, before: Term) -> u64 {
    (0..7).map(|site| cluster.status(site).term.0 - before.0).max().unwrap()
}

/// The fourth of the sites that are up to be reached by these ways.
fn majority(up: &[usize], way: impl Fn(usize) -> Duration) -> Duration {
    let mut ways = Vec::from_iter(up.iter().map(|site| way(*site)));
    ways.sort_unstable();
    ways[3]
}

/// From a block's cut until its answer is at `site`, and before that from `site` to the leader if
/// `is_whole`. The members use the best gateway. The leader of a bare majority first asks its nearest peer the date.
fn floor(
    delays: &Delays,
    up: &[usize],
    (site, leader): (usize, usize),
    is_whole: bool,
) -> Duration {
    let way = |from, to| delays.one_way(from, to);
    let through = |gateway: &usize| {
        let nearest = up.iter().filter(|it| **it != leader).map(|it| way(leader, *it)).min();
        let check = nearest.filter(|_| *gateway == leader && up.len() == 4).unwrap_or_default();
        let there = way(site, *gateway) + way(*gateway, leader) + 2 * check;
        let back = majority(up, |it| way(leader, it) + way(it, *gateway)) + way(*gateway, site);
        (there + back, if is_whole { there + back } else { back })
    };
    up.iter().map(through).min().unwrap().1
}

/// The longest that the network alone leaves `site` or the lost leader's without answers. The lost leader's own members wait
/// for the news of the loss, the pre-votes, the votes, and a block's way to them. Any other site still gets
/// the answers that were under way, but sends to the successor only once it has voted.
fn stall_floor(delays: &Delays, lost: usize, successor: usize, site: usize) -> Duration {
    let (way, all) = (|from, to| delays.one_way(from, to), Vec::from_iter(0..7));
    let up = Vec::from_iter((0..7).filter(|it| *it != lost));
    let votes_at = |voter| majority(&up, |it| way(lost, it) + way(it, voter));
    let won_at = majority(&up, |it| votes_at(it) + way(it, successor));
    let elsewhere = |&site: &usize| {
        let cut_at = won_at.max(votes_at(site) + way(site, successor));
        cut_at + majority(&up, |it| way(successor, it) + way(it, site))
            - majority(&all, |it| way(lost, it) + way(it, site))
    };
    let own = won_at + floor(delays, &up, (lost, successor), false);
    up.iter().filter(|it| **it == site).map(elsewhere).fold(own, Duration::max)
}

#[test]
fn a_lost_leader_is_succeeded_in_two_hops_and_a_killed_one_without_a_timeout() {
    for (delays, is_killed) in
        networks().into_iter().flat_map(|it| [(it.clone(), true), (it, false)])
    {
        let mut cluster = warm(delays.clone());
        let (lost, term) = (cluster.leader(0).unwrap(), cluster.status(0).term);
        if is_killed {
            cluster.kill(lost)
        } else {
            cluster.pause(lost, 5000 * MS)
        }
        let stalls = stalls_within(&mut cluster, 900 * MS);
        let successor = cluster.leader((lost + 1) % 7).unwrap();
        for (site, stall) in stalls.into_iter().enumerate() {
            let floor = stall_floor(&delays, lost, successor, site);
            println!("site {site}: {stall:?}, where the network takes {floor:?}");
            assert!(stall <= floor + WORK + SUSPICION * u32::from(!is_killed));
        }
        assert_eq!(terms_since(&cluster, term), 1);
    }
}

#[test]
fn a_successor_that_lacks_the_last_blocks_or_is_dead_too_is_passed_over_at_once() {
    for is_dead in [false, true] {
        let mut cluster = warm(Delays::reference());
        let term = cluster.status(0).term;
        cluster.sites[LEADER].unreachable.push(2);
        cluster.run(10 * MS, |it| it.offer(RATE));
        [LEADER, 2].into_iter().take(1 + usize::from(is_dead)).for_each(|site| cluster.kill(site));
        cluster.run(200 * MS, |it| it.offer(RATE));
        assert_eq!((cluster.leader(0), terms_since(&cluster, term)), (Some(1), 1));
    }
}

#[test]
fn a_leader_that_comes_back_during_the_election_costs_no_more_than_one_that_is_lost() {
    for pause in (40..=150).step_by(10) {
        let mut cluster = warm(Delays::reference());
        cluster.pause(LEADER, pause * MS);
        let stall = stall_within(&mut cluster, 700 * MS);
        assert!(stall <= STALL_MAX, "{stall:?} after a pause of {pause} ms");
    }
}

/// Each false alarm doubles the margin, and 120 ms covers these. A false alarm may take two terms, and
/// the lead's return a third.
#[test]
fn a_leader_that_often_pauses_is_soon_given_longer() {
    let mut cluster = launch(&Tuning::default());
    let term = cluster.status(0).term;
    for _ in 0..20 {
        cluster.pause(LEADER, 110 * MS);
        cluster.run(1500 * MS, |_| {});
    }
    assert!(terms_since(&cluster, term) <= 2 * 3);
    assert_eq!(cluster.leader(0), Some(LEADER));
}

#[test]
fn followers_that_flap_never_unseat_a_sound_leader() {
    for flapping in [[0, 1, 2], [4, 5, 6]] {
        let mut cluster = launch(&Tuning::default());
        let term = cluster.status(0).term;
        for (away, back) in [(40, 20), (70, 700), (100, 50), (150, 100), (250, 700), (500, 700)] {
            // They still hear each other, and so agree that the leader is gone.
            for (one, other) in flapping.into_iter().flat_map(|one| (0..7).map(move |it| (one, it)))
            {
                if !flapping.contains(&other) {
                    cluster.sites[one].unreachable.push(other);
                    cluster.sites[other].unreachable.push(one);
                    cluster.tell(one, Event::Disconnected(ReplicaId(other as u8)));
                }
            }
            cluster.run(away * MS, trickle);
            cluster.sites.iter_mut().for_each(|site| site.unreachable.clear());
            cluster.run(back * MS, trickle);
        }
        worst_latency(&mut cluster, |call| !flapping.contains(&call.site));
        assert_eq!(terms_since(&cluster, term), 0);
    }
}

/// Each outage doubles the margins of those followers, and a majority needs one of them.
#[test]
fn followers_that_have_flapped_do_not_delay_the_next_failover() {
    let mut cluster = warm(Delays::reference());
    for is_away in [true, false].repeat(6) {
        (4..7).for_each(|site| cluster.sites[site].cut_off = is_away);
        cluster.run(if is_away { 800 } else { 1200 } * MS, |it| it.offer(1000));
    }
    cluster.run(30_000 * MS, |it| it.offer(1000));
    cluster.pause(cluster.leader(0).unwrap(), 5000 * MS);
    // What a fixed timeout took at worst.
    assert_within(stall_within(&mut cluster, 3000 * MS), 0..=463);
}

/// Site 3 would be the best place, if its links were up.
#[test]
fn the_lead_comes_to_rest_while_two_links_stay_down() {
    let mut cluster = launch(&Tuning::default());
    for site in [0, 2] {
        cluster.sites[site].unreachable.push(LEADER);
        cluster.sites[LEADER].unreachable.push(site);
    }
    cluster.run(15_000 * MS, trickle);
    let term = cluster.status(1).term;
    cluster.run(15_000 * MS, trickle);
    assert_eq!(cluster.status(1).term, term);
}

/// In a ring of five each replica reaches a bare majority, and the leader's has a disk that hangs.
#[test]
fn a_leader_that_cannot_certify_makes_way_for_one_that_reaches_as_many_peers() {
    let mut cluster = Cluster::with(Setup { delays: Delays::none(5), ..seed::setup() });
    let leader = cluster.leader(0).unwrap();
    (0..5).for_each(|site| cluster.sites[site].unreachable = vec![(site + 2) % 5, (site + 3) % 5]);
    cluster.sites[(leader + 1) % 5].sync_time = 3_600_000 * MS;
    let call = cluster.submit((leader + 4) % 5, 0, 1);
    cluster.run(15_000 * MS, |_| {});
    assert!(cluster.calls[call].latency().is_some());
}

/// Its executor needs 0.8 s for the 40,000 transfers that it has missed.
#[test]
fn a_leader_that_was_cut_off_does_not_serve_before_it_has_caught_up() {
    let costs = Costs { execute: MS / 50, ..Costs::MEASURED };
    let mut cluster = Cluster::with(Setup { costs, members: 70, ..seed::setup() });
    cluster.sites[LEADER].cut_off = true;
    cluster.run(2000 * MS, |it| it.offer(RATE));
    cluster.sites[LEADER].cut_off = false;
    let missed = cluster.status(0).final_header.height;
    cluster.run(3000 * MS, |it| {
        let status = it.status(LEADER);
        assert!(!status.serving || status.final_header.height >= missed);
    });
    assert!(cluster.status(LEADER).serving);
}

#[test]
fn one_followers_false_alarm_costs_nothing() {
    let mut cluster = launch(&Tuning::default());
    cluster.run(500 * MS, trickle);
    cluster.tell(6, Event::Disconnected(ReplicaId(LEADER as u8)));
    cluster.run(500 * MS, trickle);
    assert_within(worst_latency(&mut cluster, |_| true), 115..=119);
}

/// The election takes one sync of that disk, and a transfer another. Each may find one under way.
#[test]
fn a_bare_majority_with_one_very_slow_disk_elects_a_leader_and_settles() {
    let (mut cluster, sync_time) = (launch(&Tuning::default()), 3200 * MS);
    cluster.sites[6].sync_time = sync_time;
    (1..=3).for_each(|site| cluster.kill(site));
    let call = cluster.submit(0, 0, 1);
    cluster.run(4 * sync_time, |_| {});
    assert!(cluster.calls[call].latency().is_some());
}

/// The lead may take 13 s to move for the least gain that it moves for.
#[test]
fn with_any_replicas_down_the_worst_site_is_within_10_ms_of_its_floor() {
    let excess = |down: &u32| {
        let (delays, mut cluster) = (Delays::reference(), warm(Delays::reference()));
        let up = Vec::from_iter((0..7).filter(|site| down >> site & 1 == 0));
        (0..7).filter(|site| !up.contains(site)).for_each(|site| cluster.kill(site));
        cluster.run(14_000 * MS, |it| it.offer(1000));
        let period = cluster.now + 200 * MS..cluster.now + 500 * MS;
        cluster.run(800 * MS, |it| it.offer(60_000));
        let worst =
            |leader: &usize| (0..7).map(|site| floor(&delays, &up, (site, *leader), true)).max();
        let floor = up.iter().filter_map(worst).min().unwrap();
        let p99 = cluster.worst_p99(|it| period.contains(&it.due_at));
        (p99.saturating_sub(floor), floor, up)
    };
    let mut sets = Vec::from_iter((1..128u32).filter(|down| down.count_ones() <= 3));
    // The search ends at the first miss, so it begins with the sets that are likeliest to miss.
    sets.sort_by_key(|down| down.count_zeros());
    let miss = sets.par_iter().map(excess).find_any(|(excess, ..)| *excess > 10 * MS);
    assert_eq!(miss, None, "H11: the worst site is too far above its floor");
}

/// The replica's meter takes the pause for work, so it reports almost no capacity when it wakes.
#[test]
fn a_long_pause_in_the_middle_of_a_block_stalls_nothing_once_it_is_over() {
    let mut cluster = Cluster::with(Setup { delays: Delays::none(3), ..seed::setup() });
    let leader = cluster.leader(0).unwrap();
    let (paused, down) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.kill(down);
    cluster.hold_up_execution(paused, 5 * MS);
    cluster.submit(leader, 1, 200);
    cluster.run(4 * MS, |_| {});
    cluster.pause(paused, 40_000 * MS);
    cluster.run(700 * MS, |_| {});
    cluster.submit(leader, 2, 200);
    cluster.run(45_000 * MS, |_| {});
    let call = cluster.submit(leader, 3, 1);
    cluster.run(1000 * MS, |_| {});
    assert!(cluster.calls[call].latency().is_some());
}

/// Signals have a connection of their own, and still pass.
#[test]
fn a_leader_whose_blocks_do_not_arrive_makes_way_and_does_not_come_back() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[LEADER].sends_only_signals = true;
    let call = cluster.submit(0, 1, 1);
    cluster.run(7000 * MS, |_| {});
    assert!(cluster.calls[call].latency().is_some());
    cluster.run(60_000 * MS, |cluster| assert_ne!(cluster.leader(0), Some(LEADER)));
}

#[test]
fn a_leader_that_the_gateways_batches_do_not_reach_makes_way_but_not_for_one_gateway() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[0].sends_only_signals = true;
    cluster.submit(0, 1, 1);
    cluster.run(15_000 * MS, |cluster| assert_eq!(cluster.leader(1), Some(LEADER)));

    let mut cluster = launch(&Tuning::default());
    cluster.sites[LEADER].hears_only_signals = true;
    let calls = [0, 1, 2, 4].map(|site| cluster.submit(site, 1, 1));
    cluster.run(9000 * MS, |_| {});
    assert!(calls.iter().all(|call| cluster.calls[*call].latency().is_some()));
}

/// Its link carries a few blocks a second, each of which becomes final, and the members send far more.
#[test]
fn a_leader_whose_new_blocks_become_final_ever_later_makes_way() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[LEADER].uplink = Some(5000);
    cluster.run(2000 * MS, trickle);
    cluster.run(13_000 * MS, |_| {});
    let open = cluster.calls.iter().filter(|it| it.site != LEADER && it.latency().is_none());
    assert_eq!(open.count(), 0, "H1: the leader stays");
}

/// Each leader takes its slow blocks for lost, so each must wait longer than the last.
#[test]
fn blocks_that_are_slow_to_reach_every_site_settle_in_the_end() {
    let mut cluster = launch(&Tuning::default());
    let term = cluster.status(0).term;
    cluster.sites.iter_mut().for_each(|site| site.jam = 7000 * MS);
    let call = cluster.submit(LEADER, 1, 1);
    cluster.run(60_000 * MS, |_| {});
    assert!(cluster.calls[call].latency().is_some());
    assert!(cluster.status(0).term.0 <= term.0 + 3, "{}", cluster.status(0).term);
}

#[test]
fn a_gateway_sends_again_what_was_lost_and_not_what_is_still_on_its_way() {
    let resends = |cluster: &Cluster| {
        cluster.notices.iter().filter(|(_, it)| matches!(it, Notice::Resent { .. })).count()
    };
    for is_lost in [false, true] {
        let mut cluster = launch(&Tuning::default());
        let before = resends(&cluster);
        cluster.sites[0].sends_only_signals = is_lost;
        cluster.sites[LEADER].jam = if is_lost { Duration::ZERO } else { 3000 * MS };
        let call = cluster.submit(0, 1, 1);
        cluster.run(100 * MS, |_| {});
        cluster.sites[0].sends_only_signals = false;
        cluster.run(if is_lost { 1200 * MS } else { 3500 * MS }, |_| {});
        assert!(cluster.calls[call].latency().is_some());
        assert_eq!(resends(&cluster) - before, usize::from(is_lost));
    }
}

/// It learns of the new leader first, and of all that was certified meanwhile only then.
#[test]
fn a_leader_that_wakes_does_not_say_that_it_serves_while_it_is_behind() {
    let mut cluster = launch(&Tuning::default());
    cluster.run(1000 * MS, trickle);
    cluster.pause(LEADER, 1900 * MS);
    cluster.hold_up_execution(LEADER, 1000 * MS);
    cluster.run(1400 * MS, trickle);
    let missed = cluster.status(0).final_header.height;
    cluster.sites[LEADER].request_time = MS / 10;
    cluster.run(1500 * MS, |cluster| {
        trickle(cluster);
        let status = cluster.status(LEADER);
        assert!(!status.serving || status.final_header.height >= missed, "at {:?}", cluster.now);
    });
}

/// The other gateways are idle, and so know nothing of it.
#[test]
fn two_gateways_are_enough_to_unseat_a_leader_that_they_do_not_reach_but_only_one_leader() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[LEADER].hears_only_signals = true;
    let calls = [0, 6].map(|site| cluster.submit(site, 1, 1));
    cluster.run(9000 * MS, |_| {});
    assert!(calls.iter().all(|call| cluster.calls[*call].latency().is_some()));

    let mut cluster = launch(&Tuning::default());
    let term = cluster.status(0).term;
    for site in [0, 6] {
        cluster.sites[site].sends_only_signals = true;
        cluster.submit(site, 1, 1);
    }
    cluster.run(60_000 * MS, |_| {});
    assert!(cluster.status(1).term <= term.next(), "{}", cluster.status(1).term);
}

#[test]
fn one_gateway_unseats_a_leader_that_no_large_message_reaches_within_15_s() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[LEADER].hears_only_signals = true;
    let call = cluster.submit(0, 1, 1);
    cluster.run(15_000 * MS, |_| {});
    assert!(cluster.calls[call].latency().is_some(), "H1: the only busy gateway waits");
}

/// Small messages pass, so the idle gateways learn nothing from a plain barrier.
#[test]
fn idle_gateways_test_a_leader_that_one_gateways_large_batches_do_not_reach() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[LEADER].hears_bytes_max = 1400;
    let call = cluster.submit(0, 1, 500);
    cluster.run(11_000 * MS, |_| {});
    assert!(cluster.calls[call].latency().is_some());
}

/// The client hangs up after 3 s and tries the next gateway, and each choked link is opened anew every 2 s.
#[test]
fn batches_that_are_abandoned_still_unseat_a_leader_that_they_do_not_reach() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[LEADER].hears_bytes_max = 1400;
    let gateways = || (0..7).filter(|site| *site != LEADER);
    let (mut is_answered, mut seconds) = (false, 0);
    for site in gateways().take(5) {
        let (call, _listener) = cluster.submit_until_dropped(site, 500);
        for _ in 0..3 {
            seconds += 1;
            for site in gateways().filter(|_| seconds % 2 == 0) {
                cluster.tell(site, Event::Reconnected(ReplicaId(LEADER as u8)));
            }
            cluster.run(1000 * MS, |_| {});
        }
        is_answered |= matches!(cluster.calls[call].reply, Some((Reply::Answered(..), _)));
    }
    assert!(is_answered, "Y10: nothing settles in 15 s");
}

/// The batch was first sent before the leader was out of touch for a moment, and a later one is sent before it is repeated.
#[test]
fn an_abandoned_batch_is_kept_if_it_was_sent_again_after_its_leaders_silence() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[LEADER].hears_bytes_max = 1400;
    let (_, listener) = cluster.submit_until_dropped(0, 500);
    cluster.run(50 * MS, |_| {});
    cluster.sites[LEADER].unreachable.push(0);
    cluster.run(600 * MS, |_| {});
    cluster.sites[LEADER].unreachable.clear();
    cluster.run(200 * MS, |_| {});
    cluster.submit(0, 2, 1);
    cluster.run(1500 * MS, |_| {});
    drop(listener);
    cluster.run(25_000 * MS, |_| {});
    assert_ne!(cluster.leader(1), Some(LEADER), "Y10: the leader stays");
}

/// Its members may have no other gateway. If it is at fault itself, that costs one election, or none
/// while another gateway shows that large messages reach the leader.
#[test]
fn one_gateway_unseats_a_leader_that_no_large_message_reaches_in_the_end() {
    let mut cluster = launch(&Tuning::default());
    cluster.sites[LEADER].hears_only_signals = true;
    let call = cluster.submit(0, 1, 1);
    cluster.run(24_000 * MS, |_| {});
    assert!(cluster.calls[call].latency().is_some());

    for is_busy in [false, true] {
        let mut cluster = launch(&Tuning::default());
        let term = cluster.status(0).term;
        cluster.sites[0].sends_only_signals = true;
        cluster.submit(0, 1, 1);
        for _ in 0..90 {
            if is_busy {
                cluster.submit(1, 2, 500);
            }
            cluster.run(1000 * MS, |_| {});
        }
        assert!(cluster.status(1).term.0 <= term.0 + u64::from(!is_busy));
    }
}

/// Here it is a bad setting that keeps it from cutting, and its successor has the same.
#[test]
fn a_leader_that_cuts_no_block_makes_way() {
    let mut cluster = launch(&Tuning { block_interval: 600_000 * MS, ..Tuning::default() });
    let leader = cluster.leader(0).unwrap();
    cluster.submit(leader, 1, 1);
    cluster.run(1000 * MS, |_| {});
    let call = cluster.submit(leader, 1, 1);
    cluster.run(15_000 * MS, |_| {});
    assert!(cluster.calls[call].latency().is_some());
}
