mod cluster;

use self::cluster::{Cluster, GENESIS, ROUND_TRIP};
use super::*;

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_hours(24);
const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;
/// The test's own step of 10 ms, and the drift over a hold of up to 100 s.
const LATE_MAX: Duration = Duration::from_millis(31);

/// Whether a date that is this far ahead of the true one is as good as right clocks make it.
fn is_right(ahead_ms: i64) -> bool {
    (-299..=250).contains(&ahead_ms)
}

#[test]
fn a_leader_with_a_right_clock_stamps_what_it_says() {
    let mut cluster = Cluster::with_errors(&[0, 0, 0, 0, HOUR_MS, -HOUR_MS, -50]);
    assert_eq!(cluster.cut(6), -50);
}

#[test]
fn the_date_is_learnt_from_a_majority_or_from_one_peer_that_knows_it() {
    let mut cluster = Cluster::new();
    cluster.blackout(SECOND, 0..3);
    assert!(!cluster.status(0).is_known);
    cluster.start(3..4);
    cluster.run(1);
    assert!(cluster.status(0).is_known);
    cluster.stop(1..4);
    cluster.start(6..7);
    cluster.run(1);
    assert!(cluster.status(6).is_known && cluster.status(6).clocks.is_none());
}

/// Three replicas go down, and the others restart one by one. Then one leader takes a hold, the
/// wrong clocks change sides, a fifth replica may return, and another leader sees the hold out.
#[test]
fn with_three_down_and_up_to_three_wrong_a_hold_is_never_early_and_hardly_late() {
    let errors = [-HOUR_MS, -900, -150, 150, 900, HOUR_MS];
    let choices = [1, 3].into_iter().flat_map(|wrong| errors.map(|error| (wrong, error)));
    for ((wrong, error_ms), case) in choices.flat_map(|it| (0..32).map(move |case| (it, case))) {
        let (first, second, fifth_returns) = (case % 4, case / 4 % 4, case >= 16);
        let mut cluster = Cluster::with_errors(&[100, -100, 100, -100, 100, -100, 0]);
        cluster.stop(4..7);
        cluster.errors_ms[..wrong].fill(error_ms);
        for id in 0..4 {
            cluster.start(id..id + 1);
            cluster.run(15);
        }
        let hold = cluster.hold(first, 30);
        cluster.errors_ms[..wrong].fill(-error_ms);
        cluster.start(4..4 + usize::from(fifth_returns));
        cluster.run(2);
        let late = cluster.lateness(second, &hold);
        assert!(late <= LATE_MAX, "{late:?} with {wrong} clocks off by {error_ms} ms, case {case}");
        assert!(cluster.status(second).is_known && (-650..=250).contains(&cluster.cut(second)));
    }
}

#[test]
fn without_agreement_the_date_lags_by_the_drift_and_a_hold_is_no_later() {
    let mut cluster = Cluster::new();
    cluster.stop(4..7);
    cluster.errors_ms[0] = -24 * HOUR_MS;
    cluster.run(3600);
    let hold = cluster.hold(0, 30);
    assert!(cluster.lateness(0, &hold) <= LATE_MAX);
    assert!(cluster.status(0).is_known && (-1500..=0).contains(&cluster.cut(0)));
}

#[test]
fn after_a_blackout_payments_wait_until_a_majority_of_the_clocks_agree() {
    for (replicas, error_ms) in [(7, -HOUR_MS), (7, HOUR_MS), (3, -HOUR_MS), (3, 6000)] {
        let (mut cluster, majority) = (Cluster::with_errors(&vec![0; replicas]), replicas / 2 + 1);
        cluster.errors_ms[0] = error_ms;
        cluster.blackout(600 * SECOND, 0..majority);
        assert!((0..majority).all(|id| !cluster.status(id).is_known));
        let doubtful = cluster.hold(0, 30);
        cluster.start(majority..majority + 1);
        cluster.run(1);
        assert!(cluster.status(0).is_known && is_right(cluster.cut(0)));
        assert!(cluster.lateness(0, &doubtful) <= LATE_MAX);
    }
}

#[test]
fn the_date_follows_a_step_of_up_to_a_day_only_if_a_majority_agrees_on_it() {
    for step_ms in [10_000, HOUR_MS, 23 * HOUR_MS] {
        let mut cluster = Cluster::new();
        let hold = cluster.hold(6, 30);
        cluster.errors_ms[..4].copy_from_slice(&[step_ms, step_ms, step_ms, step_ms + 10_000]);
        cluster.run(2);
        assert!(is_right(cluster.cut(6)), "{step_ms} ms");
        cluster.errors_ms[3] = step_ms;
        cluster.run(1);
        assert!(is_right(cluster.cut(6) - step_ms), "{step_ms} ms");
        assert!(cluster.lateness(6, &hold) <= LATE_MAX);
    }
}

#[test]
fn steps_that_add_up_to_over_a_day_wait_for_a_correction_or_a_confirmation() {
    for is_confirmed in [false, true] {
        let mut cluster = Cluster::new();
        for step in 1..=8 {
            cluster.errors_ms.fill(step * 5 * HOUR_MS);
            cluster.run(2);
            assert_eq!(cluster.status(0).is_known, step <= 4);
            assert!(cluster.cut(step as usize % 7) <= 20 * HOUR_MS + 250);
        }
        let error_ms = if is_confirmed { 60 * HOUR_MS } else { 20 * HOUR_MS };
        if is_confirmed {
            cluster.confirm(since_epoch(cluster.clock(0).wall) - DAY / 2);
        }
        cluster.errors_ms.fill(error_ms);
        cluster.run(2);
        assert!(cluster.status(0).is_known && is_right(cluster.cut(0) - error_ms));
    }
}

#[test]
fn steps_add_up_across_restarts_absences_and_lost_disks() {
    type Fault = fn(&mut Cluster);
    let faults: [(&str, Fault, Fault); 4] = [
        ("all restart together", |_| {}, |it| it.blackout(SECOND, 0..7)),
        ("three miss the step", |it| it.stop(0..3), |it| it.start(0..3)),
        (
            "one loses its disk, and misses the second step",
            |_| {},
            |it| {
                it.saved[0] = DateGain::default();
                it.stop(0..1);
            },
        ),
        (
            "each in turn loses its disk",
            |_| {},
            |it| {
                for id in 0..7 {
                    it.saved[id] = DateGain::default();
                    it.start(id..id + 1);
                    it.run(2);
                }
            },
        ),
    ];
    for ((what, before, between), hours) in faults.iter().flat_map(|it| [(it, 23), (it, 40)]) {
        let mut cluster = Cluster::new();
        before(&mut cluster);
        cluster.errors_ms.fill(20 * HOUR_MS);
        cluster.run(2);
        cluster.cut(6);
        between(&mut cluster);
        cluster.run(2);
        cluster.errors_ms.fill(hours * HOUR_MS);
        cluster.run(2);
        if cluster.clocks[0].is_none() {
            cluster.start(0..1);
        }
        cluster.run(3);
        assert!((0..7).all(|id| cluster.status(id).is_known == (hours < 24)), "{what}, {hours}");
        cluster.confirm(since_epoch(cluster.clock(0).wall));
        assert!(cluster.status(0).is_known && is_right(cluster.cut(0) - hours * HOUR_MS));
        cluster.run(2);
        assert!(
            cluster
                .clocks
                .iter()
                .flatten()
                .all(|it| it.steps.report(cluster.now, cluster.now).is_none())
        );
    }
}

/// Only one of those that saw the first step is left, and it has restarted since the second.
#[test]
fn a_majority_follows_no_step_that_one_of_it_knows_to_be_too_many() {
    for (voters, hours) in [(3, 23), (3, 40), (7, 23), (7, 40)] {
        let (mut cluster, absent) = (Cluster::with_errors(&vec![0; voters]), voters / 2);
        cluster.confirm(cluster.now - 3 * DAY);
        cluster.stop(0..absent);
        cluster.errors_ms.fill(20 * HOUR_MS);
        cluster.run(2);
        cluster.cut(absent);
        cluster.errors_ms.fill(hours * HOUR_MS);
        cluster.run(2);
        cluster.cut(absent);
        cluster.stop(absent..voters);
        cluster.start(0..absent + 1);
        cluster.run(3);
        assert!(
            (0..=absent).all(|id| cluster.status(id).is_known == (hours < 24)),
            "{voters}, {hours}"
        );
    }
}

#[test]
fn replicas_that_return_with_old_logs_add_nothing_to_the_sum_of_the_steps() {
    let mut cluster = Cluster::new();
    cluster.errors_ms.fill(HOUR_MS);
    cluster.run(2);
    cluster.cut(6);
    cluster.stop(0..3);
    cluster.run(7200);
    cluster.start(0..3);
    cluster.run(3);
    cluster.errors_ms.fill(23 * HOUR_MS);
    cluster.run(2);
    assert!((0..7).all(|id| cluster.status(id).is_known));
}

#[test]
fn one_machines_pause_does_not_shorten_the_blackout_that_needs_no_operator() {
    let mut cluster = Cluster::with_errors(&[0; 3]);
    cluster.pause(0..1, 7200);
    cluster.errors_ms.fill(0);
    cluster.run(5);
    cluster.cut(1);
    cluster.blackout(DAY - 3600 * SECOND, 0..3);
    cluster.run(2);
    assert!((0..3).all(|id| cluster.status(id).is_known));
}

/// The clocks are far behind the ledger, and a peer has followed them minutes ahead before they went back.
#[test]
fn a_leader_takes_no_date_from_a_peer_for_which_it_would_withhold_its_vote() {
    for (ahead, is_taken) in [(60 * SECOND, true), (405 * SECOND, false)] {
        let mut cluster = Cluster::with_errors(&[0; 3]);
        let header = Header { time: cluster.stamp.date, ..Header::default() };
        let clock = cluster.clock(0);
        let leader = cluster.clocks[0].as_mut().unwrap();
        leader.follow_blocks((&header, header.id()), [].into_iter(), clock);
        cluster.errors_ms.fill(-YEAR_MS);
        cluster.run(2);
        let (clock, date) = (cluster.clock(0), timestamp(cluster.now + ahead));
        let report = cluster.clocks[1].as_mut().unwrap().report(clock);
        let leader = cluster.clocks[0].as_mut().unwrap();
        let report = TimeReport { date_min: Some(date), ..report };
        leader.hear((ReplicaId(1), report), Some(ROUND_TRIP), None, clock);
        // The first comes with a heartbeat, and the second with a batch.
        let dates = [leader.block_time(clock).time, leader.hear_date(ReplicaId(1), date, clock)];
        assert_eq!(dates.map(|it| it >= date), [is_taken; 2]);
        let bytes = Block::pack(dates[0].max(dates[1]), &[0; 32], &[]);
        let block = Block { id: cluster.stamp.block, bytes };
        assert!(leader.bounds.admits(header.id(), std::slice::from_ref(&block), leader.now(clock)));
        leader.follow_blocks((&header, block.id), [&block].into_iter(), clock);
        assert!(leader.may_vote(clock));
    }
}

#[test]
fn blackouts_of_under_a_day_do_not_add_up() {
    let mut cluster = Cluster::new();
    for _ in 0..3 {
        cluster.blackout(DAY * 2 / 3, 0..7);
        assert!(cluster.status(0).is_known && is_right(cluster.cut(0)));
    }
}

#[test]
fn a_first_date_over_a_day_after_the_creation_needs_a_confirmation() {
    for (age_hours, is_known) in [(-9000, true), (23, true), (25, false)] {
        let mut cluster = Cluster::with_errors(&[YEAR_MS, 0, -YEAR_MS]);
        let created = micros(cluster.now).strict_add_signed(-age_hours * HOUR_MS * 1000);
        cluster.clocks.iter_mut().flatten().for_each(|it| it.created_at = Some(Timestamp(created)));
        cluster.errors_ms.fill(0);
        cluster.run(2);
        assert_eq!((cluster.status(0).is_known, is_right(cluster.cut(0))), (is_known, is_known));
        cluster.confirm(cluster.now);
        assert!(cluster.status(0).is_known && is_right(cluster.cut(0)));
    }
}

/// Each replica also restarts while its clock is wrong, until too few are left to overrule the clocks.
#[test]
fn clocks_that_are_far_wrong_for_a_while_leave_no_trace_in_the_date_or_a_hold() {
    for (wrong, error_ms) in [(7, YEAR_MS), (7, -YEAR_MS), (6, YEAR_MS), (6, -YEAR_MS)] {
        let mut cluster = Cluster::new();
        let before = cluster.hold(0, 100);
        cluster.errors_ms[..wrong].fill(error_ms);
        for id in 0..7 {
            cluster.start(id..id + 1);
            cluster.run(10);
            let ahead_ms = cluster.cut(id);
            let are_overruled = wrong < 7 && id < 3;
            assert!(ahead_ms <= 250 && (!are_overruled || ahead_ms >= -650), "{ahead_ms} ms");
            assert_eq!(cluster.status(id).is_known, are_overruled || error_ms < 0);
        }
        let during = cluster.hold(0, 60);
        cluster.errors_ms.fill(0);
        for hold in [before, during] {
            assert!(cluster.lateness(0, &hold) <= LATE_MAX);
        }
        assert!(cluster.status(0).is_known && is_right(cluster.cut(0)));
    }
}

#[test]
fn a_machine_that_was_paused_takes_both_times_from_the_others_at_once() {
    for seconds in [40, 3600, 3 * 86_400] {
        let mut cluster = Cluster::new();
        cluster.stop(4..7);
        let before = cluster.hold(0, seconds + 10);
        cluster.pause(0..1, seconds);
        cluster.run(1);
        let drift = seconds * SECOND / DRIFT_DIVISOR;
        assert!(is_right(cluster.cut(0) + (drift + ROUND_TRIP).as_millis() as i64));
        let after = cluster.hold(0, 100);
        cluster.errors_ms[0] = 0;
        cluster.run(1);
        assert!(is_right(cluster.cut(0)));
        cluster.start(4..7);
        assert!(cluster.lateness(0, &before) <= LATE_MAX + ROUND_TRIP + drift);
        assert!(cluster.lateness(0, &after) <= LATE_MAX);
    }
}

#[test]
fn after_a_weekend_of_blackout_or_pause_payments_wait_for_the_operator() {
    for (replicas, is_paused) in [1, 3, 7].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut cluster = Cluster::with_errors(&vec![0; replicas]);
        let hold = cluster.hold(0, 30);
        if is_paused {
            cluster.pause(0..replicas, 3 * 86_400);
            cluster.errors_ms.fill(0);
            cluster.run(1);
        } else {
            cluster.blackout(3 * DAY, 0..replicas);
        }
        for mistaken in [Duration::ZERO, cluster.now - 2 * DAY, cluster.now + 365 * DAY] {
            cluster.confirm(mistaken);
            assert!(!cluster.status(0).is_known && cluster.cut(0) < -71 * HOUR_MS);
        }
        cluster.confirm(cluster.now - DAY / 2);
        assert!(cluster.status(0).is_known && is_right(cluster.cut(0)));
        assert!((3 * DAY..=3 * DAY + LATE_MAX).contains(&cluster.lateness(0, &hold)));
        cluster.blackout(3 * DAY, 0..replicas);
        assert!(!cluster.status(0).is_known, "a confirmation serves for its own date alone");
    }
}

#[test]
fn machines_that_were_paused_through_a_blackout_do_not_overrule_the_others_clocks() {
    let mut cluster = Cluster::new();
    cluster.stop(3..7);
    cluster.pause(0..3, 3 * 86_400);
    cluster.start(3..7);
    cluster.run(3);
    assert!((0..7).all(|id| !cluster.status(id).is_known));
}

#[test]
fn a_blackout_of_under_a_day_needs_no_operator() {
    let mut cluster = Cluster::new();
    cluster.blackout(DAY - 60 * SECOND, 0..4);
    assert!(cluster.status(0).is_known && is_right(cluster.cut(0)));
}

#[test]
fn one_replica_that_runs_through_an_outage_counts_it_for_all() {
    let mut cluster = Cluster::new();
    let hold = cluster.hold(0, 2 * 86_400);
    cluster.stop(0..6);
    cluster.run(2 * 86_400);
    cluster.start(0..3);
    cluster.run(1);
    assert!(cluster.status(0).is_known && is_right(cluster.cut(0)));
    assert!(cluster.lateness(0, &hold) <= LATE_MAX + ROUND_TRIP + 2 * DAY / DRIFT_DIVISOR);
}

#[test]
fn a_start_of_all_with_clocks_that_are_far_wrong_moves_neither_the_date_nor_a_hold() {
    for error_ms in [YEAR_MS, -50 * YEAR_MS] {
        let mut cluster = Cluster::new();
        let hold = cluster.hold(0, 30);
        cluster.errors_ms.fill(error_ms);
        cluster.blackout(Duration::ZERO, 0..7);
        cluster.run(5);
        assert!(cluster.cut(0) <= 250);
        cluster.errors_ms.fill(0);
        cluster.run(1);
        assert!(cluster.status(0).is_known && is_right(cluster.cut(0)));
        assert!(cluster.lateness(0, &hold) <= LATE_MAX);
    }
}

/// An empty disk has no date, as a new ledger has none, and would accept any.
#[test]
fn a_replica_with_an_empty_disk_does_not_confirm_the_clocks_for_the_others() {
    let mut cluster = Cluster::new();
    cluster.errors_ms.fill(YEAR_MS);
    cluster.blackout(SECOND, 0..6);
    cluster.clocks[6] =
        Some(LedgerClock::new(ReplicaId(6), ReplicaSet::first(7), GENESIS, cluster.clock(6)));
    cluster.run(3);
    assert!(!cluster.status(0).is_known && cluster.cut(0) <= 250);
}

#[test]
fn a_new_ledger_has_no_date_until_a_majority_of_the_clocks_agree() {
    let mut cluster = Cluster::with_errors(&[YEAR_MS, 0, -YEAR_MS]);
    assert!(!cluster.status(0).is_known && cluster.stamp.date == Timestamp(0));
    cluster.errors_ms[2] = 0;
    cluster.run(1);
    assert!(cluster.status(0).is_known && is_right(cluster.cut(0)));
    assert!((0..3).all(|id| cluster.status(id).is_known), "its first date leaves no doubt");
}

#[test]
fn the_date_by_which_a_new_ledger_took_a_payment_outlasts_the_clocks_agreement() {
    let mut cluster = Cluster::with_errors(&[YEAR_MS, 0, -YEAR_MS]);
    cluster.errors_ms[2] = 0;
    cluster.run(1);
    let clock = cluster.clock(1);
    assert!(cluster.clocks[1].as_mut().unwrap().on_batch(clock).is_some());
    cluster.stop(2..3);
    cluster.run(10);
    assert!(cluster.status(0).is_known && (-650..=250).contains(&cluster.cut(0)));
}

#[test]
fn the_bounds_hold_on_a_monotonic_clock_that_drifts() {
    for rate in [0.999_8, 1.000_2] {
        let start = LowerBound { value: Duration::ZERO, as_of: Duration::ZERO };
        let counted = start.at(DAY.mul_f64(rate));
        assert!((DAY - DAY / 2500..DAY).contains(&counted), "{rate}");
    }
}

/// The hold is made before or after the correction, by a leader that may have just restarted.
#[test]
fn a_hold_lasts_its_lifetime_whenever_clocks_that_were_behind_are_set_right() {
    let cases = [(20_000, None), (20_000, Some(15)), (48 * HOUR_MS, None)];
    let after_long = [60, 86_340, 86_395].map(|set_for_s| (48 * HOUR_MS, Some(set_for_s)));
    for (behind_ms, set_for_s) in cases.into_iter().chain(after_long) {
        let mut cluster = Cluster::with_errors(&[-behind_ms; 7]);
        if let Some(seconds) = set_for_s {
            cluster.errors_ms.fill(0);
            cluster.run(seconds);
        }
        let first = cluster.hold(0, 25);
        cluster.start(0..1);
        cluster.run(2);
        let second = cluster.hold(0, 100);
        cluster.errors_ms.fill(0);
        cluster.confirm(cluster.now);
        assert!(is_right(cluster.cut(0)));
        for hold in [first, second] {
            assert!(cluster.lateness(0, &hold) <= LATE_MAX, "{behind_ms} ms, {set_for_s:?} s");
        }
    }
}

#[test]
fn holds_last_their_lifetimes_while_the_date_is_ahead_of_the_clocks() {
    for restarts in [true, false] {
        let mut cluster = Cluster::with_errors(&[YEAR_MS; 7]);
        cluster.errors_ms.fill(0);
        if restarts {
            cluster.start(0..7);
        }
        cluster.run(1000);
        let hold = cluster.hold(1, 90);
        assert!(cluster.status(0).is_known && cluster.lateness(0, &hold) <= LATE_MAX);
    }
}

#[test]
fn a_date_that_is_ahead_runs_at_half_speed_until_it_is_right() {
    let mut cluster = Cluster::with_errors(&[100_000; 3]);
    cluster.cut(0);
    cluster.errors_ms.fill(0);
    for ahead_ms in [50_000, 0, 0] {
        cluster.run(100);
        assert!(is_right(cluster.cut(0) - ahead_ms));
    }
}

#[test]
fn the_age_of_an_earlier_block_at_a_peer_that_lags_is_not_counted() {
    let mut cluster = Cluster::new();
    cluster.run(1000);
    let unaware = cluster.clocks[0].take();
    let hold = cluster.hold(1, 90);
    cluster.clocks[0] = unaware;
    cluster.run(1);
    assert!(cluster.lateness(1, &hold) <= LATE_MAX);
}

#[test]
fn an_idle_leader_cuts_a_block_when_a_hold_is_due_and_once_a_minute() {
    let cases = [(Some(1), 100), (Some(5_000_000), 5000), (Some(u64::MAX), 60_000), (None, 60_000)];
    for (next_expiry_us, due_ms) in cases {
        let mut clock =
            LedgerClock::new(ReplicaId(0), ReplicaSet::first(1), GENESIS, Clock::default());
        clock.on_executed(TimeState { next_expiry_us, ..TimeState::default() });
        let is_due = |ms| clock.is_tick_due(Clock::at(Duration::from_millis(ms)));
        assert!(!is_due(due_ms - 1) && is_due(due_ms + 15), "{next_expiry_us:?}");
    }
}

#[test]
fn an_idle_leader_cuts_a_block_at_once_while_expiries_are_overdue() {
    let mut clock = LedgerClock::new(ReplicaId(0), ReplicaSet::first(1), GENESIS, Clock::default());
    clock.on_executed(TimeState { next_expiry_us: Some(0), ..TimeState::default() });
    assert!(clock.is_tick_due(Clock::default()));
}

/// H18: a new ledger's first blocks reach the log by a recovery round, while the clocks are an hour behind.
#[test]
fn votes_that_wrong_clocks_have_withheld_are_given_once_the_clocks_are_right() {
    for (ahead, gets_votes) in [(Duration::ZERO, true), (600 * SECOND, false)] {
        let mut cluster = Cluster::with_errors(&[-HOUR_MS; 3]);
        let bytes = Block::pack(timestamp(cluster.now + ahead), &[0; 32], &[]);
        let block = Block { id: cluster.stamp.block, bytes };
        let may_vote = |cluster: &mut Cluster| {
            let (clock, voter) = (cluster.clock(0), cluster.clocks[0].as_mut().unwrap());
            voter.follow_blocks((&Header::default(), block.id), [&block].into_iter(), clock);
            voter.may_vote(clock)
        };
        assert!(!may_vote(&mut cluster));
        cluster.run(5);
        assert!(!may_vote(&mut cluster));
        cluster.errors_ms.fill(0);
        cluster.run(1);
        assert_eq!(may_vote(&mut cluster), gets_votes, "{ahead:?}");
    }
}

/// The clocks were set back before the first block arrived. Only those that say less than the creation are overruled.
#[test]
fn clocks_that_are_set_back_before_the_creation_refuse_no_plausible_first_date() {
    for (error_hours, ahead_hours, gets_votes) in
        [(-2, 0, true), (-9000, 22, true), (-2, 24, false), (0, 1, false)]
    {
        let mut cluster = Cluster::with_errors(&[error_hours * HOUR_MS; 3]);
        let date = timestamp(cluster.now + Duration::from_hours(ahead_hours));
        let block = Block { id: cluster.stamp.block, bytes: Block::pack(date, &[0; 32], &[]) };
        let created_at = timestamp(cluster.now - Duration::from_hours(1));
        let (clock, voter) = (cluster.clock(0), cluster.clocks[0].as_mut().unwrap());
        voter.created_at = Some(created_at);
        voter.follow_blocks((&Header::default(), block.id), [&block].into_iter(), clock);
        assert_eq!(voter.may_vote(clock), gets_votes, "{error_hours}, {ahead_hours}");
    }
}

#[test]
fn a_leader_that_caught_up_while_the_date_was_ahead_counts_all_its_time() {
    let mut cluster = Cluster::with_errors(&[0; 3]);
    let header = Header { time: cluster.stamp.date, ..Header::default() };
    cluster.errors_ms.fill(-HOUR_MS);
    cluster.run(2);
    let times = BlockTime { time: header.time, elapsed_us: micros(60 * SECOND) };
    let pulled = Block { id: cluster.stamp.block, bytes: Block::pack(times, &[0; 32], &[]) };
    let (clock, leader) = (cluster.clock(0), cluster.clocks[0].as_mut().unwrap());
    let counted = leader.block_time(clock).elapsed_us;
    leader.follow_blocks((&header, pulled.id), [&pulled].into_iter(), clock);
    assert_eq!(leader.block_time(clock).elapsed_us, counted, "H20: holds end late");
}

#[test]
fn while_the_date_is_ahead_a_leader_leaves_out_only_the_time_in_which_it_was_out_of_touch() {
    for (in_touch, apart, counted) in [(40, 3, 43..=48), (40, 30, 50..=55), (200, 3, 70..=75)] {
        let mut cluster = Cluster::with_errors(&[0; 3]);
        cluster.errors_ms.fill(-HOUR_MS);
        cluster.run(2);
        cluster.cut(0);
        let header = Header { time: cluster.stamp.date, ..Header::default() };
        let (clock, leader) = (cluster.clock(0), cluster.clocks[0].as_mut().unwrap());
        leader.follow_blocks((&header, header.id()), [].into_iter(), clock);
        cluster.run(in_touch);
        cluster.stop(1..3);
        cluster.run(apart);
        cluster.start(1..3);
        cluster.run(2);
        let times = cluster.clocks[0].as_ref().unwrap().block_time(cluster.clock(0));
        let seconds = times.elapsed_us / 1_000_000;
        assert!(counted.contains(&seconds), "{seconds} s of {in_touch} and {apart}");
    }
}

/// A stolen replica supplies ten blocks that claim a minute each. They are judged again every second.
#[test]
fn judging_blocks_again_never_excuses_time_that_has_not_passed() {
    let cases = [0, 60].into_iter().flat_map(|step| [0, HOUR_MS, -HOUR_MS].map(|it| (step, it)));
    for (date_step_s, error_ms) in cases {
        let mut cluster = Cluster::with_errors(&[error_ms, 0, 0]);
        let header = Header { time: timestamp(cluster.now), ..Header::default() };
        let blocks = Vec::from_iter((1..=10).map(|nth| {
            let time = timestamp(cluster.now + Duration::from_secs(nth * date_step_s));
            let times = BlockTime { time, elapsed_us: micros(60 * SECOND) };
            let id = BlockId { term: Term(1), height: kestrel_types::Height(nth) };
            Block { id, bytes: Block::pack(times, &[0; 32], &[]) }
        }));
        let waited_s = (0..600).find(|_| {
            let (clock, voter) = (cluster.clock(0), cluster.clocks[0].as_mut().unwrap());
            voter.follow_blocks((&header, blocks[9].id), blocks.iter(), clock);
            let may_vote = voter.may_vote(clock);
            cluster.run(1);
            may_vote
        });
        // The tolerance and its margin excuse 100 s, and the leak one part in a hundred.
        assert!(matches!(waited_s, Some(494..=501)), "{waited_s:?}: {date_step_s}, {error_ms}");
    }
}

/// After an outage of ten minutes, a deposed leader's last block and its successor's second both count that time.
#[test]
fn a_block_is_not_judged_by_one_that_its_parent_replaces() {
    for (elapsed_s, expected) in [(600, Hearing::Heard), (700, Hearing::Refused)] {
        let mut cluster = Cluster::with_errors(&[0; 3]);
        let header = Header { time: timestamp(cluster.now - 600 * SECOND), ..Header::default() };
        let id = |term, height| BlockId { term: Term(term), height: kestrel_types::Height(height) };
        let time = timestamp(cluster.now);
        let block = |id, seconds: u32| {
            let times = BlockTime { time, elapsed_us: micros(seconds * SECOND) };
            Block { id, bytes: Block::pack(times, &[0; 32], &[]) }
        };
        let (replaced, new) = (block(id(1, 1), 600), block(id(2, 2), elapsed_s));
        let (clock, voter) = (cluster.clock(0), cluster.clocks[0].as_mut().unwrap());
        voter.follow_blocks((&header, replaced.id), [&replaced].into_iter(), clock);
        assert_eq!(voter.hear_leader(Term(2), (id(2, 1), &[new]), clock), expected);
    }
}

/// Two leaders wake from one pause, and each counts it. The later one's first appends to the other are lost.
#[test]
fn a_block_beyond_a_gap_is_not_judged_by_those_of_an_earlier_term() {
    for (term, elapsed_s, expected) in
        [(2, 600, Hearing::Heard), (2, 700, Hearing::Refused), (1, 600, Hearing::Refused)]
    {
        let mut cluster = Cluster::with_errors(&[0; 3]);
        let header = Header { time: timestamp(cluster.now - 600 * SECOND), ..Header::default() };
        let id = |term, height| BlockId { term: Term(term), height: kestrel_types::Height(height) };
        let time = timestamp(cluster.now);
        let block = |id, seconds: u32| {
            let times = BlockTime { time, elapsed_us: micros(seconds * SECOND) };
            Block { id, bytes: Block::pack(times, &[0; 32], &[]) }
        };
        let (own, new) = (block(id(1, 1), 600), block(id(term, 9), elapsed_s));
        let (clock, voter) = (cluster.clock(0), cluster.clocks[0].as_mut().unwrap());
        voter.follow_blocks((&header, own.id), [&own].into_iter(), clock);
        assert_eq!(voter.hear_leader(Term(term), (id(term, 8), &[new]), clock), expected);
    }
}
