//! The three acts of a run. Safety is checked all along; the last two demand progress as well.

use std::time::Duration;

use kestrel_replica::{Standing, Status};
use kestrel_types::{Height, ReplicaId, quorum};

use crate::{
    Mark,
    agenda::{Moment, NEVER},
    clients::ErrandId,
    dice::ms,
    machine::{Death, Machine},
    violation::{Checked, ensure},
    world::{Happening, World},
};

const REVIEW_INTERVAL: Duration = ms(100);
/// How long a healed cluster may take to do what is demanded of it.
const PATIENCE: Duration = ms(30_000);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Anything may go wrong.
    Storm,
    /// A majority is healed. Every other fault that was in force stays for good, and so does the
    /// load. The majority must serve every client.
    Majority(Demand),
    /// Everything is healed and the load ends. Every replica must come back, whole, and every
    /// call must get its reply.
    Calm(Demand),
    Over,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Demand {
    since: Moment,
    healed: Vec<ReplicaId>,
    /// Every errand up to this one must end.
    errands: ErrandId,
    /// Every healed replica must be final beyond this.
    height: Height,
}

impl World {
    /// Makes the checks that look at the whole cluster, and moves on to the next phase.
    pub(crate) fn review(&mut self) -> Checked {
        self.agenda.after(REVIEW_INTERVAL, Happening::Review);
        for replica in self.replicas() {
            if let Some(status) = self.status(replica) {
                self.check_status(&status)?;
            }
        }
        if self.replicas().all(|replica| self.is_whole(replica)) {
            self.machines.iter_mut().for_each(Machine::forgive);
        }
        match self.phase.clone() {
            Phase::Storm if self.now() >= self.scenario.storm => self.heal_a_majority(),
            Phase::Majority(demand) => {
                // A majority that has all rebooted waits for the others, or for the operator.
                if demand.healed.len() < self.scenario.replicas {
                    demand.healed.iter().for_each(|replica| self.vouch_for(*replica));
                }
                if self.is_met(&demand, self.shortfall(&demand))? {
                    if demand.healed.len() < self.scenario.replicas {
                        self.marks.hit(Mark::MajorityAlone);
                    }
                    self.clients.restless = false;
                    self.phase = Phase::Calm(self.heal(self.replicas().collect()));
                }
            }
            Phase::Calm(demand) => {
                if self.is_met(&demand, self.shortfall(&demand).or_else(|| self.loose_end()))? {
                    self.replicas().try_for_each(|replica| self.check_history(replica))?;
                    self.phase = Phase::Over;
                }
            }
            Phase::Storm | Phase::Over => {}
        }
        Ok(())
    }

    pub(crate) fn status(&self, replica: ReplicaId) -> Option<Status> {
        let process = self.machines[replica.index()].process.as_ref()?;
        Some(process.node.replica.status(self.clock(replica, process.started)))
    }

    /// A replica counts as a failure until it is trusted and has filled in its history.
    fn is_whole(&self, replica: ReplicaId) -> bool {
        let process = self.machines[replica.index()].process.as_ref();
        process.is_some_and(|it| it.trusted && it.node.history.extent().missing_blocks == 0)
    }

    fn heal_a_majority(&mut self) {
        self.nemesis.retire();
        let intact = self.replicas().filter(|id| self.machines[id.index()].is_intact());
        let mut healed = self.dice.shuffled(intact);
        healed.truncate(quorum(self.scenario.replicas));
        if healed.len() < quorum(self.scenario.replicas) {
            // The first start is not over, and that needs everyone.
            healed = self.replicas().collect();
        }
        let (now, all_die) = (self.now(), self.dice.chance(0.25));
        self.network.keep_cuts(now);
        for replica in self.replicas().filter(|replica| !healed.contains(replica)) {
            let machine = &mut self.machines[replica.index()];
            machine.abandoned = true;
            machine.process.iter_mut().for_each(|process| process.end_faults_at(NEVER, now));
            if all_die {
                self.kill(replica, Death::Machine);
            }
        }
        self.phase = Phase::Majority(self.heal(healed));
    }

    fn heal(&mut self, healed: Vec<ReplicaId>) -> Demand {
        let now = self.now();
        self.trace.note(now, format_args!("HEALED {healed:?}"));
        for (from, to) in self.links() {
            if healed.contains(&from) && healed.contains(&to) {
                self.network.heal(from, to);
            }
        }
        for &replica in &healed {
            let machine = &mut self.machines[replica.index()];
            machine.mend_disks();
            machine.abandoned = false;
            match &mut machine.process {
                Some(process) => {
                    process.end_faults_at(now, now);
                    self.wake_all(replica);
                }
                None => self.agenda.at(now, Happening::Start { replica, life: machine.lives }),
            }
        }
        self.clients.gateways.clone_from(&healed);
        self.demand_service();
        let (errands, height) = (self.clients.last_errand(), self.chain.height());
        Demand { since: now, healed, errands, height }
    }

    fn is_met(&self, demand: &Demand, shortfall: Option<String>) -> Checked<bool> {
        let Some(shortfall) = shortfall else { return Ok(true) };
        let healed: Vec<_> = demand.healed.iter().map(|replica| replica.0).collect();
        let in_time = self.now() < demand.since + PATIENCE;
        ensure!(in_time, NeverLost, "{PATIENCE:?} after {healed:?} were healed, {shortfall}");
        Ok(false)
    }

    fn shortfall(&self, demand: &Demand) -> Option<String> {
        let laggard = demand.healed.iter().find_map(|&replica| {
            let Some(status) = self.status(replica) else {
                return Some(format!("replica {replica} is down"));
            };
            let (standing, height) = (status.standing, status.final_header.height);
            (standing == Standing::Suspect || height <= demand.height)
                .then(|| format!("replica {replica} is {standing:?} and final only to {height}"))
        });
        laggard.or_else(|| self.clients.unfinished(demand.errands))
    }

    fn loose_end(&self) -> Option<String> {
        self.replicas().find_map(|replica| {
            let process = self.machines[replica.index()].process.as_ref()?;
            let (status, extent) = (self.status(replica)?, process.node.history.extent());
            let loose_end = if let Some(call) = process.calls.keys().next() {
                format!("owes {call:?} a reply")
            } else if !status.serving || status.archived < self.chain.height() {
                format!("does not serve height {}: {status:?}", self.chain.height())
            } else if status.gateway_bytes > 0 {
                format!("still holds {} bytes for its clients", status.gateway_bytes)
            } else if extent.missing_blocks > 0 {
                format!("has not filled in its history: {extent:?}")
            } else {
                return None;
            };
            Some(format!("replica {replica} {loose_end}"))
        })
    }
}
