//! The loss of a majority of the disks, and an operator who runs `kestrel recover` until the cluster
//! serves. The replicas' side is the production code. The command's side is a copy of its plan.

use kestrel_replica::{Event, Standing, Status};
use kestrel_store::SimDisk;
use kestrel_types::{BlockId, DiskState, RecoveryOrder, ReplicaId, Timeline, quorum};

use super::Blow;
use crate::{
    machine::{Death, Loss, Machine},
    rng::ms,
    world::{Happening, World},
};

/// It exists from the loss on.
#[derive(Default)]
pub(crate) struct Rescue {
    /// What the present run of the command repeats.
    order: Option<RecoveryOrder>,
}

fn log_end(status: &Status) -> BlockId {
    BlockId { term: status.ordered_term, height: status.ordered }
}

fn last_block(status: &Status) -> BlockId {
    status.stranded.unwrap_or(log_end(status))
}

fn is_lost(status: &Status) -> bool {
    status.standing == Standing::Recovering && status.disk_state == DiskState::Stale
}

impl World {
    /// It spares a disk that holds all that is final. No answer is then void, and every promise holds.
    pub(super) fn lose_majority(&mut self) {
        let soon = self.rng.up_to(ms(300));
        let holds_all = |id: &ReplicaId| {
            let machine = &self.machines[id.index()];
            let is_whole = machine.process.as_ref().is_some_and(|it| {
                it.trusted && it.transfer.is_none() && it.node.history.gaps().is_empty()
            });
            let tip = self.chain.header(self.chain.height());
            is_whole
                && machine.is_intact()
                && !machine.counts_as_lost()
                && machine.failing.is_none()
                && tip.is_some_and(|tip| machine.custody.has_signed(tip))
        };
        let keepers = Vec::from_iter(self.voters().iter().filter(holds_all));
        let is_settled =
            self.voters().len() > 1 && self.needed_rosters().iter().all(|it| *it == self.voters());
        if keepers.is_empty() || !is_settled || !self.machines.iter().all(Machine::was_ever_trusted)
        {
            return self.event_queue.after(soon, Happening::Blow(Blow::LoseMajority));
        }
        let (keeper, replicas) = (self.rng.pick(&keepers), self.voters().len());
        self.trace.note(self.now(), format_args!("MAJORITY LOST, but not r{keeper}"));
        let others = self.rng.shuffled(self.voters().iter().filter(|id| *id != keeper));
        let lost = self.rng.within(quorum(replicas) as u64..=others.len() as u64) as usize;
        for (nth, id) in others.into_iter().enumerate() {
            if nth < lost || !self.machines[id.index()].is_intact() {
                self.empty_disk(id);
            }
        }
        self.machines.iter_mut().for_each(|it| (it.backup, it.former_host) = (None, None));
        self.rescue = Some(Rescue::default());
        self.scenario.storm = self.scenario.storm.max(self.now() + ms(3000));
        self.event_queue.after(soon, Happening::Blow(Blow::Rescue));
    }

    /// During the storm its calls are lost now and then, and it is interrupted and run again.
    pub(super) fn rescue(&mut self) {
        self.event_queue.after(self.rng.spread(ms(20), ms(400)), Happening::Blow(Blow::Rescue));
        let all = Vec::from_iter(self.voters().iter().filter_map(|id| self.status(id)));
        let is_stormy = !self.nemesis.is_retired();
        let order = match self.rescue.take().and_then(|it| it.order) {
            Some(_) if is_stormy && self.rng.chance(0.03) => None,
            Some(order) => Some(order).filter(|it| !self.is_over(it, &all)),
            None => self.plan_recovery(&all),
        };
        for (id, order) in self.voters().iter().zip(order.iter().cycle()) {
            if !is_stormy || self.rng.chance(0.6) {
                self.tell(id, Event::Recover(Box::new(order.clone())));
            }
        }
        self.rescue = Some(Rescue { order });
    }

    /// Whether the order has been carried out, or is void.
    fn is_over(
        &self,
        RecoveryOrder { timeline, incarnations, .. }: &RecoveryOrder,
        all: &[Status],
    ) -> bool {
        let is_void = all.iter().any(|it| {
            Some(&it.incarnation) != incarnations.get(self.voters().seat(it.id).index())
                || !timeline.admits(last_block(it))
                || it.timeline.first_term > timeline.first_term
        });
        let entered = all.iter().filter(|it| it.timeline == *timeline).count();
        is_void || entered == self.voters().len() && self.serves(timeline, all)
    }

    fn serves(&self, timeline: &Timeline, all: &[Status]) -> bool {
        let serving = all.iter().filter(|it| it.timeline == *timeline && it.serving);
        serving.count() >= self.voters().quorum()
    }

    fn plan_recovery(&mut self, all: &[Status]) -> Option<RecoveryOrder> {
        let used = Vec::from_iter(all.iter().filter(|it| !it.is_blank));
        let first = used.first().filter(|_| all.len() == self.voters().len())?;
        let (term_max, random) = (all.iter().map(|it| it.term_max).max()?, self.rng.any());
        let branch = |it: &Status| it.timeline.branch(last_block(it), term_max, random);

        let furthest = all.iter().max_by_key(|it| last_block(it))?;
        let (onward, made_in) = (branch(furthest)?, last_block(furthest).term.timeline());
        let serving = all.iter().map(|it| &it.timeline).find(|it| self.serves(it, all));
        let fits = |it: &Status| match serving {
            Some(serving) => it.timeline == *serving,
            None => it.timeline.descends_from(made_in) && onward.admits(last_block(it)),
        };
        if !used.iter().all(|it| fits(it)) {
            // The command tells the operator to do this.
            used.iter().filter(|it| !fits(it)).for_each(|it| self.empty_disk(it.id));
            return None;
        }

        let best = all.iter().max_by_key(|it| (log_end(it), !is_lost(it)))?;
        let is_needless = used.iter().all(|it| it.timeline == first.timeline)
            && all.iter().filter(|it| !is_lost(it)).count() >= quorum(all.len());
        if is_needless || all.iter().any(|it| it.stranded > Some(log_end(best))) {
            return None;
        }
        let incarnations = all.iter().map(|it| it.incarnation).collect();
        let order = RecoveryOrder { timeline: branch(best)?, incarnations, ..Default::default() };
        self.trace.note(self.now(), format_args!("RECOVER {order:?}"));
        Some(order)
    }

    fn empty_disk(&mut self, id: ReplicaId) {
        let death = self.rng.pick(&[Death::Process, Death::Machine]);
        self.kill(id, death);
        self.machines[id.index()].replace_disk(SimDisk::new(), Loss::Emptied);
    }
}
