//! Whole replicas pass the elapsed time and the date on to those that start later.

use std::time::Duration;

use kestrel_types::{DiskState::Current, *};

use super::replicas::{Machine, SECOND, STEP, disk};
use crate::*;

const HOUR: Duration = Duration::from_hours(1);

pub(super) fn start(id: u8) -> Machine {
    Machine::one_of(3, id, Incarnation(u64::from(id) + 1), disk(Current))
}

/// Runs three replicas on a network with no delay, which may change each message.
fn run(machines: &mut [Machine], now: &mut Duration, seconds: u32, network: fn(&mut Message)) {
    run_on(|_, now| Clock::at(now), machines, now, seconds, network);
}

/// The same, with the `clock` of each machine at each true time.
fn run_on(
    clock: impl Fn(usize, Duration) -> Clock,
    machines: &mut [Machine],
    now: &mut Duration,
    seconds: u32,
    network: fn(&mut Message),
) {
    let until = *now + seconds * SECOND;
    while *now < until {
        *now += STEP;
        let sent = machines.iter_mut().enumerate().flat_map(|(id, it)| it.step(clock(id, *now)));
        for mut envelope in Vec::from_iter(sent) {
            network(&mut envelope.message);
            let to = envelope.route.to.replica.index();
            machines[to].replica.handle(clock(to, *now), Event::Message(envelope));
        }
    }
}

pub(super) fn empty_batch() -> Event {
    let client = ClientId { member: MemberId(1), number: 1 };
    let batch = Batch {
        client,
        key: KeyId(1),
        timeline: TimelineId::FIRST,
        requests: Vec::new(),
        annex: Annex::default(),
    };
    Event::Submit(Submission::new(CallId(1), &batch))
}

pub(super) fn leader_of(machines: &[Machine], now: Duration) -> usize {
    machines[0].replica.status(Clock::at(now)).leader.unwrap().index()
}

fn last_times(machine: &Machine) -> BlockTime {
    machine.history.last().and_then(|block| block.executed.block.times()).unwrap()
}

#[test]
fn an_idle_cluster_orders_one_block_a_minute_and_loses_only_the_drift() {
    let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
    run(&mut machines, &mut now, 10, |_| ());
    let blocks = machines[0].history.len();
    run(&mut machines, &mut now, 120, |_| ());
    assert_eq!(machines[0].history.len(), blocks + 2);
    assert!((59_988_000..60_100_000).contains(&last_times(&machines[0]).elapsed_us));
}

/// The followers say that the last block is an hour old, as they would to a leader that has restarted. The wall
/// clocks do not contradict that.
#[test]
fn a_leader_counts_the_time_for_which_a_peer_has_held_the_last_block() {
    let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
    let clock = |_, now| Clock { wall: Clock::at(now + HOUR).wall, ..Clock::at(now) };
    run_on(clock, &mut machines, &mut now, 5, |message| {
        if let Message::Heartbeat(heartbeat) = message {
            heartbeat.time.stamp_age_us = HOUR.as_micros() as u64;
        }
    });
    let first = machines[0].history.iter().find_map(|block| block.executed.block.times());
    assert!(first.unwrap().elapsed_us >= HOUR.as_micros() as u64);
}

/// The gateway says that an hour has passed, as it would to a leader that has just woken from a pause. No two
/// clocks agree, so nothing contradicts it.
#[test]
fn a_batch_is_dated_no_earlier_than_its_gateway_took_it() {
    let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
    run(&mut machines, &mut now, 10, |_| ());
    let gateway = (leader_of(&machines, now) + 1) % 3;
    let clock =
        |id, now| Clock { wall: Clock::at(now + id as u32 * HOUR / 6).wall, ..Clock::at(now) };
    run_on(clock, &mut machines, &mut now, 2, |_| ());
    machines[gateway].replica.handle(clock(gateway, now), empty_batch());
    run_on(clock, &mut machines, &mut now, 1, |message| {
        if let Message::Forward(forward) = message {
            assert!(forward.date_min >= Clock::at(11 * SECOND).wall);
            forward.date_min = Clock::at(HOUR).wall;
        }
    });
    assert_eq!(last_times(&machines[0]).time, Clock::at(HOUR).wall);
}

/// The leader restarts half a minute after the last block, alone or together with either follower.
#[test]
fn a_change_of_leader_loses_none_of_the_time_before_it() {
    for offsets in [&[0][..], &[0, 1], &[0, 2]] {
        let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
        run(&mut machines, &mut now, 90, |_| ());
        let leader = machines[0].replica.status(Clock::at(now)).leader.unwrap().index();
        offsets.iter().for_each(|offset| machines[(leader + offset) % 3].restart(Clock::at(now)));
        run(&mut machines, &mut now, 70, |_| ());
        let times = machines[0].history.iter().filter_map(|block| block.executed.block.times());
        let counted = Duration::from_micros(times.map(|it| it.elapsed_us).sum());
        let passed = Duration::from_micros(last_times(&machines[0]).time.0);
        assert!(passed > 90 * SECOND);
        let least = passed - passed / 5000 - 10 * STEP;
        assert!((least..=passed).contains(&counted), "{counted:?} of {passed:?}, {offsets:?}");
    }
}

/// The leader and one follower lose 0.35 s in turn, each this many times, and restart 50 s after the last block.
/// Returns the time that the ledger has not counted.
fn uncounted_after_short_pauses(pauses: u32) -> Duration {
    let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
    run(&mut machines, &mut now, 10, |_| ());
    let leader = leader_of(&machines, now);
    let (paused, sound) = ([leader, (leader + 1) % 3], (leader + 2) % 3);
    let clock = |id, now: Duration| {
        let own = (0..2 * pauses).filter(|nth| paused[*nth as usize % 2] == id);
        let lost =
            own.map(|nth| now.saturating_sub((10 + 2 * nth) * SECOND).min(SECOND * 35 / 100));
        Clock { wall: Clock::at(now).wall, ..Clock::at(now - lost.sum::<Duration>()) }
    };
    run_on(clock, &mut machines, &mut now, 40, |_| ());
    paused.into_iter().for_each(|id| machines[id].restart(clock(id, now)));
    run_on(clock, &mut machines, &mut now, 5, |_| ());
    let sent_at = now;
    machines[sound].replica.handle(clock(sound, now), empty_batch());
    run_on(clock, &mut machines, &mut now, 1, |_| ());
    assert!(last_times(&machines[sound]).time >= Clock::at(sent_at - SECOND).wall);
    let times = machines[sound].history.iter().filter_map(|it| it.executed.block.times());
    sent_at.saturating_sub(Duration::from_micros(times.map(|it| it.elapsed_us).sum()))
}

#[test]
#[should_panic(expected = "holds end late")]
fn repeated_short_pauses_of_most_machines_lose_no_elapsed_time() {
    assert!(uncounted_after_short_pauses(2) < 5 * SECOND);
    assert!(uncounted_after_short_pauses(4) < 5 * SECOND, "holds end late");
}

/// Only the clock that the hypervisor gives one follower is wrong. Every wall clock is right.
#[test]
fn a_followers_monotonic_clock_that_jumps_ahead_moves_neither_holds_nor_the_date() {
    let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
    run(&mut machines, &mut now, 70, |_| ());
    let follower = (machines[0].replica.status(Clock::at(now)).leader.unwrap().index() + 1) % 3;
    let clock =
        |id, now| Clock { raw: now + u32::from(id == follower) * 48 * HOUR, ..Clock::at(now) };
    run_on(clock, &mut machines, &mut now, 2, |_| ());
    let mut times = machines[0].history.iter().filter_map(|block| block.executed.block.times());
    let true_us = now.as_micros() as u64;
    let is_right = times.all(|it| it.time.0.max(it.elapsed_us) <= true_us);
    assert!(is_right, "the ledger has followed one clock");
}

/// All three of a machine's clocks count one oscillator, so they usually jump together.
#[test]
fn any_one_machine_whose_clocks_jump_ahead_takes_a_batch_and_moves_neither_time() {
    for (faulty, jump) in
        (0..3).flat_map(|id| [SECOND * 11 / 10, HOUR, 48 * HOUR].map(|jump| (id, jump)))
    {
        let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
        run(&mut machines, &mut now, 70, |_| ());
        let clock = |id, now| Clock::at(now + u32::from(id == faulty) * jump);
        machines[faulty].replica.handle(clock(faulty, now), empty_batch());
        run_on(clock, &mut machines, &mut now, 70, |_| ());
        let times = || machines[0].history.iter().filter_map(|block| block.executed.block.times());
        let counted = Duration::from_micros(times().map(|it| it.elapsed_us).sum());
        let date = Duration::from_micros(last_times(&machines[0]).time.0);
        // The batch is ordered at about 70 s, and the next idle block a minute later.
        let truth = 129 * SECOND..131 * SECOND;
        assert!(
            truth.contains(&counted) && truth.contains(&date),
            "{faulty}, {jump:?}: {counted:?}, {date:?}"
        );
    }
}

/// Runs for a minute, with a batch each second, while one raw clock gains `step_ms` after each `interval_ms`.
/// Returns the most by which the elapsed time was ahead of the true time, and how far it is behind in the end.
fn under_a_gaining_clock(leads: bool, step_ms: u32, interval_ms: u128) -> (Duration, Duration) {
    let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
    run(&mut machines, &mut now, 10, |_| ());
    let (faulty, since) = ((leader_of(&machines, now) + usize::from(!leads)) % 3, now);
    let clock = |id, now: Duration| {
        let steps = ((now - since).as_millis() / interval_ms) as u32 * u32::from(id == faulty);
        Clock { raw: now + steps * step_ms * SECOND / 1000, ..Clock::at(now) }
    };
    let (sound, mut ahead, mut counted) = ((faulty + 1) % 3, Duration::ZERO, Duration::ZERO);
    for _ in 0..60 {
        machines[sound].replica.handle(clock(sound, now), empty_batch());
        let cut_by = now + 4 * STEP;
        run_on(clock, &mut machines, &mut now, 1, |_| ());
        let times = machines[sound].history.iter().filter_map(|it| it.executed.block.times());
        counted = Duration::from_micros(times.map(|it| it.elapsed_us).sum());
        ahead = ahead.max(counted.saturating_sub(cut_by));
    }
    let leader = machines[sound].replica.status(clock(sound, now)).leader;
    assert_ne!(leader.map(ReplicaId::index), Some(faulty));
    (ahead, (now - SECOND).saturating_sub(counted))
}

#[test]
fn one_monotonic_clock_that_gains_is_outvoted() {
    for (step_ms, interval_ms) in [(1, 20), (5, 5), (45, 5), (300, 1000), (900, 3000)] {
        let (ahead, behind) = under_a_gaining_clock(false, step_ms, interval_ms);
        assert!(ahead.is_zero() && behind < SECOND / 10, "{step_ms}: {ahead:?}, {behind:?}");
        let (ahead, behind) = under_a_gaining_clock(true, step_ms, interval_ms);
        assert!(
            ahead <= SECOND * (550 + step_ms) / 1000 && behind < 3 * SECOND,
            "{step_ms}: {ahead:?}, {behind:?}"
        );
    }
}

/// Runs the leader and one follower for a minute, with a batch each second. The leader's clocks are made `faulty`, given the
/// time since that minute began. Returns the most by which the elapsed time was ahead, and how far it is behind in the end.
fn with_one_peer(faulty: impl Fn(Clock, Duration) -> Clock) -> (Duration, Duration) {
    let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
    run(&mut machines, &mut now, 100, |_| ());
    let (leader, since) = (leader_of(&machines, now), now);
    let clock = |id, now: Duration| match id == leader {
        true => faulty(Clock::at(now), now - since),
        false => Clock::at(now),
    };
    let (up, mut ahead, mut counted) = ([leader, (leader + 1) % 3], Duration::ZERO, Duration::ZERO);
    for _ in 0..60 {
        machines[up[1]].replica.handle(clock(up[1], now), empty_batch());
        let (cut_by, until) = (now + 4 * STEP, now + SECOND);
        while now < until {
            now += STEP;
            for envelope in up.map(|id| machines[id].step(clock(id, now))).into_iter().flatten() {
                let to = envelope.route.to.replica.index();
                if up.contains(&to) {
                    machines[to].replica.handle(clock(to, now), Event::Message(envelope));
                }
            }
        }
        let times = machines[leader].history.iter().filter_map(|it| it.executed.block.times());
        counted = Duration::from_micros(times.map(|it| it.elapsed_us).sum());
        ahead = ahead.max(counted.saturating_sub(cut_by));
    }
    (ahead, (now - SECOND).saturating_sub(counted))
}

#[test]
fn with_too_few_peers_the_wall_clock_finds_out_a_monotonic_clock_that_gains() {
    for (step_ms, interval_ms) in [(1, 20), (5, 5), (300, 1000), (400, 3000)] {
        let (ahead, behind) = with_one_peer(|clock, time| {
            let steps = (time.as_millis() / interval_ms) as u32;
            Clock { raw: clock.raw + steps * step_ms * SECOND / 1000, ..clock }
        });
        let is_right = ahead <= SECOND * 55 / 100 && behind < SECOND;
        assert!(is_right, "{step_ms}: {ahead:?}, {behind:?}");
    }
}

#[test]
fn with_too_few_peers_a_wall_clock_that_is_set_back_makes_holds_late_by_a_few_seconds_at_most() {
    for (step_ms, late_ms) in [(400, 0), (2000, 2000), (60_000, 5500)] {
        let (ahead, behind) = with_one_peer(|clock, time| {
            let step_us = if time > SECOND * 21 / 2 { step_ms * 1000 } else { 0 };
            Clock { wall: Timestamp(clock.wall.0 - step_us), ..clock }
        });
        let is_right = behind.abs_diff(Duration::from_millis(late_ms)) < SECOND / 10;
        assert!(ahead.is_zero() && is_right, "{step_ms}: {ahead:?}, {behind:?}");
    }
}

/// The leader's peers have new raw clocks when it reads its own again, which is then 30 s further on.
#[test]
fn wall_clocks_confirm_a_pause_that_rebooted_peers_cannot_and_add_nothing_to_it() {
    for (passed_s, wall_error_ms) in [(30, 0), (30, 400), (0, 0), (30, 3_600_000)] {
        let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
        run(&mut machines, &mut now, 10, |_| ());
        let leader = leader_of(&machines, now);
        now += passed_s * SECOND;
        let booted_at = now;
        let clock = |id, now| Clock {
            raw: if id == leader { now + (30 - passed_s) * SECOND } else { now - booted_at },
            wall: Clock::at(now + Duration::from_millis(wall_error_ms)).wall,
            monotonic: now,
        };
        (0..3).filter(|id| *id != leader).for_each(|id| machines[id].restart(clock(id, now)));
        run_on(clock, &mut machines, &mut now, 5, |_| ());
        machines[leader].replica.handle(clock(leader, now), empty_batch());
        run_on(clock, &mut machines, &mut now, 1, |_| ());
        let times = machines[leader].history.iter().filter_map(|it| it.executed.block.times());
        let counted = Duration::from_micros(times.map(|it| it.elapsed_us).sum());
        if passed_s == 30 && wall_error_ms < 500 {
            assert!(counted.abs_diff(45 * SECOND) < SECOND / 10, "{counted:?}");
        } else {
            // Nothing bears out its clock, so it cannot rule out a restore.
            assert!(matches!(machines[leader].halt, Some(Halt::Restored(Restored::NoWitness))));
            assert!(counted <= 10 * SECOND, "{counted:?}");
        }
    }
}

#[test]
fn time_in_which_every_process_was_stopped_is_counted() {
    let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
    run(&mut machines, &mut now, 10, |_| ());
    now += HOUR;
    run(&mut machines, &mut now, 5, |_| ());
    assert!(last_times(&machines[0]).elapsed_us >= HOUR.as_micros() as u64);
}

/// To a leader that has just woken from a pause, its old readings of the clocks still agree.
#[test]
fn a_leader_whose_readings_contradict_a_gateway_dates_nothing_until_they_have_expired() {
    let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
    run(&mut machines, &mut now, 10, |_| ());
    let (gateway, before) = ((leader_of(&machines, now) + 1) % 3, machines[0].history.len());
    machines[gateway].replica.handle(Clock::at(now), empty_batch());
    run(&mut machines, &mut now, 1, |message| {
        if let Message::Forward(forward) = message {
            forward.date_min = Clock::at(HOUR).wall;
        }
    });
    assert_eq!(machines[0].history.len(), before);
    run(&mut machines, &mut now, 1, |_| ());
    assert!(machines[0].history.len() > before);
}
