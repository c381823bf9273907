//! Does for each replica what the server does in production, and charges for it.

use std::{sync::Arc, time::Duration};

use kestrel_replica::{
    ArchiveJob, Command, Envelope, Event, ExecutionJob, FinalBlocks, LogJob, Message, Reply,
    SnapshotJob, WriteId,
};
use kestrel_transport::Output;
use kestrel_types::{Block, Digest, FinalBlock, Finality, Height, Record, ReplicaId};

use super::{Cluster, Snapshots, packets::Fate};
use crate::{
    cpu::Thread,
    event_queue::Moment,
    members::{Step, Submitted},
    rng::ms,
};

/// How often the server looks at its replica's status.
const STATUS_INTERVAL: Duration = ms(5);
/// What a message takes on a link, besides the blocks or batches in it.
const MESSAGE_OVERHEAD_BYTES: usize = 200;

pub(super) enum Happening {
    Event(usize, Box<Event>),
    /// The protocol's thread takes a turn.
    Run(usize),
    /// A thread has done the work that led to these commands.
    Obey(usize, Vec<Command>),
    /// A site's transport may have something to send.
    Transmit(usize),
    /// What a peer's transport sent arrives.
    Packets(usize, ReplicaId, Output),
    Fate(usize, Fate),
    /// A site's resolver is free for the next batch.
    Lookup(usize),
    /// A site's executor has spent this much CPU time on a block.
    Applied(usize, Duration),
    Members(Step),
}

impl From<Step> for Happening {
    fn from(step: Step) -> Self {
        Self::Members(step)
    }
}

/// The size at which a real history ends its answer to a pull of a range. Without a range it sends six times that.
const PULL_BYTES: usize = 4 << 20;

impl Cluster {
    pub(super) fn step(&mut self, happening: Happening) {
        match happening {
            Happening::Event(site, _)
            | Happening::Run(site)
            | Happening::Obey(site, _)
            | Happening::Transmit(site)
            | Happening::Packets(site, ..)
                if self.sites[site].halted => {}
            Happening::Event(site, event) => {
                self.sites[site].events.push(*event);
                self.run_replica(site);
            }
            Happening::Run(site) => {
                if self.sites[site].due.take_if(|due| *due == self.now).is_some() {
                    self.run_replica(site);
                }
            }
            Happening::Obey(site, all) => all.into_iter().for_each(|one| self.obey(site, one)),
            Happening::Fate(site, fate) => self.learn_fate(site, fate),
            Happening::Lookup(site) => self.look_up(site),
            Happening::Applied(site, cost) => {
                let site = &mut self.sites[site];
                site.execution_cpu += cost;
                site.replica.record_execution_cpu(site.execution_cpu);
            }
            Happening::Transmit(site) => self.transmit(site),
            Happening::Packets(site, from, output) => self.receive_packets(site, from, output),
            Happening::Members(step) => {
                self.members.step(step, &mut self.cpus, &mut self.event_queue);
                for Submitted { gateway, submission } in std::mem::take(&mut self.members.submitted)
                {
                    self.tell(gateway.index(), Event::Submit(submission));
                }
                self.collect_answers();
            }
        }
    }

    pub(super) fn deliver_at(&mut self, moment: Moment, site: usize, event: Event) {
        self.event_queue.at(moment, Happening::Event(site, Box::new(event)));
    }

    pub(super) fn wake(&mut self, site: usize, moment: Moment) {
        let moment = moment.max(self.now).max(self.cpus[site].free_at(Thread::Protocol));
        if self.sites[site].due.is_none_or(|due| moment < due) {
            self.sites[site].due = Some(moment);
            self.event_queue.at(moment, Happening::Run(site));
        }
    }

    fn run_replica(&mut self, id: usize) {
        let (now, clock, costs) = (self.now, self.clock(), self.setup.costs);
        let site = &mut self.sites[id];
        if now < self.cpus[id].free_at(Thread::Protocol) {
            return self.wake(id, now);
        }
        let mut cost = Duration::ZERO;
        for event in site.events.drain(..) {
            cost += match event {
                Event::Message(_) => costs.peer_message,
                Event::Submit(_) => costs.batch,
                Event::Executed(..) => costs.block,
                _ => Duration::ZERO,
            };
            site.replica.handle(clock, event);
        }
        let commands = site.replica.poll(clock);
        let written = commands.iter().filter_map(|command| match command {
            Command::Send(it) if !it.message.is_signal() => Some(it.route.to.replica),
            _ => None,
        });
        site.writes += kestrel_types::ReplicaSet::from_iter(written).len() as u64;
        let sends = commands.iter().filter(|command| matches!(command, Command::Send(_))).count();
        let done =
            self.cpus[id].charge(now, Thread::Protocol, cost + costs.peer_message * sends as u32);
        if !commands.is_empty() {
            self.event_queue.at(done, Happening::Obey(id, commands));
        }
        if site.status_due <= now {
            site.status_due = now + STATUS_INTERVAL;
            let port = self.members.port(ReplicaId(id as u8));
            port.publish(site.replica.status(clock), &self.setup.tuning, &mut self.event_queue);
        }
        let deadline = site.replica.deadline();
        if deadline < Duration::MAX {
            self.wake(id, deadline);
        }
    }

    fn obey(&mut self, id: usize, command: Command) {
        let site = &mut self.sites[id];
        match command {
            Command::Send(envelope) => self.carry(envelope),
            Command::Reply(reply) => self.reply(id, reply),
            Command::Log(LogJob::Write(write, records)) => self.sync(id, write, &records),
            Command::Log(LogJob::Trust(write)) => self.sync(id, write, &[]),
            Command::Execute(ExecutionJob::Execute(block)) => self.execute(id, block),
            Command::Execute(ExecutionJob::Rollback(to)) => {
                site.headers.truncate(to.0 as usize + 1)
            }
            Command::Execute(ExecutionJob::Finalize(blocks)) => {
                self.members.port(ReplicaId(id as u8)).on_final(self.now, &blocks)
            }
            Command::Execute(ExecutionJob::ProveGlobals(height)) => {
                let proof = self.results.closings[&site.headers[height.0 as usize].id()];
                self.tell(id, Event::GlobalsProved(Box::new(proof)));
            }
            Command::Archive(job) => self.archive(id, job),
            Command::Snapshot(SnapshotJob::Fetch(..)) => self.fetch_snapshot(id),
            Command::Notice(notice) => self.notices.push((id, notice)),
            Command::Halt(_) => self.kill(id),
            _ => {}
        }
    }

    /// A snapshot is of the newest final block.
    fn fetch_snapshot(&mut self, id: usize) {
        let (snapshots, newest) = (self.sites[id].snapshots, self.longest_history().last());
        let finality = snapshots.and(newest).and_then(|block| {
            let (header, certificate) = (block.executed.header, block.certificate.clone()?);
            Some(Box::new(Finality { header, descendants: Vec::new(), certificate }))
        });
        let fetched_at = self.now + snapshots.map_or(Duration::ZERO, |it| it.fetch_time);
        self.deliver_at(fetched_at, id, Event::SnapshotFetched(finality));
    }

    fn install_snapshot(&mut self, id: usize, height: Height) {
        let history = self.longest_history()[..height.0 as usize].to_vec();
        let site = &mut self.sites[id];
        site.headers.truncate(1);
        site.headers.extend(history.iter().map(|block| block.executed.header));
        site.history = history;
        let Snapshots { load_time, accounts, .. } = site.snapshots.expect("it has fetched one");
        let loaded_at = self.cpus[id].charge(self.now, Thread::Execution, load_time);
        self.deliver_at(loaded_at, id, Event::Accounts(accounts));
        self.tell(id, Event::Archived(height));
    }

    fn longest_history(&self) -> &[FinalBlock] {
        self.sites.iter().map(|it| &it.history).max_by_key(|it| it.len()).expect("there are sites")
    }

    fn sync(&mut self, id: usize, write: WriteId, records: &[Record]) {
        let site = &mut self.sites[id];
        let bytes =
            |record: &Record| if let Record::Block(it) = record { it.bytes.len() } else { 0 };
        let written = self.cpus[id].charge(self.now, Thread::Log, self.setup.costs.block);
        let stored = site.store(written, records.iter().map(bytes).sum());
        site.synced_at = site.synced_at.max(stored + site.sync_time);
        let synced_at = site.synced_at;
        self.deliver_at(synced_at, id, Event::Synced(write));
    }

    fn execute(&mut self, id: usize, block: Block) {
        let site = &mut self.sites[id];
        let mut executed = self.results.execute(block, &site.headers);
        site.headers.push(executed.header);
        if site.corrupt {
            Arc::make_mut(&mut executed).header.state = Digest([1; 32]);
        }
        let transfers = executed.body.requests().map(|(_, it)| it.operation.transfers().len());
        let (transfers, costs) = (transfers.sum::<usize>(), self.setup.costs);
        let (applying, hashing) = costs.stages(transfers);
        let cost = costs.block + site.request_time * transfers as u32 + applying;
        let batches = executed.body.batches.len() as u32;
        let cost = cost + costs.execute_block + costs.execute_batch * batches;
        let mut applied = self.cpus[id].charge(self.now, Thread::Execution, cost);
        if !costs.core_wait.is_zero() {
            self.event_queue.at(applied, Happening::Applied(id, cost));
            applied += self.rng.up_to(costs.core_wait);
        }
        let done = self.cpus[id].charge(applied, Thread::Hashing, hashing);
        self.deliver_at(done, id, Event::Executed(executed, Default::default()));
    }

    fn archive(&mut self, id: usize, job: ArchiveJob) {
        let (now, site, costs) = (self.now, &mut self.sites[id], self.setup.costs);
        match job {
            ArchiveJob::Append(blocks) => {
                site.history.extend(blocks.iter().cloned());
                let height = Height(site.history.len() as u64);
                let requests: usize = blocks.iter().map(|block| block.executed.effects.len()).sum();
                let cost = costs.block + costs.archive * requests as u32;
                let done = self.cpus[id].charge(now, Thread::Archive, cost);
                self.deliver_at(done, id, Event::Archived(height));
            }
            ArchiveJob::SkipTo(snapshot) => self.install_snapshot(id, snapshot.header.height),
            ArchiveJob::Resolve(batch) => {
                self.members.port(ReplicaId(id as u8)).on_resolving(batch.call);
                self.queue_lookup(id, batch);
            }
            ArchiveJob::Serve(route, after, through) => {
                let end = through.map_or(usize::MAX, |it| it.0 as usize);
                let usual = if through.is_some() { PULL_BYTES } else { 6 * PULL_BYTES };
                let bytes_max =
                    self.sites[route.to.replica.index()].downlink.map_or(usize::MAX, |_| usual);
                let (run, mut bytes) =
                    (self.sites[id].history.iter().take(end).skip(after.0 as usize), 0);
                let run = run.take_while(move |block| {
                    let has_room = bytes < bytes_max;
                    bytes += block.executed.block.bytes.len();
                    has_room
                });
                let blocks = run.clone().map(|block| block.executed.block.clone()).collect();
                let certificates = run.filter_map(|block| block.certificate.clone()).collect();
                let run = FinalBlocks { after, blocks, certificates };
                self.carry(route.carry(Message::FinalBlocks(run)));
            }
            _ => {}
        }
    }

    fn reply(&mut self, id: usize, reply: Reply) {
        let port = self.members.port(ReplicaId(id as u8));
        let Some(reply) = port.reply(reply, &mut self.event_queue) else { return };
        let earlier = self.calls[reply.call().0 as usize].reply.replace((reply, self.now));
        assert!(earlier.is_none(), "a call gets one reply");
    }

    /// Signals have a connection of their own, and so pass whatever queues on the link.
    fn carry(&mut self, envelope: Envelope) {
        let (from, to) = (envelope.route.from.replica.index(), envelope.route.to.replica.index());
        if self.setup.packets.is_some() && !envelope.message.is_bulk() {
            return self.send_in_packets(from, &envelope);
        }
        let is_broken = self.sites[from].unreachable.contains(&to);
        if is_broken || self.sites[from].cut_off || self.sites[to].cut_off {
            return;
        }
        let mut arrival = self.now + self.setup.delays.one_way(from, to);
        if !envelope.message.is_signal() {
            if self.sites[from].sends_only_signals
                || self.sites[to].hears_only_signals
                || size(&envelope.message) > self.sites[to].hears_bytes_max
            {
                return;
            }
            let bytes = size(&envelope.message);
            self.sites[to].received_bytes += (bytes - MESSAGE_OVERHEAD_BYTES) as u64;
            let sent = match envelope.message.is_bulk() && self.sites[to].downlink.is_some() {
                true => self.sites[from].send_bulk(self.now, bytes),
                false => self.sites[from].send(self.now, bytes),
            };
            let sent = sent.max(self.sites[to].receive(self.now, bytes));
            arrival += (sent - self.now) + self.sites[to].jam;
        }
        self.deliver_at(arrival, to, Event::Message(envelope));
    }
}

fn size(message: &Message) -> usize {
    let payload = match message {
        Message::FinalBlocks(run) => run.blocks.iter().map(|block| block.bytes.len()).sum(),
        Message::RecoveryRound(_) => 0,
        other => other.payload_bytes() as usize,
    };
    MESSAGE_OVERHEAD_BYTES + payload
}
