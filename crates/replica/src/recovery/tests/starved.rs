//! Seven replicas on machines that are short of processor time after their first two seconds. No message is lost.

use std::{mem, time::Duration};

use kestrel_types::{Provenance::Witnessed, *};

use super::replicas::{Machine, SECOND, STEP, disk};
use crate::*;

const REPLICAS: usize = 7;

/// Runs for two minutes, in which each replica's protocol and its sender wait at random for the
/// processor, for `wait` on average. Returns the longest time in which no block became final.
fn longest_stall(wait: Duration, seed: u64) -> Duration {
    let start = |id| Machine::one_of(REPLICAS, id, Incarnation(u64::from(id) + 1), disk(Witnessed));
    let mut machines = Vec::from_iter((0..REPLICAS as u8).map(start));
    let [mut inboxes, mut outboxes]: [[Vec<Envelope>; REPLICAS]; 2] = Default::default();
    let mut random = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    let (mut now, mut grew_at, mut longest) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    let mut height = 0;
    while now < 120 * SECOND {
        now += STEP;
        let clock = Clock { monotonic: now, wall: Timestamp(now.as_micros() as u64) };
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
