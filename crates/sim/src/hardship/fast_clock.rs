//! One machine's raw monotonic clock gains, while the lead moves from replica to replica.

use kestrel_types::ReplicaId;

use super::Blow;
use crate::{
    nemesis::{Fault, Mischief},
    raw_clock::Gain,
    rng::{Rng, ms},
    scenario::Scenario,
    world::{Happening, World},
};

/// Most clocks in touch must be sound, so no other fault strikes.
pub(super) fn shape(scenario: &mut Scenario, rng: &mut Rng) {
    scenario.resize(rng.pick(&[5, 7]));
    (scenario.swarm, scenario.storm) = (vec![Mischief::Strike(Fault::BackUp)], ms(12_000));
    scenario.ambush = 0.0;
}

impl World {
    pub(super) fn speed_up_a_clock(&mut self) {
        let any = ReplicaId(self.rng.index(self.scenario.replicas) as u8);
        let victim = self.nemesis.leader().filter(|_| self.rng.chance(0.4)).unwrap_or(any);
        let (step, interval) = self.rng.pick(&[(1, 10), (1, 1), (2, 1), (300, 500), (900, 1500)]);
        let gain = Gain { since: self.now(), step: ms(step), interval: ms(interval) };
        self.trace.note(self.now(), format_args!("r{victim} FAST CLOCK {gain:?}"));
        self.machines[victim.index()].raw.gain = Some(gain);
        self.lifetimes.allow_for_a_fast_clock();
        self.scenario.storm = self.scenario.storm.max(self.now() + ms(8000));
        let delay = self.rng.up_to(ms(6000));
        self.event_queue.after(delay, Happening::Blow(Blow::KillLeader));
    }

    pub(super) fn kill_leader(&mut self) {
        if let Some(leader) = self.nemesis.leader() {
            self.event_queue.after(ms(0), Happening::Strike(leader, Fault::Kill));
        }
    }
}
