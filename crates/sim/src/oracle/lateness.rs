//! The time that docs/guarantees.md lets a replica leave out of its blocks, because its clocks cannot show it.

use std::time::Duration;

use kestrel_replica::Clock;
use kestrel_types::ReplicaId;

use crate::{raw_clock::LOST_TIME_MAX, rng::ms, world::World};

/// A process that has not run for longer needs its peers to bear that time out.
const GAP_MAX: Duration = ms(1000);

/// One machine's.
#[derive(Default)]
pub(crate) struct Excuses {
    /// The clocks at the replica's last turn.
    last: Option<Clock>,
    /// What is excused so far.
    total: Duration,
}

impl World {
    /// Runs before each turn of a voter's own thread.
    pub(crate) fn note_excuses(&mut self, replica: ReplicaId, clock: Clock) {
        let last = self.machines[replica.index()].excuses.last.replace(clock);
        let Some(last) = last else { return };
        let passed = clock.raw.saturating_sub(last.raw);
        let has_paused = |id| self.machine(id).raw.lost(self.now()) > LOST_TIME_MAX;
        let is_refuted =
            passed > GAP_MAX && self.replicas().any(|id| id != replica && has_paused(id));
        if is_refuted {
            self.machines[replica.index()].excuses.total += passed;
        }
    }

    /// The time that the replica need not have counted so far: that of its machine's pauses, and the excused.
    pub(super) fn uncounted(&self, replica: ReplicaId) -> Duration {
        let machine = self.machine(replica);
        machine.raw.lost(self.now()) + machine.excuses.total
    }
}
