//! A hasty operator who keeps changing the voters and their keys, and faults that are aimed at each change.
//!
//! There are more machines than founding voters. The others begin as observers, and suffer the same faults.

use std::time::Duration;

use kestrel_replica::Event;
use kestrel_types::{
    Admin, Epoch, Executed, Operation, ReplicaId, ReplicaRole, ReplicaSet, Roster, Verifier,
};

use super::{Blow, Hardship};
use crate::{
    nemesis::Fault,
    rng::{Rng, ms, us},
    scenario::Scenario,
    world::{Happening, World},
};

/// What the operator has asked for so far.
#[derive(Default)]
pub(crate) struct Changes {
    /// The voters of every roster that was sent, with its epoch.
    proposed: Vec<(Epoch, ReplicaSet)>,
    /// The last epoch whose beginning the nemesis has had its chance at.
    ambushed: Epoch,
    /// The operator attends to a growth until then, and sends no other roster.
    pub(super) busy_until: Duration,
    /// Until then the nemesis rests, and the operator wants only to give every machine a vote.
    pub(super) grows_until: Duration,
}

impl Changes {
    /// Amid other faults, a growth is seldom accepted and set back. So some seeds begin with one.
    pub(crate) fn new(seed: u64) -> Self {
        Self { grows_until: ms(if seed % 10 == 9 { 6000 } else { 0 }), ..Self::default() }
    }

    /// The hardship that the replicas of this seed suffer meanwhile.
    pub(crate) fn companion(seed: u64) -> Option<Hardship> {
        use Hardship::{LongPause, LostMajority, RestoredMemory};
        [LongPause, LostMajority, RestoredMemory].get(seed as usize % 10).copied()
    }

    pub(crate) fn shape(scenario: &mut Scenario, seed: u64) {
        let mut rng = Rng::new(seed ^ u64::from_be_bytes(*b"rosters!"));
        let (founders, machines) = if Self::new(seed).grows_until.is_zero() {
            rng.pick(&[(1, 3), (3, 4), (3, 5), (3, 5), (3, 5), (3, 6), (5, 7), (7, 7)])
        } else {
            rng.pick(&[(3, 5), (3, 5), (5, 7)])
        };
        scenario.resize(machines);
        scenario.founders = founders;
        scenario.storm += ms(4000);
    }
}

impl World {
    pub(crate) fn changes_voters(&self) -> bool {
        self.family == Some(Hardship::Epochs)
    }

    /// The voters of the newest epoch that a majority has signed for.
    pub(crate) fn voters(&self) -> ReplicaSet {
        self.chain.keys().voters()
    }

    /// Whether these are a minority of each roster that was, is or may yet be in force.
    pub(crate) fn is_always_a_minority(&self, counts: impl Fn(&ReplicaId) -> bool) -> bool {
        let past = (0..=self.chain.keys().epoch().0).map(|it| self.chain.voters_of(Epoch(it)));
        past.chain(self.pending_rosters()).all(|it| it.iter().filter(&counts).count() < it.quorum())
    }

    /// The sets of which a majority must work. Old voters are needed until the new ones have certified a block.
    pub(crate) fn needed_rosters(&self) -> Vec<ReplicaSet> {
        let tip = self.chain.header(self.chain.height()).expect("it is final");
        let present = [self.chain.voters_of(tip.epoch), self.voters()];
        present.into_iter().chain(self.pending_rosters()).collect()
    }

    pub(super) fn pending_rosters(&self) -> impl Iterator<Item = ReplicaSet> {
        let proposed = self.changes.proposed.iter();
        proposed.filter(|(epoch, _)| *epoch > self.chain.keys().epoch()).map(|(_, voters)| *voters)
    }

    /// Tells a process the newest key of its machine.
    pub(crate) fn offer_key(&mut self, replica: ReplicaId) {
        if self.changes_voters() {
            let key = self.keys.key(replica, self.machine(replica).rotations);
            self.tell(replica, Event::NextKey(key));
        }
    }

    /// The operator sends a roster or two rival ones, prepares a rotation, and plans the next step.
    pub(super) fn change_voters(&mut self) {
        self.event_queue
            .after(self.rng.spread(ms(300), ms(2500)), Happening::Blow(Blow::ChangeVoters));
        let is_free = self.now() >= self.changes.busy_until;
        if is_free
            && self.now() < self.changes.grows_until
            && self.voters().len() < self.scenario.replicas
        {
            let gateway = self.rng.pick(&self.clients.gateways);
            return self.announce_growth(gateway, self.replicas().collect());
        }
        if is_free && (self.pending_rosters().count() < 3 || self.rng.chance(0.3)) {
            (0..self.rng.pick(&[1, 1, 2])).for_each(|_| self.propose_roster());
        }
        for replica in self.replicas() {
            if self.rng.chance(0.15) {
                self.machine_mut(replica).rotations += 1;
                self.offer_key(replica);
            }
            self.press_with_a_read(replica);
        }
    }

    fn propose_roster(&mut self) {
        let gateway = self.rng.pick(&self.clients.gateways);
        let ready = self.status(gateway).map(|it| it.ready.ids()).unwrap_or_default();
        let mut order = self.rng.shuffled(self.replicas());
        if self.rng.chance(0.85) {
            order.retain(|id| ready.contains(*id) || self.voters().contains(*id));
        }
        let size = self.rng.pick(&[1, 3, 3, 3, 3, 3, 3, 3, 5, 5, 5, 7]).min((order.len() - 1) | 1);
        let voters = ReplicaSet::from_iter(order.into_iter().take(size));
        let are_most = |counts: fn(&Self, ReplicaId) -> bool| {
            voters.iter().filter(|id| counts(self, *id)).count() >= voters.quorum()
        };
        if ready.is_empty()
            || are_most(|it, id| it.machine(id).counts_as_lost())
            || are_most(|it, id| it.machine(id).wall.was_ever_wrong())
        {
            return;
        }
        // The ledger must refuse a growth that was not announced.
        if voters.len() > self.voters().len() && self.rng.chance(0.9) {
            return self.announce_growth(gateway, voters);
        }
        self.send_roster(gateway, voters);
    }

    /// Asks for a new epoch with these voters.
    pub(super) fn send_roster(&mut self, gateway: ReplicaId, voters: ReplicaSet) {
        let ready = self.status(gateway).map(|it| it.ready.ids()).unwrap_or_default();
        let (epoch, previous) = (Epoch(self.chain.keys().epoch().0 + 1), self.chain.roster_hash());
        let present = self.chain.keys().roster_of(self.chain.keys().epoch()).expect("it is known");
        let entry = |id| {
            let role = if voters.contains(id) { ReplicaRole::Voter } else { ReplicaRole::Observer };
            let mut entry = self.keys.entry(id, self.machine(id).rotations, role);
            if let Some(old) = present.replicas.get(id).filter(|_| !ready.contains(id)) {
                entry.key = old.key.clone();
            }
            entry
        };
        let roster =
            Roster { epoch, previous, replicas: ReplicaSet::from_iter(self.replicas()).map(entry) };
        self.trace.note(
            self.now(),
            format_args!("ROSTER {voters:?} for epoch {} at r{gateway}", epoch.0),
        );
        self.changes.proposed.push((epoch, voters));
        self.command(gateway, Operation::Admin(Admin::SetRoster { roster }.into()));
    }

    /// A leader has executed its closing block, which is then often rolled back, or inherited.
    pub(crate) fn ambush_closing(&mut self, replica: ReplicaId, executed: &Executed) {
        if executed.next_roster().is_none()
            || self.process(replica).led != Some(executed.header.term)
            || !self.nemesis.is_free(self.now())
        {
            return;
        }
        let soon = self.rng.up_to(self.scenario.delay_max);
        match self.rng.index(6) {
            0 => self.event_queue.after(soon, Happening::Strike(replica, Fault::Isolate)),
            1 => self.event_queue.after(soon, Happening::Blow(Blow::Blackout)),
            2 => self.plot_figure_eight(),
            _ => self.ambush(replica),
        }
    }

    /// The first replica has learnt that an epoch has begun. Some are then kept from the news. One that has
    /// gone on may lose its disk, and find itself among them again.
    pub(crate) fn ambush_handover(&mut self, first: ReplicaId, begun: Epoch) {
        if begun <= self.changes.ambushed {
            return self.ambush(first);
        }
        self.changes.ambushed = begun;
        if !self.nemesis.is_free(self.now()) || self.rng.chance(0.4) {
            return;
        }
        let (old, new) = (self.chain.voters_of(Epoch(begun.0 - 1)), self.chain.voters_of(begun));
        // With a bare majority of the new voters, one of the old may be left that takes itself for current.
        let mut newest_first = Vec::from_iter(new.iter());
        newest_first.sort_by_key(|id| (*id != first, old.contains(*id)));
        let bare = ReplicaSet::from_iter(newest_first.into_iter().take(new.quorum()));
        let informed = self.rng.pick(&[ReplicaSet::default(), new, bare, bare]).with(first);
        let mut ignorant = Vec::from_iter(self.replicas().filter(|id| !informed.contains(*id)));
        let turn = self.now() + self.rng.spread(ms(100), ms(1500)) + 4 * self.scenario.delay_max;
        self.nemesis.wait_until(turn + ms(2000));
        self.partition(&ignorant, turn + us(1));
        let staying = self.rng.shuffled(old.iter().filter(|id| informed.contains(*id))).pop();
        let forgetful = staying.unwrap_or(first);
        let fault = self.rng.pick(&[Fault::Wipe, Fault::Restore, Fault::MoveBack, Fault::Kill]);
        let before = if fault == Fault::MoveBack { Fault::MoveAway } else { Fault::BackUp };
        self.event_queue.after(us(0), Happening::Strike(forgetful, before));
        ignorant.push(forgetful);
        self.event_queue.at(turn, Happening::Strike(forgetful, fault));
        self.event_queue.at(turn, Happening::Partition(ignorant));
    }
}
