//! A broad load on machines that are uneven and noisy. The costs are those of signed offers on virtual machines
//! (`journal/decisions/majority-pace.md`), with each transfer five times as dear, so that a run needs a fifth of the load.

use std::time::Duration;

use kestrel_replica::Notice;
use kestrel_sim::timed::{Cluster, Costs, Setup};

use crate::{MS, assert_within, seed, worst_latency};

const TRANSFER: Duration = Duration::from_nanos(6250);
/// What an executor does in a second, with a core to itself and endless blocks.
const IDEAL: u64 = 160_000;
const LEADER: usize = 3;
const MEMBERS: u64 = 2000;
const BATCH: u64 = 10;

/// Each of the `slow` sites has this percentage of the others' speed.
fn machines(setup: Setup, slow: &[(usize, u32)]) -> Cluster {
    let costs =
        Costs { execute_block: MS, core_wait: 8 * MS, execute: TRANSFER, ..Costs::default() };
    let mut cluster = Cluster::with(Setup { costs, ..setup });
    for (site, percent) in slow {
        cluster.sites[*site].request_time = TRANSFER * 100 / *percent;
    }
    cluster
}

/// Takes a tenth of its time from every executor, in stretches of up to 40 ms.
fn steal(cluster: &mut Cluster) {
    (0..7).for_each(|site| cluster.steal_from_execution(site, 0.1, 40 * MS));
}

/// One millisecond of that, and of `rate` transfers a second through the sites that are not slow.
fn load(cluster: &mut Cluster, rate: u64) {
    let is_sound = |site: &usize| {
        cluster.sites[*site].request_time == TRANSFER && !cluster.sites[*site].halted
    };
    let gateways = Vec::from_iter((0..7).filter(is_sound));
    for _ in 0..rate / 1000 / BATCH {
        let member = cluster.calls.len() as u64 % MEMBERS;
        cluster.submit(gateways[member as usize % gateways.len()], member + 1, BATCH);
    }
    steal(cluster);
}

/// The percentage of [`IDEAL`] that becomes final in `seconds` of `rate`.
fn carried(cluster: &mut Cluster, rate: u64, seconds: u32) -> u64 {
    let total = |cluster: &Cluster| cluster.status(LEADER).final_header.requests_total;
    let before = total(cluster);
    cluster.run(1000 * seconds * MS, |it| load(it, rate));
    let percent = (total(cluster) - before) * 100 / (IDEAL * u64::from(seconds));
    println!("{percent}% of the ideal");
    percent
}

/// Machines that have carried a light load, and then an overload for a second.
fn overloaded(setup: Setup, slow: &[(usize, u32)]) -> Cluster {
    let mut cluster = machines(setup, slow);
    cluster.run(1500 * MS, |it| load(it, 30_000));
    cluster.run(1000 * MS, |it| load(it, IDEAL));
    cluster
}

#[test]
fn noisy_executors_carry_three_quarters_of_the_ideal_under_any_overload() {
    for rate in [IDEAL, 2 * IDEAL] {
        assert!(carried(&mut overloaded(seed::setup(), &[]), rate, 6) >= 75);
    }
}

#[test]
fn two_stragglers_take_nothing_from_an_overload() {
    let alone = carried(&mut overloaded(seed::setup(), &[]), IDEAL, 6);
    assert!(carried(&mut overloaded(seed::setup(), &[(5, 85), (6, 75)]), IDEAL, 6) + 5 >= alone);
}

/// Only the time that blocks take to become final shows the leader what the others can do.
#[test]
fn a_leader_that_is_faster_than_the_others_keeps_them_at_work() {
    let mut cluster = machines(seed::setup(), &[(LEADER, 200)]);
    cluster.run(2000 * MS, |it| load(it, 2 * IDEAL));
    assert!(carried(&mut cluster, 2 * IDEAL, 6) >= 75);
}

/// For how long no block is certified once a fast follower has been killed.
fn stall_after_a_failure(cluster: &mut Cluster) -> Duration {
    cluster.kill(2);
    let (mut stall, mut last) = (Duration::ZERO, (cluster.now, cluster.status(LEADER).certified));
    cluster.run(2000 * MS, |it| {
        load(it, IDEAL);
        stall = stall.max(it.now - last.0);
        if it.status(LEADER).certified > last.1 {
            last = (it.now, it.status(LEADER).certified);
        }
    });
    stall
}

#[test]
fn the_fifth_replica_is_kept_near_enough_to_take_the_place_of_one_that_fails() {
    let mut cluster = overloaded(seed::setup(), &[(0, 85), (5, 60), (6, 60)]);
    assert!(carried(&mut cluster, IDEAL, 10) >= 60);
    let stall = stall_after_a_failure(&mut cluster);
    // Nobody is to wait over 600 ms for one failure, of which a transfer usually takes 122.
    assert_within(stall, 0..=600 - 122);
}

/// An open bug: the load that was being carried is never held back, so no replica stays near enough to step in.
#[test]
#[should_panic(expected = "is outside 0..=478 ms")]
fn a_failure_costs_little_after_a_load_that_only_four_replicas_can_carry() {
    let mut cluster = machines(seed::setup(), &[]);
    carried(&mut cluster, 90_000, 3);
    [0, 5, 6].into_iter().for_each(|site| cluster.sites[site].request_time = 3 * TRANSFER);
    carried(&mut cluster, 90_000, 4);
    assert_within(stall_after_a_failure(&mut cluster), 0..=600 - 122);
}

/// The members' sizes follow Zipf's law, so the fair queue puts any backlog at the leader on the first few.
#[test]
fn a_load_near_the_capacity_of_noisy_executors_leaves_no_site_far_behind() {
    let mut cluster = machines(Setup { members: 400, ..seed::setup() }, &[]);
    let offer = |cluster: &mut Cluster, rate| {
        cluster.offer(rate);
        steal(cluster);
    };
    cluster.run(1500 * MS, |it| offer(it, 30_000));
    let start = cluster.now;
    cluster.run(10_000 * MS, |it| offer(it, 110_000));
    // The p99 of the whole run shows only how much time was stolen in its worst second.
    let p99_of = |nth: u32| {
        let second = start + nth * 1000 * MS..start + (nth + 1) * 1000 * MS;
        cluster.worst_p99(|it| second.contains(&it.due_at))
    };
    let mut seconds = Vec::from_iter((0..9).map(p99_of));
    seconds.sort_unstable();
    assert_within(seconds[4], 0..=230);
}

/// With these references the log grows by 30 MB a second.
#[test]
fn a_replica_that_is_left_behind_holds_little_is_sent_few_blocks_twice_and_catches_up() {
    let mut cluster = overloaded(Setup { reference_bytes: 220, ..seed::setup() }, &[(6, 60)]);
    cluster.sites[6].downlink = Some(1_000_000_000);
    let mut held = 0;
    cluster.run(12_000 * MS, |it| {
        load(it, IDEAL);
        held = held.max(it.status(6).window_bytes);
    });
    let (own, usual) = (cluster.sites[6].received_bytes, cluster.sites[0].received_bytes);
    println!("it held {held} bytes, and got {own} against {usual}");
    // Until it begins to pull, Raft sends again what it has let go by.
    assert!(held <= 48 << 20 && own <= usual * 3 / 2);
    cluster.run(20_000 * MS, |it| load(it, 10_000));
    assert!(cluster.status(6).serving);
    let lapses = cluster.notices.iter().filter(|it| matches!(it, (6, Notice::CatchingUp { .. })));
    assert_eq!(lapses.count(), 1);
}

/// A snapshot does this to the syncs of all replicas at once.
#[test]
fn late_syncs_everywhere_do_not_cut_the_load_that_was_being_carried() {
    let mut cluster = Cluster::with(Setup { costs: Costs::RELEASE, ..seed::setup() });
    let peak = |it: &mut Cluster| (0..7).for_each(|site| _ = it.submit(site, site as u64, 36));
    cluster.run(1500 * MS, peak);
    cluster.sites.iter_mut().for_each(|site| site.sync_time = 150 * MS);
    cluster.run(5000 * MS, peak);
    assert_within(worst_latency(&mut cluster, |_| true), 0..=122 + 150 + 30);
}

/// A transfer takes 8 bytes here, so the disks fall to 150,000 a second, of the 250,000 that are offered.
#[test]
fn disks_that_cannot_carry_the_load_any_longer_do_not_keep_the_pipeline_full() {
    const LIGHT: u64 = 99;
    let mut cluster = Cluster::with(Setup { costs: Costs::RELEASE, ..seed::setup() });
    let peak = |it: &mut Cluster| {
        it.submit(6, LIGHT, 1);
        if it.now.as_millis().is_multiple_of(4) {
            it.submit(2, 1, 1000);
        }
    };
    cluster.run(1500 * MS, peak);
    cluster.sites.iter_mut().for_each(|site| site.disk = Some(1_200_000));
    let settled = cluster.now + 4000 * MS;
    cluster.run(7000 * MS, peak);
    let light = worst_latency(&mut cluster, |it| it.member == LIGHT && it.made_at >= settled);
    assert_within(light, 0..=250);
}
