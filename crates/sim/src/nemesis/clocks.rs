//! Wall clocks that jump, ahead and back.

use kestrel_types::{ReplicaId, quorum};

use super::Fault;
use crate::{
    rng::ms,
    world::{Happening, World},
};

impl World {
    /// Nothing is promised of time once a majority of clocks is wrong, so few runs let that happen.
    pub(super) fn set_clock(&mut self, victim: ReplicaId) {
        let counts =
            |id: &ReplicaId| *id == victim || self.machines[id.index()].wall.was_ever_wrong();
        let may_err = self.replicas().filter(counts).count() <= self.scenario.wrong_clocks_max;
        let clock = &mut self.machines[victim.index()].wall;
        if may_err && self.rng.chance(0.8) {
            clock.set_wrong(&mut self.rng);
        } else {
            clock.set_right(&mut self.rng);
        }
    }

    /// A bare majority is left alone with wrong clocks, so the right ones cannot outvote them. Some
    /// of it restarts, and forgets what the others' clocks had said. Then the others return.
    pub(super) fn plot_wrong_clocks(&mut self, first: ReplicaId) {
        let majority = self.band_around(first, quorum(self.scenario.replicas));
        let until = self.now() + ms(2500);
        self.nemesis.plotting_until = until;
        self.partition(&majority, until);
        self.set_clock(first);
        for replica in majority {
            for fault in [Fault::ClockJump, Fault::Kill] {
                if self.rng.chance(0.4) {
                    self.event_queue
                        .after(self.rng.up_to(ms(1000)), Happening::Strike(replica, fault));
                }
            }
        }
    }
}
