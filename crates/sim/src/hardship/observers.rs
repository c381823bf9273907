//! Observers beside the voters. They have faults of their own, and their readers are held to the voters' promises.
//!
//! Each shares the links of one voter's site, and so is cut off together with that voter. Links admit no
//! observer that the roster lacks, but that is the server's part, and is left out here.

use std::{collections::BTreeMap, sync::mpsc, time::Duration};

use kestrel_node::{ExecutionWork, Fatal, Work};
use kestrel_replica::{CallId, Config, Envelope, Event, ExecutionJob, Freshness, Reply, Tuning};
use kestrel_store::SimDisk;
use kestrel_types::{Height, Incarnation, ReplicaId, ReplicaMap, RulesSet};

use super::{Blow, Hardship};
use crate::{
    event_queue::Moment,
    machine::{Loss, Machine},
    phases::Phase,
    process::{Process, WorkerThread},
    rng::{Rng, ms},
    violation::{Checked, Promise, ensure},
    world::{Happening, World},
};

/// No read may miss what was acknowledged this long before it.
const STALENESS_MAX: Duration = Duration::from_secs(10);

/// Those of one run.
#[derive(Default)]
pub(crate) struct Observers {
    all: ReplicaMap<Observer>,
    /// The highest block that had been shown to anyone, at each read so far.
    revealed: BTreeMap<Moment, Height>,
    last_call: u64,
}

struct Observer {
    machine: Machine,
    site: ReplicaId,
    source: Option<ReplicaId>,
    cut_until: Moment,
    /// The open reads, each with the height that it must find, and whether it is linearizable.
    reads: BTreeMap<CallId, (Height, bool)>,
    /// Whether it has answered a linearizable read since everything was healed.
    has_served: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Pause,
    StallWorker,
    Isolate,
    /// For longer than it may answer alone.
    IsolateForLong,
    /// The first takes a copy of the disk, and the second puts that back.
    Restore,
    Wipe,
    PowerLoss,
    Kill,
}

/// An entry of the event queue.
pub(crate) enum Step {
    Read,
    Fault,
    Deliver(Box<Envelope>),
}

impl Observers {
    /// The hardship that the voters of this seed suffer meanwhile.
    pub(crate) fn companion(seed: u64) -> Option<Hardship> {
        use Hardship::{LongPause, LostMajority, RestoredMemory};
        [LongPause, LostMajority, RestoredMemory].get(seed as usize % 6).copied()
    }

    pub(crate) fn draw(voters: usize, rng: &mut Rng) -> Self {
        let (mut all, mut last) = (ReplicaMap::default(), None);
        for id in [7, 12, 31].map(ReplicaId).into_iter().take(1 + rng.index(3)) {
            let site = ReplicaId(rng.index(voters) as u8);
            let source = rng.pick(&[None, Some(site), last.replace(id)]);
            let (machine, cut_until, reads) = Default::default();
            all.insert(id, Observer { machine, site, source, cut_until, reads, has_served: false });
        }
        Self { all, ..Self::default() }
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        self.all.ids().iter()
    }

    pub(crate) fn machine(&self, id: ReplicaId) -> Option<&Machine> {
        Some(&self.all.get(id)?.machine)
    }

    pub(crate) fn machine_mut(&mut self, id: ReplicaId) -> Option<&mut Machine> {
        Some(&mut self.all.get_mut(id)?.machine)
    }

    /// Whether an observer is at either end of a message.
    pub(crate) fn exchange(&self, Envelope { route, .. }: &Envelope) -> bool {
        [route.from, route.to].iter().any(|end| self.all.ids().contains(end.replica))
    }
}

impl World {
    pub(super) fn plan_observers(&mut self) {
        for replica in self.observers.ids() {
            let joins_after = self.rng.up_to(self.scenario.storm / 2);
            self.event_queue.after(joins_after, Happening::Start { replica, life: 0 });
        }
        if self.observers.ids().next().is_some() {
            self.plan_observers_step(ms(100), Step::Read);
            self.plan_observers_step(ms(2000), Step::Fault);
        }
    }

    fn plan_observers_step(&mut self, pause_max: Duration, step: Step) {
        let pause = self.rng.up_to(pause_max);
        self.event_queue.after(pause, Happening::Blow(Blow::Observers(step)));
    }

    pub(super) fn step_observers(&mut self, step: Step) {
        let id = self.rng.pick(&Vec::from_iter(self.observers.ids()));
        match step {
            Step::Deliver(envelope) => {
                self.tell(envelope.route.to.replica, Event::Message(*envelope))
            }
            Step::Read => {
                self.plan_observers_step(ms(100), Step::Read);
                self.read_at_observer(id);
            }
            Step::Fault if self.nemesis.is_retired() => {
                self.replicas().for_each(|site| self.network.heal(site, site));
            }
            Step::Fault => {
                self.plan_observers_step(ms(2000), Step::Fault);
                self.strike_observer(id);
            }
        }
    }

    pub(crate) fn start_observer(&mut self, id: ReplicaId) -> Checked {
        let config = Config {
            id,
            incarnation: Incarnation(self.rng.any()),
            entropy: self.rng.bytes(),
            signer: Box::new(|claim, _| panic!("an observer signed {claim:?}")),
            verifier: self.keys.clone(),
            supported_rules: RulesSet::KNOWN,
            tuning: Tuning {
                source: self.observers.all[id].source,
                ..self.scenario.tuning.clone()
            },
        };
        let (clock, machine) = (self.clock(id, self.now()), self.machine(id));
        let (options, genesis) =
            (self.scenario.options(machine.boot), || Ok(self.genesis_ledger()));
        let (disk, boot_marker) = (machine.disk.clone(), machine.boot_marker.clone());
        let node = kestrel_node::boot(config, options, disk, boot_marker, genesis, clock)
            .or_else(|fatal| stopped(id, &fatal))?;
        let latencies = self.scenario.latencies_max.map(|limit| self.rng.up_to(limit));
        let process = Process::new(node, mpsc::channel().1, latencies, (self.now(), clock));
        self.trace.note(self.now(), format_args!("r{id} START at {}", process.final_height));
        self.machine_mut(id).process = Some(process);
        self.wake_all(id);
        Ok(())
    }

    /// Checks and passes on what one of an observer's threads has put out.
    pub(crate) fn route_from_observer(&mut self, id: ReplicaId, work: Work) -> Checked {
        if let Work::Execution(ExecutionWork::Job(ExecutionJob::Finalize(blocks))) = &work {
            blocks.iter().try_for_each(|it| self.chain.check_final(id, &it.executed.header))?;
        }
        match work {
            Work::Send(envelope) => self.send(envelope),
            Work::Reply(reply) => self.check_observers_reply(id, &reply)?,
            Work::Notice(notice) => self.trace.note(self.now(), format_args!("r{id} {notice:?}")),
            work => self.enqueue(id, work),
        }
        Ok(())
    }

    pub(crate) fn send_on_observer_link(&mut self, envelope: Envelope) {
        let (now, all) = (self.now(), &self.observers.all);
        let ends = [envelope.route.from.replica, envelope.route.to.replica];
        if ends.iter().filter_map(|id| all.get(*id)).any(|it| now < it.cut_until) {
            return;
        }
        let sites = ends.map(|id| all.get(id).map_or(id, |it| it.site));
        for arrival in self.network.arrivals(sites.into(), now, &mut self.rng).into_iter().flatten()
        {
            let step = Step::Deliver(Box::new(envelope.clone()));
            self.event_queue.at(arrival, Happening::Blow(Blow::Observers(step)));
        }
    }

    /// How many blocks the observers have yet to archive, and how many of them have yet to serve.
    pub(crate) fn observers_debt(&self) -> (u64, u64) {
        let (mut blocks, mut unready) = (0, 0);
        for (id, Observer { machine, has_served, .. }) in self.observers.all.iter() {
            let status = self.status(id);
            blocks +=
                self.chain.height().above(status.as_ref().map_or(Height(0), |it| it.archived));
            blocks +=
                machine.process.as_ref().map_or(0, |it| it.node.history.extent().missing_blocks);
            unready += u64::from(!has_served || status.is_none_or(|it| !it.serving));
        }
        (blocks, unready)
    }

    fn read_at_observer(&mut self, id: ReplicaId) {
        let (now, revealed) = (self.now(), self.answers.revealed());
        let Observers { all, revealed: earlier, last_call } = &mut self.observers;
        earlier.insert(now, revealed);
        let long_ago = earlier.range(..now.saturating_sub(STALENESS_MAX)).next_back();
        let (freshness, floor) = self.rng.pick(&[
            (Freshness::Linearizable, revealed),
            (Freshness::AtLeast(revealed), revealed),
            (Freshness::AtLeast(Height(0)), long_ago.map_or(Height(0), |(_, height)| *height)),
        ]);
        // Once it has served, the cluster must be left to come to rest.
        if all[id].machine.process.is_some() && !all[id].has_served {
            *last_call += 1;
            let call = CallId(*last_call);
            all[id].reads.insert(call, (floor, freshness == Freshness::Linearizable));
            self.tell(id, Event::Read(call, freshness));
        }
    }

    fn check_observers_reply(&mut self, id: ReplicaId, reply: &Reply) -> Checked {
        self.trace.note(self.now(), format_args!("r{id} {reply:?}"));
        let observer = &mut self.observers.all[id];
        let read = observer.reads.remove(&reply.call());
        ensure!(read.is_some(), NeverLost, "{reply:?} answers no open call of observer {id}");
        let (&Reply::Readable(_, height), Some((floor, is_linearizable))) = (reply, read) else {
            return Ok(());
        };
        observer.has_served |= is_linearizable && matches!(self.phase, Phase::Calm(_));
        self.answers.check_readable(&self.chain, floor, height)?;
        let client = self.rng.pick(&self.clients.ids());
        self.read_at(id, height, client)
    }

    fn strike_observer(&mut self, id: ReplicaId) {
        use Fault::*;
        let all = [Pause, StallWorker, Isolate, IsolateForLong, Restore, Wipe, PowerLoss, Kill];
        let (until, kind) = (self.now() + self.outage(), self.rng.pick(&all));
        self.trace.note(self.now(), format_args!("r{id} FAULT {kind:?} until {until:?}"));
        let Observer { machine, cut_until, reads, .. } = &mut self.observers.all[id];
        let Some(process) = &mut machine.process else { return };
        match kind {
            Pause => return WorkerThread::ALL.into_iter().for_each(|it| process.stall(it, until)),
            StallWorker => return process.stall(self.rng.pick(&WorkerThread::WORKERS), until),
            Isolate => return *cut_until = until,
            IsolateForLong => {
                return *cut_until = until.min(self.event_queue.now() + ms(1000)) + STALENESS_MAX;
            }
            Restore if machine.backup.is_none() => return machine.back_up(),
            Restore => machine.restore(false),
            Wipe => machine.replace_disk(SimDisk::new(), Loss::Emptied),
            PowerLoss | Kill => {}
        }
        (machine.process, machine.lives) = (None, machine.lives + 1);
        if kind == PowerLoss {
            machine.reboot();
            machine.disk.lose_power(self.rng.any());
        }
        reads.clear();
        self.event_queue.at(until, Happening::Start { replica: id, life: machine.lives });
    }
}

/// No fault of an observer's gives it a reason to stop.
pub(crate) fn stopped<T>(id: ReplicaId, fatal: &Fatal) -> Checked<T> {
    Promise::KeepsRunning.broken(format!("observer {id} stopped: {fatal}"))
}
