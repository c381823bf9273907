//! Wall clocks that jump ahead and back, machines whose clocks stand still, and the operator's remedy.

use kestrel_types::{Admin, DATE_JUMP_MAX, Operation, ReplicaId, Timestamp};

use super::Fault;
use crate::{
    event_queue::Moment,
    process::WorkerThread,
    rng::{ms, us},
    world::{Happening, World},
};

impl World {
    /// Nothing is promised of the date once a majority of clocks is wrong, so few runs let that happen.
    pub(crate) fn may_have_wrong_clock(&self, victim: ReplicaId) -> bool {
        let counts =
            |id: &ReplicaId| *id == victim || self.machines[id.index()].wall.was_ever_wrong();
        self.replicas().filter(counts).count() <= self.scenario.wrong_clocks_max
            && (!self.changes_voters() || self.is_always_a_minority(counts))
    }

    /// Sets the victim's wall clock, or else pauses its machine with both its clocks until then.
    pub(super) fn disturb_clocks(&mut self, victim: ReplicaId, until: Moment) {
        if !(self.may_have_wrong_clock(victim) && self.rng.chance(0.2)) {
            return self.set_clock(victim);
        }
        self.pause_machine(victim, until);
    }

    /// The machine loses nothing but time, so its disk must still hold all that it has signed.
    pub(crate) fn pause_machine(&mut self, victim: ReplicaId, until: Moment) {
        let (now, machine) = (self.now(), &mut self.machines[victim.index()]);
        let Some(process) = &mut machine.process else { return };
        WorkerThread::ALL.into_iter().for_each(|it| process.stall(it, until));
        machine.raw.pause(now, until);
        machine.wall.lose(until - now);
    }

    fn set_clock(&mut self, victim: ReplicaId) {
        let mut clock = self.machines[victim.index()].wall;
        if self.may_have_wrong_clock(victim) && self.rng.chance(0.8) {
            clock.set_wrong(&mut self.rng);
        } else {
            clock.set_right(&mut self.rng);
        }
        self.machines[victim.index()].wall = clock;
        // A time source that all machines share.
        let may_spread =
            !self.changes_voters() && self.scenario.wrong_clocks_max == self.scenario.replicas;
        if may_spread && clock.was_ever_wrong() && self.rng.chance(0.3) {
            self.machines.iter_mut().for_each(|machine| machine.wall = clock);
        }
    }

    /// Follows the runbook if this replica doubts the date: corrects the clocks, and confirms
    /// the date if that was not enough. The ledger has no reason for doubt while all clocks are right.
    pub(crate) fn end_doubt_about_the_date(&mut self, replica: ReplicaId) {
        let Some(status) = self.status(replica) else { return };
        let has_reason = self.machines.iter().any(|machine| machine.wall.was_ever_wrong());
        // A follower may hear a majority of clocks that are far ahead, while its leader hears only some.
        let date_max = self.true_time() + DATE_JUMP_MAX;
        let counts = status.leader == Some(replica)
            || status.date.clocks.is_some_and(|it| us(it.0) > date_max);
        if status.date.is_known || !status.serving || !counts || !has_reason {
            return;
        }
        self.trace.note(self.now(), format_args!("the operator sees {:?}", status.date));
        self.machines.iter_mut().for_each(|machine| machine.wall.set_right(&mut self.rng));
        let date = Timestamp(self.true_time().as_micros() as u64);
        let needs_jump = self.true_time() > us(status.date.ledger.0) + DATE_JUMP_MAX;
        if needs_jump
            && status.date.clocks.is_some_and(|clocks| clocks.0.abs_diff(date.0) < 60_000_000)
        {
            self.command(replica, Operation::Admin(Admin::ConfirmDate { date }.into()));
        }
    }

    /// A bare majority is left alone with wrong clocks, so the right ones cannot outvote them. Some
    /// of it restarts, and forgets what the others' clocks had said. Then the others return.
    pub(super) fn plot_wrong_clocks(&mut self, first: ReplicaId) {
        let majority = self.band_around(first, self.voters().quorum());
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
