//! Does for each node what the server does in production: starts it, runs its lanes, carries its
//! work from one to another, and stops it. All of that passes under the eyes of the oracle.

use std::sync::{Arc, mpsc};

use kestrel_node::{ExecutionWork, Fatal, Work};
use kestrel_replica::{Config, Event, ExecutionJob};
use kestrel_store::SimDisk;
use kestrel_types::{Executed, Incarnation, ReplicaId, Timestamp};

use crate::{
    Mark,
    event_queue::{Moment, NEVER},
    hardship::observers,
    machine::{Death, Loss, Machine},
    nemesis::Fault,
    process::{Process, Transfer, WorkerThread},
    rng::{ms, us},
    trace::Summary,
    violation::{Checked, Promise},
    world::{EPOCH, Happening, World},
};

const DAY_US: u64 = 86_400_000_000;

impl World {
    /// Starts a replica's process on whatever its disk holds.
    pub(crate) fn start(&mut self, replica: ReplicaId) -> Checked {
        if self.observers.machine(replica).is_some() {
            return self.start_observer(replica);
        }
        let (now, machine) = (self.now(), &mut self.machines[replica.index()]);
        if machine.process.is_some() || machine.abandoned {
            return Ok(());
        }
        // The operator may rebuild a replica that miscomputed, or just start a sound release.
        if machine.taint.wrong_headers && self.rng.chance(0.3) {
            machine.replace_disk(SimDisk::new(), Loss::Emptied);
        }
        // A machine that starts a process is no longer paused.
        machine.raw.pause(now, now);
        let incarnation = Incarnation(self.rng.any());
        // Half start at zero, as real processes do: only there can a time in the past underflow.
        machine.monotonic_start = us((incarnation.0 % (2 * DAY_US)).saturating_sub(DAY_US));
        let (clock, machine) = (self.clock(replica, self.now()), &self.machines[replica.index()]);
        let (keys, (sign, signed)) = (self.keys.clone(), mpsc::channel());
        let config = Config {
            id: replica,
            incarnation,
            entropy: self.rng.bytes(),
            signer: Box::new(move |claim, key| {
                sign.send(*claim).expect("the process outlives its signer");
                Some(keys.sign_with(claim, replica, key?))
            }),
            verifier: self.keys.clone(),
            supported_rules: self.upgrade.start(replica),
            tuning: self.scenario.tuning.clone(),
        };
        let options = self.scenario.options(machine.boot);
        let (disk, boot_marker) = (machine.disk.clone(), machine.boot_marker.clone());
        let genesis = || Ok(self.genesis_ledger());
        let booted = kestrel_node::boot(config, options, disk, boot_marker, genesis, clock);
        self.check_retention_at_start(replica)?;
        let mut node = match booted {
            Ok(node) => node,
            Err(fatal) => return self.fail(replica, None, &fatal),
        };
        node.replica.set_creation_date(Some(Timestamp(EPOCH.as_micros() as u64)));
        self.check_rules(replica, node.execution.final_state().header())?;
        let latencies = self.scenario.latencies_max.map(|limit| self.rng.up_to(limit));
        let disk_state = node.replica.status(clock).disk_state;
        let process = Process::new(node, signed, latencies, (self.now(), clock));
        let found = (disk_state, process.final_height, process.node.history.gaps());
        self.trace.note(self.now(), format_args!("r{replica} START {found:?}"));
        if self.machines[replica.index()].forget_wrong_headers(process.final_height) {
            self.marks.hit(Mark::BackFromDivergence);
        }
        self.machines[replica.index()].process = Some(process);
        self.machines[replica.index()].note_life(incarnation, disk_state);
        self.offer_key(replica);
        self.check_start(replica)?;
        self.tend_port(replica);
        if self.machines[replica.index()].has_its_first_disk() {
            self.tell(replica, Event::Bootstrap);
        }
        self.wake_all(replica);
        for (from, to) in self.links().filter(|(from, to)| [*from, *to].contains(&replica)) {
            self.event_queue.after(self.rng.up_to(ms(100)), Happening::Reconnect { from, to });
        }
        Ok(())
    }

    /// Stops a replica at once, and plans its next start.
    pub(crate) fn kill(&mut self, replica: ReplicaId, death: Death) {
        self.trace.note(self.now(), format_args!("r{replica} DEATH of its {death:?}"));
        let outage = self.outage();
        let machine = &mut self.machines[replica.index()];
        match machine.process.take().and_then(|process| process.transfer) {
            Some(Transfer::Fetching) => self.marks.hit(Mark::CrashInSnapshotFetch),
            Some(Transfer::Installing) => self.marks.hit(Mark::CrashInSnapshotInstall),
            None => {}
        }
        machine.repair_disks();
        machine.lives += 1;
        if death == Death::Machine {
            machine.reboot();
            machine.disk.lose_power(self.rng.any());
            // A boot marker that was put on a real disk by mistake survives, in part.
            machine.boot_marker.lose_power(self.rng.any());
            if self.rng.chance(0.8) {
                machine.boot_marker = SimDisk::new();
            }
        }
        let life = machine.lives;
        self.close_port(replica, death);
        self.event_queue.after(outage, Happening::Start { replica, life });
        if self.rng.chance(self.scenario.ambush) {
            self.event_queue.after(outage / 2, Happening::Strike(replica, Fault::CrashInJob));
        }
    }

    /// A worker, or a start, has failed. That needs a reason.
    fn fail(&mut self, replica: ReplicaId, thread: Option<WorkerThread>, fatal: &Fatal) -> Checked {
        self.trace.note(self.now(), format_args!("r{replica} FATAL in {thread:?}: {fatal}"));
        let is_for_its_memory = self.may_stop_for_its_memory(replica, fatal);
        let machine = &mut self.machines[replica.index()];
        let miscomputes = machine.process.as_ref().is_some_and(|process| process.miscomputes);
        let is_damaged = machine.process.as_ref().is_some_and(|it| it.has_damaged_snapshot);
        let death = match (fatal, machine.failing) {
            (Fatal::Disk(_), Some((fault, death))) => {
                self.marks.hit(match (fault, thread) {
                    (Fault::CrashInJob, Some(_)) => Mark::CrashInJob,
                    (Fault::CrashInJob, None) => Mark::CrashInBoot,
                    _ => Mark::StoppedByDisk,
                });
                death
            }
            (Fatal::Diverged(_) | Fatal::Replay, _) if miscomputes => {
                self.marks.hit(Mark::StoppedByDivergence);
                Death::Process
            }
            // The disk has damaged a snapshot between its fetch and its load.
            (Fatal::Disk(error), _)
                if is_damaged
                    && thread == Some(WorkerThread::Execution)
                    && error.kind() == std::io::ErrorKind::InvalidData =>
            {
                Death::Process
            }
            // It was believed on its former host, since it was never trusted on the one in between.
            (Fatal::Replaced, _) if machine.is_on_former_host() => Death::Process,
            _ if is_for_its_memory => Death::Process,
            (Fatal::Upgrade(needed), _) => {
                self.on_upgrade_needed(replica, thread, *needed)?;
                Death::Process
            }
            _ => {
                return Promise::KeepsRunning.broken(format!("replica {replica} stopped: {fatal}"));
            }
        };
        // The other threads take a moment to notice, and act on what this one had reported.
        let machine = &mut self.machines[replica.index()];
        let life = machine.lives;
        if let Some((process, thread)) = machine.process.as_mut().zip(thread) {
            process.pace(thread).failed = true;
        }
        self.event_queue
            .after(self.rng.spread(us(10), ms(5)), Happening::Die { replica, life, death });
        Ok(())
    }

    pub(crate) fn run_thread(&mut self, replica: ReplicaId, thread: WorkerThread) -> Checked {
        let (now, started) = (self.now(), self.process(replica).started);
        let pace = self.process(replica).pace(thread);
        if pace.due.take_if(|due| *due == now).is_none() || pace.failed {
            return Ok(());
        }
        let until = pace.stalled_until;
        if now < until {
            self.wake_at(replica, thread, until);
            return Ok(());
        }
        let (clock, mut out) = (self.clock(replica, started), Vec::new());
        if let Some(process) =
            self.observers.machine_mut(replica).and_then(|it| it.process.as_mut())
        {
            let again = process.run(thread, clock, &mut self.rng, &mut out);
            let again = again.or_else(|fatal| observers::stopped(replica, &fatal))?;
            self.check_sightings(replica)?;
            out.into_iter().try_for_each(|work| self.route_from_observer(replica, work))?;
            self.run_again(replica, thread, again);
            return Ok(());
        }
        if thread == WorkerThread::Replica {
            self.note_excuses(replica, clock);
            self.note_contact(replica, clock);
        }
        let Machine { process, disk, failing_thread, .. } = &mut self.machines[replica.index()];
        let process = process.as_mut().expect("it is running");
        let (term, syncs_fail) = (process.term, *failing_thread == Some(thread));
        if syncs_fail {
            disk.fail_syncs();
        }
        let again = process.run(thread, clock, &mut self.rng, &mut out);
        if syncs_fail {
            disk.heal();
        }
        self.trace.absorb(u64::from(replica.0) << 32 | (thread as u64) << 24 | out.len() as u64);
        if thread == WorkerThread::Replica {
            self.note_cuts(replica);
        }
        self.check_signatures(replica, term, &out)?;
        self.check_sightings(replica)?;
        if thread == WorkerThread::Archive {
            self.check_retention(replica)?;
        }
        for work in out {
            self.observe(replica, &work)?;
            self.route(replica, work)?;
        }
        if thread == WorkerThread::Replica {
            self.tend_port(replica);
        }
        match again {
            Ok(again) => self.run_again(replica, thread, again),
            Err(fatal) => return self.fail(replica, Some(thread), &fatal),
        }
        Ok(())
    }

    fn run_again(&mut self, replica: ReplicaId, thread: WorkerThread, at: Moment) {
        self.wake_at(replica, thread, at.max(self.now() + us(1)));
        if self.process(replica).queued(thread) > 0 {
            self.wake(replica, thread);
        }
    }

    fn route(&mut self, replica: ReplicaId, work: Work) -> Checked {
        let now = self.now();
        match &work {
            Work::Execution(ExecutionWork::Job(ExecutionJob::Finalize(blocks))) => {
                self.port(replica).on_final(now, blocks)
            }
            Work::Resolve(kestrel_node::ResolveWork::Repeats(batch)) => {
                self.port(replica).on_resolving(batch.call)
            }
            _ => {}
        }
        match work {
            Work::Send(envelope) => self.send(envelope),
            Work::Reply(reply) => {
                self.trace.note(self.now(), format_args!("r{replica} {reply:?}"));
                self.receive_reply(replica, reply)?;
            }
            Work::Notice(notice) => {
                self.trace.note(self.now(), format_args!("r{replica} {notice:?}"))
            }
            Work::Replica(Event::Executed(mut executed, time_state))
                if self.process(replica).miscomputes =>
            {
                let header = &mut Arc::<Executed>::make_mut(&mut executed).header;
                self.machines[replica.index()].miscompute(header, replica);
                self.enqueue(replica, Work::Replica(Event::Executed(executed, time_state)));
            }
            work => self.enqueue(replica, work),
        }
        Ok(())
    }

    /// Puts work in the queue of the lane that it is for.
    pub(crate) fn enqueue(&mut self, replica: ReplicaId, work: Work) {
        self.trace.note(self.now(), format_args!("r{replica} {}", Summary(&work)));
        let thread = self.process(replica).queues.push(work);
        if self.process(replica).queued(thread) == 1 {
            self.wake(replica, thread);
        }
    }

    pub(crate) fn wake_all(&mut self, replica: ReplicaId) {
        WorkerThread::ALL.into_iter().for_each(|thread| self.wake(replica, thread));
    }

    fn wake(&mut self, replica: ReplicaId, thread: WorkerThread) {
        let (now, pace) = (self.now(), *self.process(replica).pace(thread));
        let moment = now + pace.delay(now, &mut self.rng);
        self.wake_at(replica, thread, moment);
    }

    fn wake_at(&mut self, replica: ReplicaId, thread: WorkerThread, moment: Moment) {
        let life = self.machine(replica).lives;
        let pace = self.process(replica).pace(thread);
        if moment < pace.due.unwrap_or(NEVER) {
            pace.due = Some(moment);
            self.event_queue.at(moment, Happening::Run { replica, life, thread });
        }
    }
}
