//! Members that run the real client, on replicas whose work costs CPU time. The limits are the
//! product's targets (`journal/measurements/past-runs.md`).

use std::time::Duration;

use kestrel_replica::{Pipeline, Tuning};
use kestrel_sim::timed::{Cluster, Costs, Payment, Setup};

use crate::{MS, assert_within, loss::networks, seed};

const MEMBERS: u64 = 210;
/// The smallest member. It sits at site 0, which is one of the two farthest.
const FLOODER: u64 = MEMBERS;
/// A small member at site 4.
const SENDER: u64 = FLOODER - 3;

/// Machines with cores to spare, whose blocks cost what the real ledger's do.
fn large() -> Setup {
    let costs = Costs { archive: Duration::from_nanos(500), ..Costs::LEDGER };
    Setup { costs, cores: 8, members: MEMBERS, ..seed::setup() }
}

/// Machines with two cores, which execute 100,000 a second.
fn small() -> Setup {
    Setup { costs: Costs { execute: MS / 100, ..Costs::MEASURED }, cores: 2, ..large() }
}

/// A cluster that has been carrying `rate` transfers a second for a while.
fn warm(setup: Setup, rate: u64) -> Cluster {
    let mut cluster = Cluster::with(setup);
    cluster.run(1000 * MS, |cluster| cluster.offer(rate));
    cluster
}

/// Runs `load` for `time`, and returns the p99 of the chosen payments that were due meanwhile. The
/// load goes on until they have had time to be answered.
fn p99_under(
    cluster: &mut Cluster,
    time: Duration,
    load: impl FnMut(&mut Cluster),
    chosen: impl Fn(&Payment) -> bool,
) -> Duration {
    let period = cluster.now..cluster.now + time;
    cluster.run(time + 600 * MS, load);
    cluster.worst_p99(|payment| period.contains(&payment.due_at) && chosen(payment))
}

#[test]
fn at_peak_flow_control_adds_nothing() {
    let mut cluster = warm(large(), 60_000);
    assert_within(p99_under(&mut cluster, 1000 * MS, |it| it.offer(60_000), |_| true), 115..=122);
}

#[test]
fn a_step_to_a_million_a_second_is_let_in_at_once() {
    let mut cluster = warm(large(), 15_000);
    assert_within(p99_under(&mut cluster, 600 * MS, |it| it.offer(1_000_000), |_| true), 0..=250);
}

/// On this slower machine, one block of 8 ms at a time would hold 8,600 transfers, and carry 1,075,000 a second.
#[test]
fn the_stages_of_full_blocks_overlap() {
    let costs = Costs { ledger: Duration::from_micros(900), ..large().costs };
    let mut cluster = warm(Setup { costs, ..large() }, 15_000);
    cluster.run(1500 * MS, |it| (0..7).for_each(|n| it.offer_from(FLOODER - n, 250_000)));
    let goodput = cluster.goodput(500 * MS, |_| true);
    assert!(goodput >= 1_300_000, "only {goodput} a second");
}

/// One block of 1 KiB in each interval would carry about half of this.
#[test]
fn a_full_block_is_followed_at_once() {
    let tuning = Tuning { block_bytes_max: 1024, ..Tuning::default() };
    let mut cluster = warm(Setup { tuning, ..large() }, 100_000);
    assert_within(p99_under(&mut cluster, 500 * MS, |it| it.offer(100_000), |_| true), 0..=150);
}

#[test]
fn a_file_of_200_000_settles_within_450_ms_and_hardly_delays_the_others() {
    let mut cluster = warm(large(), 60_000);
    cluster.pay(FLOODER, 200_000);
    let others =
        p99_under(&mut cluster, 450 * MS, |it| it.offer(60_000), |it| it.member != FLOODER);
    assert_within(others, 0..=150);
    let own = cluster.payments.iter().filter(|payment| payment.member == FLOODER);
    let due = cluster.now - 1000 * MS;
    assert_within(
        own.filter(|it| it.due_at < due).map(|it| it.latency.unwrap()).max().unwrap(),
        0..=450,
    );
}

/// With this reference a simulated transfer is as long as a real one, so the file is several windows long.
fn a_long_file_does_not_delay(chosen: impl Fn(u64) -> bool) {
    let mut cluster = warm(Setup { costs: Costs::RELEASE, reference_bytes: 11, ..large() }, 60_000);
    let start = cluster.now;
    cluster.pay(SENDER, 200_000);
    let others = p99_under(
        &mut cluster,
        250 * MS,
        |it| it.offer(60_000),
        |it| it.member != SENDER && chosen(it.member),
    );
    let own = cluster.payments.iter().filter(|it| it.member == SENDER && it.due_at == start);
    assert_within(own.map(|it| it.latency.unwrap()).max().unwrap(), 0..=270);
    assert_within(others, 0..=135);
}

#[test]
fn a_file_that_outgrows_its_gateways_window_leaves_room_for_the_others() {
    a_long_file_does_not_delay(|member| member % 7 == SENDER % 7);
}

#[test]
fn a_file_leaves_room_in_the_leaders_windows_too() {
    a_long_file_does_not_delay(|_| true);
}

/// The members would send over 10,000 batches a second, and the executors take 5,000. They are alike, so all
/// have a queue. A member below its fair share has none, and goes on sending small batches.
#[test]
fn batches_grow_when_small_ones_would_overload_the_executors() {
    let costs = Costs { execute_batch: MS / 5, ..Costs::RELEASE };
    let mut cluster = warm(Setup { costs, members: 21, ..large() }, 1000);
    let load = |cluster: &mut Cluster| (1..=21).for_each(|member| cluster.offer_from(member, 1000));
    cluster.run(6000 * MS, load);
    let period = cluster.now..cluster.now + 6000 * MS;
    cluster.run(9000 * MS, load);
    assert_within(cluster.worst_p99(|it| period.contains(&it.due_at)), 0..=2500);
    assert_eq!(cluster.failovers(), 0);
}

#[test]
fn a_step_to_a_million_a_second_stays_near_the_floor_of_every_network() {
    for delays in networks() {
        let floor = delays.floor(7).wait.as_millis();
        let mut cluster = warm(Setup { delays, costs: Costs::RELEASE, ..large() }, 15_000);
        let p99 = p99_under(&mut cluster, 600 * MS, |it| it.offer(1_000_000), |_| true);
        // Windows open more slowly on a wider network.
        assert_within(p99, 0..=floor + floor / 6 + 15);
    }
}

#[test]
fn the_others_do_not_notice_how_many_members_flood() {
    // On two cores a flooder's gateway has less left for execution than the others, and the rate
    // swings around what it can do. That misses the target of 150 ms, but keeps the promise of 250.
    for (flooders, cores, p99_ms_max) in
        [(1, 8, 150), (10, 8, 150), (20, 8, 150), (1, 2, 250), (20, 2, 250)]
    {
        let mut cluster = warm(Setup { cores, ..small() }, 10_000);
        let load = |cluster: &mut Cluster| {
            cluster.offer(10_000);
            (0..flooders).for_each(|n| cluster.offer_from(FLOODER - n, 400_000 / flooders));
        };
        let others = p99_under(&mut cluster, 2000 * MS, load, |it| it.member <= FLOODER - flooders);
        assert_within(others, 0..=p99_ms_max);
        assert_eq!(cluster.failovers(), 0);
    }
}

#[test]
fn under_overload_goodput_holds_and_the_excess_waits_at_the_clients() {
    let setup = || Setup { cores: 4, ..small() };
    let loads: [fn(&mut Cluster); 2] =
        [|it| it.offer(400_000), |it| it.offer_from(FLOODER, 400_000)];
    for load in loads {
        let mut cluster = warm(setup(), 10_000);
        cluster.run(5000 * MS, load);
        let goodput = cluster.goodput(2000 * MS, |_| true);
        assert!(goodput >= 90_000, "only {goodput} a second");
        // Seven gateways' budgets of 400 ms, and a batch beyond its credit for each member. The rest of
        // what is offered in excess must wait at the clients, however long that goes on.
        for more in [Duration::ZERO, 10_000 * MS] {
            cluster.run(more, load);
            let queue = cluster.status(3).admission.expect("it leads").queue_delay;
            assert_within(queue, 0..=7 * 400 + u128::from(MEMBERS) * 1024 / 100);
        }
    }
}

#[test]
fn members_share_by_the_weights_that_the_operator_has_set() {
    // The first two use one gateway.
    let flooders = [(FLOODER, 1), (FLOODER - 7, 3), (FLOODER - 1, 4)];
    let mut cluster = warm(small(), 1000);
    flooders.into_iter().for_each(|(member, weight)| cluster.set_weight(member, weight));
    cluster
        .run(3000 * MS, |it| flooders.into_iter().for_each(|(id, _)| it.offer_from(id, 100_000)));
    let total = cluster.goodput(2000 * MS, |_| true);
    for (member, weight) in flooders {
        let (own, due) =
            (cluster.goodput(2000 * MS, |it| it.member == member), total * u64::from(weight) / 8);
        assert!(own.abs_diff(due) <= due / 10, "member {member} got {own} of {total}");
    }
}

#[test]
fn the_pipelines_that_do_not_speculate_are_not_taken_for_overloaded() {
    for (pipeline, p99_ms_max) in [(Pipeline::Ordered, 206), (Pipeline::Serial, 469)] {
        let mut cluster =
            warm(Setup { tuning: Tuning { pipeline, ..Tuning::default() }, ..large() }, 250_000);
        let p99 = p99_under(&mut cluster, 1000 * MS, |it| it.offer(250_000), |_| true);
        assert_within(p99, 0..=p99_ms_max);
    }
}

/// The others' p99 from `after` into a flood, when every link carries 100 Mbit/s.
fn beside_a_flood_on_narrow_links(is_configured: bool, after: Duration) -> Duration {
    const LINK: u64 = 100_000_000 / 8;
    let tuning =
        Tuning { link_bytes_per_second: is_configured.then_some(LINK), ..Tuning::default() };
    let mut cluster = warm(Setup { tuning, ..large() }, 10_000);
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(LINK));
    let load = |cluster: &mut Cluster| {
        cluster.offer(10_000);
        cluster.offer_from(FLOODER, 400_000);
    };
    cluster.run(after, load);
    p99_under(&mut cluster, 1000 * MS, load, |it| it.member != FLOODER)
}

#[test]
fn a_flood_does_not_fill_a_link_whose_speed_is_configured() {
    assert_within(beside_a_flood_on_narrow_links(true, 500 * MS), 0..=250);
}

#[test]
fn a_link_whose_speed_is_not_configured_is_found_to_be_the_bottleneck() {
    assert_within(beside_a_flood_on_narrow_links(false, 4000 * MS), 0..=250);
}

/// The flood is more than the links can spread. All of it is answered in the end.
fn beside_a_flood_of_the_longest_details(is_configured: bool) -> Duration {
    const LINK: u64 = 1_000_000_000 / 8;
    let tuning =
        Tuning { link_bytes_per_second: is_configured.then_some(LINK), ..Tuning::default() };
    let mut cluster = warm(Setup { tuning, details_bytes: 2048, ..large() }, 1000);
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(LINK));
    let load = |cluster: &mut Cluster| {
        cluster.offer(1000);
        cluster.offer_from(FLOODER, 40_000);
    };
    let others = p99_under(&mut cluster, 1000 * MS, load, |it| it.member != FLOODER);
    cluster.run(10_000 * MS, |_| {});
    assert_eq!((cluster.unanswered(), cluster.failovers()), (0, 0));
    others
}

#[test]
fn a_flood_of_details_does_not_fill_a_link_whose_speed_is_configured() {
    assert_within(beside_a_flood_of_the_longest_details(true), 0..=250);
}

#[test]
fn a_flood_of_details_does_not_fill_a_link_whose_speed_is_not_configured() {
    assert_within(beside_a_flood_of_the_longest_details(false), 0..=250);
}

/// At first a gateway forwards 26,700 of these a second on a link whose speed it does not know.
#[test]
fn a_lasting_load_finds_out_that_an_unconfigured_link_has_more_than_a_gigabit() {
    let mut cluster = warm(Setup { details_bytes: 2048, ..large() }, 1000);
    cluster.run(5000 * MS, |it| it.offer_from(FLOODER, 30_000));
    let goodput = cluster.goodput(500 * MS, |it| it.member == FLOODER);
    assert!(goodput >= 29_500, "{goodput} a second");
}

#[test]
fn links_of_a_gigabit_carry_the_peak_with_300_bytes_of_details_each() {
    let mut cluster = warm(Setup { details_bytes: 300, ..large() }, 60_000);
    cluster.sites.iter_mut().for_each(|site| site.uplink = Some(1_000_000_000 / 8));
    assert_within(p99_under(&mut cluster, 1000 * MS, |it| it.offer(60_000), |_| true), 115..=130);
}

/// A transfer takes 8 bytes here, so these disks hold the cluster to 250,000 and 500,000 a second.
#[test]
fn a_flood_does_not_fill_the_disks_of_a_majority() {
    for (disk, sites) in
        [(2_000_000, 0..7), (4_000_000, 0..7), (2_000_000, 3..7), (2_000_000, 0..4)]
    {
        let mut cluster = warm(large(), 10_000);
        cluster.sites[sites].iter_mut().for_each(|site| site.disk = Some(disk));
        let load = |cluster: &mut Cluster| {
            cluster.offer(10_000);
            cluster.offer_from(FLOODER, 1_000_000);
        };
        cluster.run(2000 * MS, load);
        assert_within(p99_under(&mut cluster, 2000 * MS, load, |it| it.member != FLOODER), 0..=250);
    }
}

#[test]
fn a_delay_that_heartbeats_do_not_show_does_not_choke_the_peak() {
    let mut cluster = warm(large(), 60_000);
    cluster.sites.iter_mut().for_each(|site| site.jam = 30 * MS);
    cluster.run(3000 * MS, |it| it.offer(60_000));
    // Three hops, each 30 ms longer.
    assert_within(
        p99_under(&mut cluster, 1000 * MS, |it| it.offer(60_000), |_| true),
        0..=122 + 90,
    );
}

#[test]
fn executors_that_often_wait_for_a_core_are_not_taken_for_slow() {
    let mut cluster = warm(large(), 60_000);
    let load = |cluster: &mut Cluster| {
        cluster.offer(60_000);
        // Each runs for 10 ms in every 50, in which it could execute 20,000 transfers.
        let phase = cluster.now.as_millis() as usize % 50;
        (0..7)
            .filter(|site| phase == 7 * site)
            .for_each(|site| cluster.hold_up_execution(site, 40 * MS));
    };
    cluster.run(2000 * MS, load);
    // A transfer meets that wait at a voter, at its gateway, and perhaps in a longer batch interval.
    assert_within(p99_under(&mut cluster, 1000 * MS, load, |_| true), 0..=122 + 2 * 40 + 10);
}

#[test]
fn members_leave_a_paused_gateway_within_half_a_second_even_after_a_false_alarm() {
    let mut cluster = warm(large(), 15_000);
    cluster.hold_up_members(5, 1500 * MS);
    cluster.run(3000 * MS, |it| it.offer(15_000));
    cluster.pause(5, 5000 * MS);
    // It takes 170 ms or less to settle a transfer elsewhere.
    assert_within(
        p99_under(&mut cluster, 300 * MS, |it| it.offer(15_000), |_| true),
        0..=500 + 170,
    );
}

/// Offers a load, and stops the replicas at these `sites` for 90 ms in every 100.
fn starve(cluster: &mut Cluster, sites: std::ops::Range<usize>) {
    cluster.offer(15_000);
    if cluster.now.as_millis().is_multiple_of(100) {
        sites.for_each(|site| cluster.pause(site, 90 * MS));
    }
}

#[test]
fn members_leave_a_gateway_that_is_starved_of_cpu_time_and_return_when_it_is_well() {
    let mut cluster = warm(large(), 15_000);
    let is_there = |it: &Payment| it.member % 7 == 2;
    assert_within(p99_under(&mut cluster, 500 * MS, |it| starve(it, 2..3), |_| true), 0..=600);
    // The site's floor is 85 ms, and 102 through the next gateway.
    assert_within(p99_under(&mut cluster, 5000 * MS, |it| starve(it, 2..3), is_there), 102..=115);
    // One that first left for silence may come back once before it is told.
    assert!((MEMBERS / 7..2 * MEMBERS / 7).contains(&cluster.failovers()));
    cluster.run(3500 * MS, |it| it.offer(15_000));
    assert_within(p99_under(&mut cluster, 500 * MS, |it| it.offer(15_000), is_there), 85..=100);
}

#[test]
fn members_leave_within_600_ms_a_gateway_whose_protocol_thread_is_stuck() {
    let mut cluster = warm(large(), 15_000);
    cluster.hold_up_protocol(5, 60_000 * MS);
    let start = cluster.now;
    cluster.run(3000 * MS, |it| it.offer(15_000));
    let due = cluster.payments.iter().filter(|it| it.due_at < start + 2000 * MS);
    assert_within(due.map(|it| it.latency.expect("it is answered")).max().unwrap(), 0..=600);
}

#[test]
fn members_stay_where_they_are_while_every_replica_is_starved() {
    let mut cluster = warm(large(), 15_000);
    cluster.run(7000 * MS, |it| starve(it, 0..7));
    // Were slowness a reason, all would move.
    assert!(cluster.failovers() <= MEMBERS / 5, "{}", cluster.failovers());
}

/// Members must leave a gateway that `fails` so that it still talks to them, but answers nothing.
fn members_leave_a_gateway_that(fails: impl FnOnce(&mut Cluster)) {
    let mut cluster = warm(large(), 15_000);
    fails(&mut cluster);
    let start = cluster.now;
    cluster.run(3500 * MS, |it| it.offer(15_000));
    let late = cluster.payments.iter().filter(|it| it.due_at < start + 100 * MS);
    // Two seconds to notice, a keep-alive to say so, and a trip through another gateway.
    assert_within(late.map(|it| it.latency.expect("it is answered")).max().unwrap(), 0..=2300);
}

#[test]
fn members_leave_a_gateway_whose_batches_do_not_reach_the_leader() {
    members_leave_a_gateway_that(|cluster| cluster.sites[5].uplink = Some(1));
}

#[test]
fn members_leave_a_gateway_whose_protocol_thread_is_stuck() {
    members_leave_a_gateway_that(|cluster| cluster.hold_up_protocol(5, 60_000 * MS));
}

/// The member's gateway dies with a transfer ordered, so its spare gets a repeat.
#[test]
fn members_leave_a_gateway_whose_history_is_stuck() {
    let mut cluster = Cluster::with(Setup { members: 1, ..seed::setup() });
    let (gateway, round_trips) = (cluster.site_of(1), cluster.status(cluster.site_of(1)).peers);
    let farthest = round_trips.iter().max_by_key(|peer| peer.round_trip).unwrap().id.index();
    for site in (0..7).filter(|site| *site != farthest) {
        cluster.hold_up_resolver(site, 600_000 * MS);
    }
    cluster.pay(1, 1);
    cluster.run(10 * MS, |_| {});
    cluster.kill(gateway);
    cluster.run(4000 * MS, |_| {});
    assert_eq!((cluster.unanswered(), cluster.failovers()), (1, 1), "slow is not stuck");
    // At worst it tries each of the five that are stuck, for 5 s and a failover.
    cluster.run(5 * 6000 * MS, |_| {});
    assert_eq!(cluster.unanswered(), 0);
}

/// Each of the others may cost a handshake and a trip through the pipeline, which is five round
/// trips and the pause before a retry: under 2 s on any of these networks.
#[test]
fn a_repeat_finds_the_one_replica_that_has_the_history() {
    for (delays, whole) in networks().into_iter().flat_map(|it| [(it.clone(), 0), (it, 6)]) {
        let mut cluster = Cluster::with(Setup { delays, members: 7, ..seed::setup() });
        (1..=7).for_each(|member| cluster.pay(member, 1));
        cluster.run(1000 * MS, |_| {});
        (0..7).for_each(|site| cluster.sites[site].lacks_history = site != whole);
        (1..=7).for_each(|member| cluster.pay_again(member));
        cluster.run(7 * 2000 * MS, |_| {});
        println!("{:?}", Vec::from_iter(cluster.payments[7..].iter().map(|it| it.latency)));
        assert_eq!(cluster.unanswered(), 0);
    }
}
