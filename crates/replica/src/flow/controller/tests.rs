//! Each rule of the controller by itself. How they work together is tested in the timed simulation.

use super::{super::window::WINDOW_MIN, *};

const MS: Duration = Duration::from_millis(1);
const LIMITS: Limits = Limits {
    interval: Duration::from_millis(2),
    quantum: Duration::from_millis(10),
    link_rate: None,
};
/// What every executor can do, unless a test says otherwise.
const RATE: u64 = 1_000_000;

fn steady(rate: u64) -> Capacity {
    Capacity { rate, mean_rate: rate, queue_delay: Duration::ZERO }
}

/// Seven replicas, of which replica `n` is `20 * n` ms away and back.
fn reports() -> Vec<Report> {
    let report = |id: u8| Report {
        replica: ReplicaId(id),
        capacity: steady(RATE),
        vote_time: Some(20 * MS * id.into()),
        is_serving: true,
        is_flooded: false,
        is_source: false,
    };
    (0..7).map(report).collect()
}

fn controller(limits: Limits, change: impl FnOnce(&mut [Report])) -> FlowController {
    let (mut controller, mut reports) = (FlowController::new(limits), reports());
    change(&mut reports);
    controller.update(&reports, 4);
    controller
}

/// An executor that has been given the blocks in `holds`.
fn executor(holds: RangeInclusive<u64>) -> Executor {
    Executor { rate: RATE, holds: Height(*holds.start())..=Height(*holds.end()) }
}

fn idle() -> Executor {
    executor(u64::MAX..=u64::MAX)
}

fn cut(controller: &mut FlowController, now: Duration, height: u64, transfers: u64) {
    controller.on_cut(
        now,
        Height(height),
        Contents { transfers, bytes: transfers as usize * 20, ..Contents::default() },
        RATE,
    );
}

fn transfers(budget: Option<Budget>) -> u64 {
    budget.map_or(0, |budget| budget.transfers)
}

#[test]
fn the_leaders_executor_holds_three_full_blocks_or_one_that_is_too_large() {
    let mut controller = controller(LIMITS, |_| {});
    for (height, size) in [(1, 10_000), (2, 10_000), (3, 10_000), (4, 20_001)] {
        cut(&mut controller, Duration::ZERO, height, size);
    }
    assert_eq!(transfers(controller.budget(&executor(1..=2))), 10_000);
    assert_eq!(controller.budget(&executor(1..=3)), None);
    assert_eq!(controller.budget(&executor(4..=4)), None);
}

#[test]
fn after_a_step_followers_are_expected_to_save_as_much_as_the_leader_until_they_have_reported() {
    for (reported, expected) in [(250_000, RATE), (200_000, 500_000), (10_000, 10_309)] {
        let mut reports = reports();
        reports.iter_mut().for_each(|report| report.capacity = steady(reported));
        let mut controller = FlowController::new(LIMITS);
        let heartbeats = |controller: &mut FlowController| {
            (0..REPORT_AGE_HEARTBEATS).for_each(|_| controller.update(&reports, 4));
        };
        controller.set_own_rate(250_000);
        heartbeats(&mut controller);
        controller.set_own_rate(RATE);
        assert_eq!(controller.quorum_capacity(), expected);
        heartbeats(&mut controller);
        assert_eq!(controller.quorum_capacity(), reported);
    }
}

#[test]
fn a_block_is_never_so_small_that_it_is_all_overhead() {
    let controller =
        controller(LIMITS, |all| all.iter_mut().for_each(|it| it.capacity = steady(100)));
    assert_eq!(
        transfers(controller.budget(&Executor { rate: 100, ..idle() })),
        BLOCK_TRANSFERS_MIN
    );
}

#[test]
fn a_slow_minority_sets_nothing_and_a_slow_majority_sets_the_rate() {
    for (slow, rate, bottleneck) in
        [(3, RATE, Bottleneck::Leader), (4, 100_000, Bottleneck::Quorum)]
    {
        let slow_down = |all: &mut [Report]| {
            all[1..=slow].iter_mut().for_each(|it| it.capacity = steady(50_000))
        };
        let admission = controller(LIMITS, slow_down).admission(RATE, rate);
        assert_eq!(admission, Admission { rate, bottleneck, queue_delay: 1000 * MS });
    }
}

#[test]
fn a_trip_is_that_of_the_replicas_that_keep_up() {
    assert_eq!(controller(LIMITS, |_| {}).window.trip, 60 * MS + SLACK);
    assert_eq!(
        controller(LIMITS, |all| all[1].capacity.mean_rate /= 2).window.trip,
        80 * MS + SLACK
    );
    assert_eq!(controller(LIMITS, |all| all[1].vote_time = None).window.trip, 80 * MS + SLACK);
}

#[test]
fn no_more_than_a_window_is_ordered_while_nothing_becomes_final() {
    let mut controller = controller(LIMITS, |_| {});
    let mut height = 0;
    while let Some(budget) = controller.budget(&idle()) {
        height += 1;
        cut(&mut controller, Duration::ZERO, height, budget.transfers);
    }
    assert_eq!(controller.window.transfers(), 2 * RATE * 100 / 1000);
}

#[test]
fn late_blocks_lower_the_rate_to_a_floor_and_prompt_ones_raise_it_again() {
    let mut controller = controller(LIMITS, |_| {});
    let mut rate_after = |trips, latency| {
        for height in 0..trips {
            cut(&mut controller, Duration::ZERO, height, 1000);
            controller.on_final(latency, Height(height));
        }
        controller.admission(u64::MAX, 0).rate
    };
    assert_eq!(rate_after(1, 4 * 100 * MS), RATE);
    assert_eq!(rate_after(50, 4 * 100 * MS), WINDOW_MIN as u64 * 10);
    assert_eq!(rate_after(50, 60 * MS), 2 * RATE);
}

/// Capacity follows the size of blocks, which follows the rate. A window that followed it would swing.
#[test]
fn a_window_that_late_blocks_have_set_does_not_grow_with_the_reported_capacity() {
    let (mut controller, mut faster) = (controller(LIMITS, |_| {}), reports());
    cut(&mut controller, Duration::ZERO, 1, 1000);
    controller.on_final(4 * 100 * MS, Height(1));
    faster.iter_mut().for_each(|report| report.capacity = steady(3 * RATE));
    controller.update(&faster, 4);
    assert_eq!(controller.admission(u64::MAX, 0).rate, RATE);
}

/// The rate that is admitted while the last replicas have these mean rates, and blocks wait this long for them.
fn beside_stragglers(rates: &[u64], delay_ms: u32, change: impl FnOnce(&mut Report)) -> u64 {
    let fall_behind = |all: &mut [Report]| {
        for (report, mean_rate) in all.iter_mut().rev().zip(rates.iter().copied()) {
            report.capacity = Capacity { rate: RATE, mean_rate, queue_delay: delay_ms * MS };
        }
        change(&mut all[6]);
    };
    controller(LIMITS, fall_behind).admission(RATE, 0).rate
}

#[test]
fn a_straggler_is_waited_for_only_if_it_is_the_spare_or_as_fast_as_the_majority() {
    for (rates, delay_ms, admitted) in [
        (&[950_000][..], 199, RATE),
        (&[950_000], 220, 855_000),
        (&[950_000], 5000, 760_000),
        (&[850_000], 5000, RATE),
        (&[850_000, 850_000], 5000, RATE),
        (&[500_000, 850_000, 800_000], 199, RATE),
        (&[500_000, 850_000, 800_000], 5000, 680_000),
        (&[500_000, 750_000, 700_000], 5000, RATE),
    ] {
        assert_eq!(beside_stragglers(rates, delay_ms, |_| {}), admitted, "{rates:?}, {delay_ms}");
    }
}

#[test]
fn a_straggler_that_does_not_serve_is_waited_for_until_it_can() {
    assert_eq!(beside_stragglers(&[950_000], 150, |it| it.is_serving = false), 760_000);
}

#[test]
fn the_source_of_a_flood_is_waited_for_soon_however_slow_it_is() {
    assert_eq!(beside_stragglers(&[500_000], 36, |it| it.is_source = true), 450_000);
}

#[test]
fn one_of_a_floods_several_gateways_is_waited_for_before_its_members_are_late_unless_it_is_slow() {
    for (rate, delay_ms, admitted) in
        [(850_000, 49, RATE), (850_000, 70, 765_000), (500_000, 70, RATE)]
    {
        assert_eq!(beside_stragglers(&[rate], delay_ms, |it| it.is_flooded = true), admitted);
    }
}

/// The rate after one more trip, whose only block took `latency` to become final.
fn pass(controller: &mut FlowController, latency: Duration) -> u64 {
    cut(controller, Duration::ZERO, 1, 1000);
    controller.on_final(latency, Height(1));
    controller.admission(u64::MAX, 0).rate
}

#[test]
fn the_load_goes_on_through_delay_and_a_stall_but_not_through_a_lasting_queue() {
    let mut controller = controller(LIMITS, |_| {});
    controller.set_load(400_000, true);
    let mut rate_after = |trips, latency| (0..trips).map(|_| pass(&mut controller, latency)).last();
    assert_eq!(rate_after(50, 300 * MS), Some(500_000));
    assert_eq!(rate_after(1, 5000 * MS), Some(500_000));
    assert_eq!(rate_after(2, 400 * MS), Some(WINDOW_MIN as u64 * 10));
}

#[test]
fn the_interval_follows_the_last_blocks_arrivals_up_to_a_quantum() {
    let mut controller = controller(LIMITS, |_| {});
    for (transfers, interval_ms) in [(120, 2), (2000, 4), (9000, 10), (120, 2)] {
        cut(&mut controller, Duration::ZERO, 1, transfers);
        assert_eq!(controller.batch_due(), interval_ms * MS);
    }
}

#[test]
fn blocks_are_paced_to_a_link_whose_speed_is_known() {
    let mut controller = controller(Limits { link_rate: Some(2_000_000), ..LIMITS }, |_| {});
    assert_eq!(controller.budget(&idle()).unwrap().bytes, 60_000);
    cut(&mut controller, Duration::ZERO, 1, 2000);
    assert_eq!(controller.paced_until(), 20 * MS);
}

#[test]
fn a_block_that_was_paced_by_a_low_report_is_paced_anew_by_the_next() {
    let mut controller =
        controller(LIMITS, |all| all.iter_mut().for_each(|it| it.capacity = steady(10)));
    cut(&mut controller, MS, 1, 200);
    assert!(controller.paced_until() >= 10_000 * MS);
    controller.update(&reports(), 4);
    assert!(controller.paced_until() <= 2 * MS, "{:?}", controller.paced_until());
}

#[test]
fn the_admission_rate_is_no_more_than_the_link_carries() {
    let mut controller = controller(Limits { link_rate: Some(200_000), ..LIMITS }, |_| {});
    (1..=20).for_each(|height| cut(&mut controller, Duration::ZERO, height, 1000));
    let Admission { rate, bottleneck, .. } = controller.admission(RATE, 0);
    assert_eq!((rate / 1000, bottleneck), (10, Bottleneck::Quorum));
}

/// After twenty blocks of which this part was light members', while blocks wait this long for every executor.
fn loaded(light_part: f64, queue_delay: Duration) -> FlowController {
    let mut controller = controller(LIMITS, |all| {
        all.iter_mut().for_each(|it| it.capacity.queue_delay = queue_delay)
    });
    for height in 1..=20 {
        let light = (10_000.0 * light_part) as u64;
        let held = Contents { transfers: 10_000, light, ..Contents::default() };
        controller.on_cut(Duration::ZERO, Height(height), held, RATE);
    }
    controller.on_final(Duration::ZERO, Height(10));
    controller
}

#[test]
fn a_broad_load_gets_larger_blocks_and_a_deeper_pipeline_and_a_flood_does_not() {
    for (light_part, size, quanta) in [(0.6, 30_000, 7), (0.05, 10_000, 3)] {
        let controller = loaded(light_part, Duration::ZERO);
        let has_room = |held: &u64| controller.budget(&executor(21 - held..=20)).is_some();
        assert_eq!((0..=10).filter(has_room).count(), quanta, "{light_part}");
        assert_eq!(transfers(controller.budget(&idle())), size);
    }
}

#[test]
fn blocks_of_a_broad_load_grow_for_as_long_as_they_would_wait_for_the_executors() {
    for (light_part, delay_ms, due_ms) in
        [(0.6, 0, 10), (0.6, 20, 20), (0.6, 90, 30), (0.05, 90, 10)]
    {
        assert_eq!(loaded(light_part, delay_ms * MS).batch_due(), due_ms * MS);
    }
}

#[test]
fn only_a_brief_queue_of_a_broad_load_is_served_in_order() {
    assert!(loaded(0.6, Duration::ZERO).serves_in_order(30_000));
    assert!(!loaded(0.6, Duration::ZERO).serves_in_order(31_000));
    assert!(!loaded(0.05, Duration::ZERO).serves_in_order(1));
}
