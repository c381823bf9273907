//! The production [`Transport`] between the replicas, driven as the server's `peers` module drives
//! it. A third of the seeds send all but bulk messages this way.
//!
//! Its two carriers are stand-ins on the run's [`Network`], and suffer all of that one's faults:
//! `streams` for TCP, and `paths` for QUIC's datagrams. The `audit` holds the transport to its own
//! promise, and the other oracles see what the replicas make of its delays and losses.
//!
//! Left out: congestion control, which the timed simulation runs. Estimates are drawn at random.

mod audit;
mod paths;
mod streams;

use std::{collections::BTreeMap, time::Duration};

use kestrel_replica::{Envelope, Event};
use kestrel_transport::{Class, Output, Transport};
use kestrel_types::{REPLICAS_MAX, ReplicaId, ReplicaSet};

use self::{
    paths::{Datagram, PathEnd},
    streams::{Stream, StreamId},
};
use crate::{
    Marks,
    event_queue::{EventQueue, Moment, NEVER},
    machine::Machine,
    network::Network,
    process::WorkerThread,
    rng::{Rng, ms},
    violation::Checked,
    world::{Happening, World},
};

/// The share of the seeds that run the transport.
const SEEDS_SHARE: f64 = 1.0 / 3.0;
/// Connections open and close at these reviews, which stand for the server's timers and backoff.
const REVIEW_INTERVAL_MAX: Duration = ms(100);
/// The server gives up on a connection that is silent for this long.
const SILENCE_MAX: Duration = ms(2000);

/// An entry of the event queue.
pub(crate) enum LinkStep {
    Review,
    Poll(ReplicaId),
    Read(StreamId),
    Datagram(Box<Datagram>),
}

/// Every replica's transport, and the connections between them.
pub(crate) struct Links {
    rng: Rng,
    /// The chance of each of the carriers' own faults, at each review during the storm.
    fault_chance: f64,
    uplink_bytes_per_second: u64,
    /// By replica, while its process runs.
    hosts: Vec<Option<Host>>,
    streams: BTreeMap<StreamId, Stream>,
    /// How many connections of either kind have been opened.
    opened: u64,
    /// By sender and receiver: until when a firewall drops datagrams, and lets streams pass.
    udp_blocked_until: [[Moment; REPLICAS_MAX]; REPLICAS_MAX],
}

/// What one process has.
struct Host {
    life: u32,
    /// The transport's time zero.
    started: Moment,
    transport: Transport,
    /// Only the newest [`LinkStep::Poll`] counts.
    due: Option<Moment>,
    /// Its process does nothing until then.
    paused_until: Moment,
    /// Until then the replica's inbox has no room.
    full_until: Moment,
    /// By peer and class: the stream that it writes to, and the last that it accepted.
    outbound: [[Option<StreamId>; 2]; REPLICAS_MAX],
    inbound: [[Option<StreamId>; 2]; REPLICAS_MAX],
    paths: [Option<PathEnd>; REPLICAS_MAX],
}

/// What the links may touch of the rest of the run.
struct Surroundings<'a> {
    now: Moment,
    is_stormy: bool,
    network: &'a mut Network,
    event_queue: &'a mut EventQueue<Happening>,
    marks: &'a mut Marks,
    /// For the replicas.
    events: Vec<(ReplicaId, Event)>,
}

impl World {
    /// Whether a message goes through the transport.
    pub(crate) fn is_for_transport(&self, envelope: &Envelope) -> bool {
        self.transports.is_some() && !envelope.message.is_bulk()
    }

    pub(crate) fn send_by_transport(&mut self, envelope: &Envelope) {
        let links = self.transports.as_mut().expect("this seed runs the transport");
        links.follow(&self.machines, self.event_queue.now());
        links.send(envelope, &mut self.event_queue);
    }

    pub(crate) fn step_links(&mut self, step: LinkStep) -> Checked {
        let Some(links) = &mut self.transports else { return Ok(()) };
        let mut around = Surroundings {
            now: self.event_queue.now(),
            is_stormy: !self.nemesis.is_retired(),
            network: &mut self.network,
            event_queue: &mut self.event_queue,
            marks: &mut self.marks,
            events: Vec::new(),
        };
        links.follow(&self.machines, around.now);
        links.step(step, &mut around)?;
        around.events.into_iter().for_each(|(replica, event)| self.tell(replica, event));
        Ok(())
    }
}

impl Links {
    /// `None` if this seed sends its messages as they are. The dice are the links' own, so that such
    /// a seed is the same with or without this module.
    pub(crate) fn draw(seed: u64, replicas: usize) -> Option<Self> {
        let mut rng = Rng::new(seed ^ u64::from_le_bytes(*b"datagram"));
        let is_chosen = rng.chance(SEEDS_SHARE);
        let blocked_share = rng.pick(&[0.0, 0.0, 0.0, 0.2, 1.0]);
        let mut block = || if rng.chance(blocked_share) { NEVER } else { Moment::ZERO };
        is_chosen.then(|| [(); _].map(|()| [(); _].map(|()| block()))).map(|blocked| Self {
            udp_blocked_until: blocked,
            fault_chance: rng.pick(&[0.0, 0.002, 0.01]),
            uplink_bytes_per_second: rng.pick(&[125_000_000, 125_000_000, 500_000]),
            hosts: (0..replicas).map(|_| None).collect(),
            streams: BTreeMap::new(),
            opened: 0,
            rng,
        })
    }

    /// Takes note of the processes that have died, started or been paused.
    fn follow(&mut self, machines: &[Machine], now: Moment) {
        for (id, machine) in (0..).map(ReplicaId).zip(machines) {
            let slot = &mut self.hosts[id.index()];
            if slot.take_if(|host| host.life != machine.lives).is_some() {
                self.streams.values_mut().for_each(|stream| stream.abandon(id));
            }
            let Some(process) = &machine.process else { continue };
            let host = slot.get_or_insert_with(|| Host {
                life: machine.lives,
                started: now,
                transport: Transport::new(
                    id,
                    ReplicaSet::first(machines.len()),
                    self.uplink_bytes_per_second,
                ),
                due: None,
                paused_until: Moment::ZERO,
                full_until: Moment::ZERO,
                outbound: Default::default(),
                inbound: Default::default(),
                paths: Default::default(),
            });
            // Only a pause of the whole process stalls that lane.
            host.paused_until = process.paces[WorkerThread::Replica as usize].stalled_until;
        }
    }

    /// The message leaves with the others of this moment.
    fn send(&mut self, envelope: &Envelope, event_queue: &mut EventQueue<Happening>) {
        let (from, to) = (envelope.route.from.replica, envelope.route.to.replica);
        let class = if envelope.message.is_signal() { Class::Signal } else { Class::Ordered };
        let (now, message) = (event_queue.now(), envelope.encode());
        let host = self.hosts[from.index()].as_mut().expect("only a running replica sends");
        if let Some(id) = host.outbound[to.index()][class as usize] {
            self.streams.get_mut(&id).expect("an end is open").audit.sent(now, message.clone());
        }
        host.transport.send(now - host.started, to, class, message.into());
        host.poll_by(from, now, event_queue);
    }

    fn step(&mut self, step: LinkStep, around: &mut Surroundings<'_>) -> Checked {
        match step {
            LinkStep::Review => self.review(around)?,
            LinkStep::Poll(id) => {
                let host = self.hosts[id.index()].as_mut();
                if host.and_then(|host| host.due.take_if(|due| *due == around.now)).is_some() {
                    self.poll(id, around);
                }
            }
            LinkStep::Read(stream) => self.read(stream, around)?,
            LinkStep::Datagram(datagram) => self.receive(datagram, around)?,
        }
        Ok(())
    }

    fn review(&mut self, around: &mut Surroundings<'_>) -> Checked {
        let interval = self.rng.up_to(REVIEW_INTERVAL_MAX);
        around.event_queue.after(interval, Happening::Links(LinkStep::Review));
        let ids = (0..self.hosts.len() as u8).map(ReplicaId);
        for id in ids.clone() {
            // The server never changes a stream while the transport holds output for it.
            self.poll(id, around);
            let spell = self.draw_fault(around);
            if let Some((host, until)) = self.hosts[id.index()].as_mut().zip(spell) {
                host.full_until = until;
            }
        }
        for stream in Vec::from_iter(self.streams.keys().copied()) {
            self.review_stream(stream, around)?;
        }
        for from in ids.clone() {
            for to in ids.clone().filter(|to| *to != from) {
                self.dial(from, to, around);
                self.review_path(from, to, around);
            }
        }
        Ok(())
    }

    /// Sends whatever a transport has ready.
    fn poll(&mut self, id: ReplicaId, around: &mut Surroundings<'_>) {
        let Some(host) = self.awake(id, around.now) else { return };
        let outputs = host.transport.poll(around.now - host.started);
        if let Some(deadline) = host.transport.deadline() {
            host.poll_by(id, (host.started + deadline).max(around.now), around.event_queue);
        }
        for output in outputs {
            match output {
                Output::Stream { to, class, number, message } => {
                    self.write((id, to, class), (number, message), around);
                }
                Output::Datagram { to, bytes } => self.transmit(id, to, bytes, around),
            }
        }
    }

    /// The host of a replica that runs and is not paused.
    fn awake(&mut self, id: ReplicaId, now: Moment) -> Option<&mut Host> {
        self.hosts[id.index()].as_mut().filter(|host| host.paused_until <= now)
    }

    /// Whether two replicas could complete a handshake now.
    fn can_talk(&mut self, one: ReplicaId, other: ReplicaId, around: &Surroundings<'_>) -> bool {
        [(one, other), (other, one)].into_iter().all(|(from, to)| {
            self.awake(from, around.now).is_some() && around.network.passes(from, to, around.now)
        })
    }

    /// The end of a fault that begins now, if one does.
    fn draw_fault(&mut self, around: &Surroundings<'_>) -> Option<Moment> {
        let begins = around.is_stormy && self.rng.chance(self.fault_chance);
        begins.then(|| around.now + self.rng.spread(ms(50), 2 * SILENCE_MAX))
    }
}

impl Host {
    fn poll_by(&mut self, id: ReplicaId, moment: Moment, event_queue: &mut EventQueue<Happening>) {
        if self.due.is_none_or(|due| moment < due) {
            self.due = Some(moment);
            event_queue.at(moment, Happening::Links(LinkStep::Poll(id)));
        }
    }
}
