//! Seven replicas on a network that fails again and again, and is then whole for good.

use std::{collections::VecDeque, time::Duration};

use kestrel_types::{DiskState::Current, *};

use super::replicas::{Machine, SECOND, STEP, disk};
use crate::*;

const REPLICAS: usize = 7;
const DELAY: Duration = Duration::from_millis(25);

/// For twenty seconds, all messages are lost for one or two seconds at a time, and pass for up to a quarter
/// of a second in between. Returns how long after that the next block becomes final, or a minute.
fn stall_after_flapping(seed: u64) -> Duration {
    let start = |id| Machine::one_of(REPLICAS, id, Incarnation(u64::from(id) + 1), disk(Current));
    let mut machines = Vec::from_iter((0..REPLICAS as u8).map(start));
    let mut random = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    let mut up_to = |most: Duration| {
        let mut draw = [0];
        random.fill(&mut draw);
        most * u32::from(draw[0]) / 256
    };
    let (mut now, healed_at) = (Duration::ZERO, 23 * SECOND);
    let (mut is_up, mut flips_at) = (true, 3 * SECOND);
    let (mut in_flight, mut height_when_healed) = (VecDeque::new(), None);
    loop {
        now += STEP;
        let clock = Clock::at(now);
        if now >= flips_at {
            is_up = !is_up;
            flips_at = now + if is_up { up_to(SECOND / 4) } else { SECOND + up_to(SECOND) };
        }
        for machine in &mut machines {
            if now.as_millis() % 100 == 0 {
                let read = Event::Read(CallId(clock.wall.0), Freshness::Linearizable);
                machine.replica.handle(clock, read);
            }
            in_flight.extend(machine.step(clock).into_iter().map(|it| (now + DELAY, it)));
        }
        while let Some((_, envelope)) = in_flight.pop_front_if(|(due, _)| *due <= now) {
            if is_up || now >= healed_at {
                let to = envelope.route.to.replica.index();
                machines[to].replica.handle(clock, Event::Message(envelope));
            }
        }
        let height = machines.iter().map(|it| it.history.len()).max();
        if now >= healed_at
            && (height > *height_when_healed.get_or_insert(height)
                || now >= healed_at + 60 * SECOND)
        {
            return now - healed_at;
        }
    }
}

/// The limit is the simulator's.
#[test]
fn a_network_that_has_stopped_flapping_soon_has_a_leader() {
    let stalls = Vec::from_iter((0..32).map(stall_after_flapping));
    assert!(
        stalls.iter().all(|it| *it < 15 * SECOND),
        "G1: an election is awaited long after the network is whole: {stalls:?}"
    );
}
