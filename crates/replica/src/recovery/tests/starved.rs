//! Seven replicas on machines that are short of processor time after their first two seconds. No message is lost.

use std::{collections::VecDeque, mem, time::Duration};

use kestrel_types::{DiskState::Current, *};

use super::replicas::{Machine, SECOND, STEP, disk};
use crate::*;

const REPLICAS: usize = 7;

/// Runs for two minutes, in which each replica's protocol and its sender wait at random for the
/// processor, for `wait` on average. Returns the longest time in which no block became final.
fn longest_stall(wait: Duration, seed: u64) -> Duration {
    let start = |id| Machine::one_of(REPLICAS, id, Incarnation(u64::from(id) + 1), disk(Current));
    let mut machines = Vec::from_iter((0..REPLICAS as u8).map(start));
    let [mut inboxes, mut outboxes]: [[Vec<Envelope>; REPLICAS]; 2] = Default::default();
    let mut random = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    let (mut now, mut grew_at, mut longest) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    let mut height = 0;
    while now < 120 * SECOND {
        now += STEP;
        let clock = Clock::at(now);
        let mut has_turn = || {
            let mut draw = [0; 2];
            random.fill(&mut draw);
            now < 2 * SECOND || wait * u32::from(u16::from_le_bytes(draw)) < STEP * (1 << 16)
        };
        for (id, machine) in machines.iter_mut().enumerate() {
            if has_turn() {
                let read = Event::Read(CallId(clock.wall.0), Freshness::Linearizable);
                let events = mem::take(&mut inboxes[id]).into_iter().map(Event::Message);
                events.chain([read]).for_each(|it| machine.replica.handle(clock, it));
                // Its disk and its executor answer at once.
                (0..3).for_each(|_| outboxes[id].extend(machine.step(clock)));
            }
            if has_turn() {
                outboxes[id].drain(..).for_each(|it| inboxes[it.route.to.replica.index()].push(it));
            }
        }
        let highest = machines.iter().map(|it| it.history.len()).max().unwrap_or_default();
        if highest > height {
            (height, grew_at) = (highest, now);
        }
        longest = longest.max(now - grew_at);
    }
    longest
}

/// The limit is the simulator's.
#[test]
fn a_cluster_whose_machines_are_all_starved_makes_progress() {
    let stalls = Vec::from_iter((0..32).map(|seed| longest_stall(SECOND / 2, seed)));
    assert!(
        stalls.iter().all(|it| *it < 15 * SECOND),
        "T4: a starved cluster holds elections and makes no progress: {stalls:?}"
    );
}

/// For twenty seconds, the network of three replicas is down for a second or two at a time, and up for a
/// moment in between. Returns how long it then takes until another block is final.
fn stall_after_flapping(seed: u64) -> Duration {
    const HEALED_AT: Duration = Duration::from_secs(23);
    let start = |id| Machine::one_of(3, id, Incarnation(u64::from(id) + 1), disk(Current));
    let (mut machines, mut flying) = ([0, 1, 2].map(start), VecDeque::new());
    let mut random = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    let (mut now, mut is_up, mut until, mut height) = (Duration::ZERO, true, 3 * SECOND, 0);
    loop {
        now += STEP;
        let clock = Clock::at(now);
        if now >= until {
            let mut draw = [0];
            random.fill(&mut draw);
            is_up = !is_up;
            let least = if is_up { SECOND / 8 } else { SECOND };
            until = now + least + least * u32::from(draw[0]) / 256;
        }
        for machine in &mut machines {
            if now.subsec_millis() % 100 == 0 {
                let read = Event::Read(CallId(clock.wall.0), Freshness::Linearizable);
                machine.replica.handle(clock, read);
            }
            flying.extend(machine.step(clock).into_iter().map(|it| (now + 5 * STEP, it)));
        }
        while let Some((_, it)) = flying.pop_front_if(|(due, _)| *due <= now) {
            if is_up || now >= HEALED_AT {
                machines[it.route.to.replica.index()].replica.handle(clock, Event::Message(it));
            }
        }
        let highest = machines.iter().map(|it| it.history.len()).max().unwrap_or_default();
        if now <= HEALED_AT {
            height = highest;
        } else if highest > height || now > 4 * HEALED_AT {
            return now - HEALED_AT;
        }
    }
}

/// The outages look like starvation, and take the election votes of several elections with them.
#[test]
fn a_network_that_has_flapped_leaves_no_long_wait_for_an_election() {
    let stalls = Vec::from_iter((0..64).map(stall_after_flapping));
    assert!(stalls.iter().all(|it| *it < 15 * SECOND), "{stalls:?}");
}
