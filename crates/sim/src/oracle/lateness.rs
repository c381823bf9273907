//! The time that docs/guarantees.md lets a replica leave out of its blocks, because its clocks cannot show it.

use std::time::Duration;

use kestrel_replica::Clock;
use kestrel_types::ReplicaId;

use crate::{
    raw_clock::LOST_TIME_MAX,
    rng::{ms, us},
    world::World,
};

/// A process that has not run for longer needs its peers to bear that time out.
const GAP_MAX: Duration = ms(1000);
/// The most that a step back of the wall clock takes off later blocks, with a margin for drift.
const DEBT_MAX: Duration = ms(5010);

/// Every moment is a reading of the machine's raw clock.
#[derive(Default)]
pub(crate) struct Excuses {
    /// The clocks at the replica's last turn.
    last: Option<Clock>,
    /// What is excused once the moment `until` has come. Before that it grows with the time.
    total: Duration,
    until: Duration,
}

impl World {
    /// Runs before each turn of a voter's own thread.
    pub(crate) fn note_excuses(&mut self, replica: ReplicaId, clock: Clock) {
        let last = self.machines[replica.index()].excuses.last.replace(clock);
        let Some(last) = last else { return };
        let passed = clock.raw.saturating_sub(last.raw);
        let step_back = (us(last.wall.0) + passed).saturating_sub(us(clock.wall.0) + passed / 2000);
        let peers_in_touch = || {
            self.status(replica).map_or(0, |it| it.peers.iter().flat_map(|it| it.standing).count())
        };
        let is_own_witness = step_back > ms(1) && peers_in_touch() < 2;
        let has_paused = |id| self.machine(id).raw.lost(self.now()) > LOST_TIME_MAX;
        let is_refuted =
            passed > GAP_MAX && self.replicas().any(|id| id != replica && has_paused(id));

        let excuses = &mut self.machines[replica.index()].excuses;
        if is_refuted {
            excuses.total += passed;
        }
        if is_own_witness {
            // Smaller steps before it went unnoticed until now.
            let gain = step_back + LOST_TIME_MAX;
            let until = (excuses.until.max(clock.raw) + gain).min(clock.raw + DEBT_MAX);
            excuses.total += gain + until.saturating_sub(excuses.until.max(clock.raw));
            excuses.until = until;
        }
    }

    /// The time that the replica need not have counted so far: that of its machine's pauses, and the excused.
    pub(super) fn uncounted(&self, replica: ReplicaId) -> Duration {
        let (machine, now) = (self.machine(replica), self.now());
        let Excuses { total, until, .. } = machine.excuses;
        machine.raw.lost(now) + total.saturating_sub(until.saturating_sub(machine.raw.read(now)))
    }
}
