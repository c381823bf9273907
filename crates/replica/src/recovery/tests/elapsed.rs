//! Whole replicas pass the elapsed time and the date on to those that start later.

use std::time::Duration;

use kestrel_types::{DiskState::Current, *};

use super::replicas::{Machine, SECOND, STEP, disk};
use crate::*;

const HOUR: Duration = Duration::from_hours(1);

fn start(id: u8) -> Machine {
    Machine::one_of(3, id, Incarnation(u64::from(id) + 1), disk(Current))
}

/// Runs three replicas on a network with no delay, which may change each message.
fn run(machines: &mut [Machine], now: &mut Duration, seconds: u32, network: fn(&mut Message)) {
    let until = *now + seconds * SECOND;
    while *now < until {
        *now += STEP;
        let clock = Clock::at(*now);
        for mut envelope in Vec::from_iter(machines.iter_mut().flat_map(|it| it.step(clock))) {
            network(&mut envelope.message);
            let to = envelope.route.to.replica.index();
            machines[to].replica.handle(clock, Event::Message(envelope));
        }
    }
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

/// The followers say that the last block is an hour old, as they would to a leader that has restarted.
#[test]
fn a_leader_counts_the_time_for_which_a_peer_has_held_the_last_block() {
    let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
    run(&mut machines, &mut now, 5, |message| {
        if let Message::Heartbeat(heartbeat) = message {
            heartbeat.time.stamp_age_us = HOUR.as_micros() as u64;
        }
    });
    assert!(last_times(&machines[0]).elapsed_us >= HOUR.as_micros() as u64);
}

/// The gateway says that an hour has passed, as it would to a leader that has just woken from a pause.
#[test]
fn a_batch_is_dated_no_earlier_than_its_gateway_took_it() {
    let (mut machines, mut now) = ([0, 1, 2].map(start), Duration::ZERO);
    run(&mut machines, &mut now, 10, |_| ());
    let leader = machines[0].replica.status(Clock::at(now)).leader.unwrap();
    let client = ClientId { member: MemberId(1), number: 1 };
    let batch = Batch { client, key: KeyId(1), timeline: TimelineId::FIRST, requests: Vec::new() };
    let submit = Event::Submit(Submission::new(CallId(1), &batch));
    machines[(leader.index() + 1) % 3].replica.handle(Clock::at(now), submit);
    run(&mut machines, &mut now, 1, |message| {
        if let Message::Forward(forward) = message {
            assert!(forward.date_min >= Clock::at(9 * SECOND).wall);
            forward.date_min = Clock::at(HOUR).wall;
        }
    });
    assert_eq!(last_times(&machines[0]).time, Clock::at(HOUR).wall);
}
