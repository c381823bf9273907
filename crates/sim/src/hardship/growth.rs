//! The operator announces a growth and then makes or withdraws it, and old disks try to undo it.

use std::time::Duration;

use kestrel_types::{
    Admin, Epoch, Operation, ReplicaId, ReplicaRole, ReplicaSet, Roster, Verifier,
};

use super::Blow;
use crate::{
    Mark,
    machine::Death,
    process::WorkerThread,
    rng::ms,
    world::{Happening, World},
};

/// Until then the storm is drawn out, so that old disks have their time.
const STORM_MAX: Duration = ms(12_000);

/// What comes next in a growth.
pub(crate) enum Step {
    Promote(Growth),
    SetBack(Growth),
    /// Looks at whom the recovery rounds wait for.
    Watch,
}

#[derive(Clone, Copy)]
pub(crate) struct Growth {
    /// The epoch that it ends.
    epoch: Epoch,
    old: ReplicaSet,
    new: ReplicaSet,
    /// A bare majority of the old voters, whose disks were copied before the announcement.
    copied: ReplicaSet,
}

impl World {
    /// In the first epoch the ledger lists no observer under an id as low as these machines'. The operator then
    /// only begins another epoch.
    pub(super) fn announce_growth(&mut self, gateway: ReplicaId, new: ReplicaSet) {
        let (epoch, old) = (self.chain.keys().epoch(), self.voters());
        if epoch == Epoch::FIRST {
            return self.send_roster(gateway, old);
        }
        let mut order = self.rng.shuffled(old.iter());
        order.sort_by_key(|id| Some(*id) != self.nemesis.leader());
        order.retain(|id| self.status(*id).is_some_and(|it| it.epoch == epoch));
        let copied = ReplicaSet::from_iter(order.into_iter().take(old.quorum()));
        copied.iter().for_each(|id| self.machine_mut(id).back_up());
        self.name_candidates(gateway, new.iter().filter(|id| !old.contains(*id)).collect());
        // Some growths follow at once, and must be refused until the announcement is stored.
        let delay = self.rng.pick(&[0, 1, 6, 8, 8, 8]) * (self.scenario.delay_max + ms(30));
        self.plan_growth(delay, Step::Promote(Growth { epoch, old, new, copied }));
    }

    fn name_candidates(&mut self, gateway: ReplicaId, candidates: ReplicaSet) {
        let mut roster =
            Roster { previous: self.chain.roster_hash(), ..(*self.chain.roster()).clone() };
        roster.withdraw_candidates();
        for id in roster.observers().iter().filter(|id| candidates.contains(*id)) {
            roster.replicas[id].role = ReplicaRole::Candidate;
        }
        self.trace.note(self.now(), format_args!("CANDIDATES {candidates:?} at r{gateway}"));
        self.command(gateway, Operation::Admin(Admin::SetRoster { roster }.into()));
    }

    fn plan_growth(&mut self, delay: Duration, step: Step) {
        self.changes.busy_until = self.now() + delay;
        if !matches!(step, Step::Promote(_)) && self.now() < STORM_MAX {
            self.scenario.storm = self.scenario.storm.max(self.now() + delay + ms(1));
        }
        self.event_queue.after(delay, Happening::Blow(Blow::Growth(step)));
    }

    pub(super) fn step_growth(&mut self, step: Step) {
        match step {
            Step::Promote(growth) if growth.epoch == self.chain.keys().epoch() => self.grow(growth),
            Step::Promote(_) => {}
            Step::SetBack(growth) => self.set_growth_back(growth),
            Step::Watch => {
                let statuses = Vec::from_iter(self.replicas().filter_map(|id| self.status(id)));
                if statuses
                    .iter()
                    .any(|it| it.waiting_for.iter().any(|id| !it.voters.contains(*id)))
                {
                    self.marks.hit(Mark::AwaitedCandidate);
                }
            }
        }
    }

    /// The other old voters often miss the closing block, because their disks hang or their links fail just then.
    fn grow(&mut self, growth @ Growth { old, new, copied, .. }: Growth) {
        let gateway = self.nemesis.leader().unwrap_or(self.rng.pick(&self.clients.gateways));
        let lost = new.iter().filter(|id| self.machine(*id).counts_as_lost()).count();
        let wrong = new.iter().filter(|id| self.machine(*id).wall.was_ever_wrong()).count();
        if lost.max(wrong) >= new.quorum() || self.rng.chance(0.1) {
            return self.name_candidates(gateway, ReplicaSet::default());
        }
        self.send_roster(gateway, new);
        if self.now() >= self.changes.grows_until && self.rng.chance(0.4) {
            return;
        }
        let delay = 10 * self.scenario.delay_max + self.rng.spread(ms(400), ms(1000));
        let until = self.now() + delay + ms(1);
        let sleepers = Vec::from_iter(old.iter().filter(|id| !copied.contains(*id)));
        if self.rng.chance(0.5) {
            self.partition(&sleepers, until);
        } else {
            for id in sleepers {
                let process = self.machine_mut(id).process.as_mut();
                process.into_iter().for_each(|it| it.stall(WorkerThread::Log, until));
            }
        }
        self.nemesis.wait_until(until);
        self.plan_growth(delay, Step::SetBack(growth));
    }

    /// Once the new epoch has certified a block, a minority of its voters' number may go back. Not every old
    /// voter may, which the gateways see to.
    fn set_growth_back(&mut self, Growth { epoch, old, new, copied }: Growth) {
        let tip = self.chain.header(self.chain.height()).expect("it is final").epoch;
        let is_grown = tip.0 == epoch.0 + 1 && self.needed_rosters().iter().all(|it| *it == new);
        let is_copied = |id| self.machine(id).backup.is_some();
        let is_sound = self.replicas().all(|id| !self.machine(id).counts_as_lost());
        if !(is_grown && is_sound && self.rescue.is_none() && copied.iter().all(is_copied))
            || copied.len() < old.quorum()
            || copied == old
        {
            return;
        }
        self.trace.note(self.now(), format_args!("GROWTH SET BACK at {copied:?}"));
        self.marks.hit(Mark::GrowthSetBack);
        let until = self.now() + self.rng.spread(ms(2500), ms(5000));
        self.partition(&Vec::from_iter(old.iter()), until);
        for id in old.iter() {
            if copied.contains(id) || self.rng.chance(0.7) {
                self.kill(id, Death::Machine);
            }
        }
        copied.iter().for_each(|id| self.machine_mut(id).restore(false));
        self.nemesis.wait_until(until);
        self.plan_growth(until - self.now() - ms(1), Step::Watch);
    }
}
