//! Member banks as they are in production: the real client's [`Protocol`] at one end of each
//! stream, and the gateway's real [`Session`](kestrel_admission::Session) at the other. This module
//! stands in for what lies between: connections, handshakes and the thread that serves members.
//!
//! Its host carries the [`Step`]s on its own event queue, takes the [`Submitted`] batches to its
//! replicas, and brings back their replies and their statuses.

mod port;

use std::{
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use kestrel_api::pb;
use kestrel_client::{
    Completion, Options, Trouble,
    protocol::{Command, Event, Protocol, Shared, Sink},
};
use kestrel_types::{ClientId, ReplicaId, Request};

use self::port::StreamId;
pub(crate) use self::port::{Port, Submitted};
use crate::{
    cpu::{Costs, Cpu},
    event_queue::{EventQueue, Moment},
};

/// TCP's, TLS's and HTTP/2's, before the gateway begins to work on a connection.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

/// An entry of the host's event queue.
pub(crate) struct Step(StepKind);

enum StepKind {
    Wake {
        client: usize,
    },
    ToClient {
        client: usize,
        gateway: ReplicaId,
        stream: StreamId,
        event: Box<Event>,
    },
    ToGateway {
        gateway: ReplicaId,
        stream: StreamId,
        packet: Packet,
    },
    KeepAlive {
        gateway: ReplicaId,
        stream: StreamId,
    },
    /// The thread that serves members is free for the next stream.
    Turn {
        gateway: ReplicaId,
    },
}

enum Packet {
    Connect {
        client: usize,
        id: ClientId,
        delay: Duration,
    },
    HandshakeDone,
    /// This stream takes the place of another on the same connection.
    Reopen {
        old: StreamId,
    },
    Message(pb::SubmitRequest),
    Close,
}

struct Client {
    id: ClientId,
    /// One way, to each replica.
    delays: Vec<Duration>,
    shared: Arc<Shared>,
    protocol: Protocol,
    streams: Vec<Option<StreamId>>,
    wake_at: Option<Moment>,
}

/// The members' clients, and the client port of each replica.
pub(crate) struct Members {
    clock: ProcessClock,
    clients: Vec<Client>,
    pub(crate) ports: Vec<Port>,
    streams_opened: u64,
    handshakes: u64,
    sink: Sink,
    /// The ends of all requests, with the tags that they were submitted with.
    pub(crate) completions: mpsc::Receiver<Completion>,
    /// For the host to take.
    pub(crate) submitted: Vec<Submitted>,
}

/// Turns moments into the instants that the client counts in.
#[derive(Clone, Copy)]
struct ProcessClock(Instant);

impl Members {
    pub(crate) fn new(replicas: usize, costs: Costs) -> Self {
        #[expect(
            clippy::disallowed_methods,
            reason = "only differences of instants have an effect"
        )]
        let clock = ProcessClock(Instant::now());
        let (ended, completions) = mpsc::channel();
        let sink = move |all: &[Completion]| all.iter().for_each(|one| _ = ended.send(one.clone()));
        Self {
            clock,
            clients: Vec::new(),
            ports: (0..replicas as u8).map(|id| Port::new(ReplicaId(id), costs)).collect(),
            streams_opened: 0,
            handshakes: 0,
            sink: Arc::new(sink),
            completions,
            submitted: Vec::new(),
        }
    }

    /// Starts a client that is `delays` away from the replicas. `spread` is random in 0..1. Without
    /// a `deadline` it never gives up.
    pub(crate) fn join<H: From<Step>>(
        &mut self,
        id: ClientId,
        delays: Vec<Duration>,
        (spread, deadline): (f64, Option<Duration>),
        event_queue: &mut EventQueue<H>,
    ) {
        let deadline = deadline.unwrap_or(Duration::from_hours(24));
        let options = Options { deadline, queued_max: usize::MAX, ..Options::default() };
        let shared = Arc::new(Shared::new(options, Arc::default()));
        let now = self.clock.at(event_queue.now());
        let protocol = Protocol::new(now, shared.clone(), &vec![true; delays.len()], spread);
        let streams = vec![None; delays.len()];
        self.clients.push(Client { id, delays, shared, protocol, streams, wake_at: None });
        self.wake(self.clients.len() - 1, event_queue.now(), event_queue);
    }

    pub(crate) fn submit<H: From<Step>>(
        &mut self,
        client: usize,
        (request, tag): (Request, u64),
        event_queue: &mut EventQueue<H>,
    ) {
        let (Client { id, shared, .. }, now) = (&self.clients[client], event_queue.now());
        let is_news = shared.enqueue(self.clock.at(now), &self.sink, id.number, request, tag);
        if is_news.expect("the queue has no bound") {
            self.wake(client, now, event_queue);
        }
    }

    pub(crate) fn port(&mut self, gateway: ReplicaId) -> &mut Port {
        &mut self.ports[gateway.index()]
    }

    /// How often clients gave up on the replica that they were using.
    pub(crate) fn failovers(&self) -> u64 {
        self.clients.iter().map(|client| client.shared.failovers()).sum()
    }

    /// How many handshakes the replicas were asked for.
    pub(crate) fn handshakes(&self) -> u64 {
        self.handshakes
    }

    /// `cpus` are the replicas', by id.
    pub(crate) fn step<H: From<Step>>(
        &mut self,
        Step(step): Step,
        cpus: &mut [Cpu],
        event_queue: &mut EventQueue<H>,
    ) {
        let now = event_queue.now();
        match step {
            StepKind::Wake { client } => {
                if self.clients[client].wake_at.take_if(|at| *at == now).is_some() {
                    self.poll(client, event_queue);
                }
            }
            StepKind::ToClient { client, gateway, stream, event } => {
                let Client { protocol, streams, .. } = &mut self.clients[client];
                if streams[gateway.index()] == Some(stream) {
                    protocol.handle(self.clock.at(now), gateway, *event);
                    self.poll(client, event_queue);
                }
            }
            StepKind::ToGateway { gateway, stream, packet } => {
                self.port(gateway).receive(stream, packet, &mut cpus[gateway.index()], event_queue);
            }
            StepKind::KeepAlive { gateway, stream } => {
                self.port(gateway).keep_alive(stream, event_queue)
            }
            StepKind::Turn { gateway } => {
                let (port, cpu) = (&mut self.ports[gateway.index()], &mut cpus[gateway.index()]);
                port.take_turn(cpu, &mut self.submitted, event_queue);
            }
        }
    }

    fn poll<H: From<Step>>(&mut self, client: usize, event_queue: &mut EventQueue<H>) {
        let Client { id, delays, protocol, streams, .. } = &mut self.clients[client];
        let mut commands = Vec::new();
        let wake_at = protocol.poll(self.clock.at(event_queue.now()), &mut commands);
        for (gateway, command) in commands {
            let (slot, delay) = (&mut streams[gateway.index()], delays[gateway.index()]);
            let mut send = |stream, delay, packet| {
                event_queue
                    .after(delay, Step(StepKind::ToGateway { gateway, stream, packet }).into());
            };
            match (command, *slot) {
                (Command::Send(message), Some(open)) => send(open, delay, Packet::Message(message)),
                (Command::Reopen, Some(old)) => {
                    self.streams_opened += 1;
                    let stream = *slot.insert(StreamId(self.streams_opened));
                    send(stream, delay, Packet::Reopen { old });
                }
                (Command::Send(_) | Command::Reopen, None) => {}
                (command @ (Command::HangUp | Command::Dial), _) => {
                    slot.take().into_iter().for_each(|open| send(open, delay, Packet::Close));
                    if matches!(command, Command::Dial) {
                        self.streams_opened += 1;
                        self.handshakes += 1;
                        let stream = *slot.insert(StreamId(self.streams_opened));
                        let after = delay * (2 * HANDSHAKE_ROUND_TRIPS + 1);
                        send(stream, after, Packet::Connect { client, id: *id, delay });
                    }
                }
            }
        }
        if let Some(at) = wake_at {
            // The instant that it names must have passed by then.
            self.wake(client, self.clock.moment(at) + Duration::from_nanos(1), event_queue);
        }
    }

    fn wake<H: From<Step>>(&mut self, client: usize, at: Moment, event_queue: &mut EventQueue<H>) {
        let (wake_at, at) = (&mut self.clients[client].wake_at, at.max(event_queue.now()));
        if wake_at.is_none_or(|planned| at < planned) {
            *wake_at = Some(at);
            event_queue.at(at, Step(StepKind::Wake { client }).into());
        }
    }
}

impl Step {
    /// The replica whose process takes this step, unless a client does.
    pub(crate) fn gateway(&self) -> Option<ReplicaId> {
        match self.0 {
            StepKind::Wake { .. } | StepKind::ToClient { .. } => None,
            StepKind::ToGateway { gateway, .. }
            | StepKind::KeepAlive { gateway, .. }
            | StepKind::Turn { gateway } => Some(gateway),
        }
    }
}

impl ProcessClock {
    fn at(self, moment: Moment) -> Instant {
        self.0 + moment
    }

    fn moment(self, instant: Instant) -> Moment {
        instant - self.0
    }
}

fn reset() -> Event {
    Event::Closed(Trouble::Unreachable("the connection was reset".into()))
}
