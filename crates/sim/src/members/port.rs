//! One replica's client port. As in the server, one thread serves all streams in turn, so when it
//! is short of CPU, keep-alives are late.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kestrel_api::{Problem, pb};
use kestrel_client::protocol::Event;
use kestrel_gateway::{Conditions, SendInterval, Session, Taken, turned_away};
use kestrel_replica::{CallId, Reply, Retry, Status, Submission};
use kestrel_types::{Answer, Batch, ClientId, KeyId, MemberId, ReplicaId};

use super::{Epoch, Packet, Step, StepKind, reset};
use crate::{
    agenda::{Agenda, Moment},
    cpu::{Costs, Cpu, Thread},
};

/// The ids of members' calls start here, clear of those that a host makes itself.
const FIRST_CALL: u64 = 1 << 60;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StreamId(pub(super) u64);

/// A batch for a replica.
pub(crate) struct Submitted {
    pub(crate) gateway: ReplicaId,
    pub(crate) call: CallId,
    pub(crate) batch: Batch,
    pub(crate) submission: Submission,
}

pub(crate) struct Port {
    id: ReplicaId,
    costs: Costs,
    clock: Epoch,
    /// `None` while the process is down.
    status: Option<Status>,
    send_interval: SendInterval,
    /// Of the members whose weight is not one.
    pub(crate) weights: BTreeMap<MemberId, u32>,
    streams: BTreeMap<StreamId, Stream>,
    /// The streams that wait for the thread. A turn is on the agenda while there are any.
    ready: VecDeque<StreamId>,
    calls: BTreeMap<CallId, (StreamId, Taken)>,
    next_call: u64,
}

struct Stream {
    client: usize,
    id: ClientId,
    delay: Duration,
    session: Session,
    unread: VecDeque<pb::SubmitRequest>,
    finished: VecDeque<(Taken, Result<Vec<Answer>, Problem>)>,
    /// Whether it is to get a response even if no batch has finished.
    has_news: bool,
    is_open: bool,
    /// It ends once all is read. A real replica may notice sooner, but need not.
    is_cancelled: bool,
    is_ready: bool,
    keep_alive_at: Option<Moment>,
}

impl Port {
    pub(super) fn new(id: ReplicaId, costs: Costs, clock: Epoch) -> Self {
        let (weights, streams, ready, calls) = Default::default();
        let (send_interval, next_call) = (SendInterval::new(clock.0), FIRST_CALL);
        Self {
            id,
            costs,
            clock,
            status: None,
            send_interval,
            weights,
            streams,
            ready,
            calls,
            next_call,
        }
    }

    /// The replica runs, and has this to say of itself.
    pub(crate) fn publish<H: From<Step>>(&mut self, status: Status, agenda: &mut Agenda<H>) {
        let serving = status.serving_set();
        if self.status.replace(status).is_some_and(|old| old.serving_set() != serving) {
            for id in Vec::from_iter(self.streams.keys().copied()) {
                self.rouse(id, agenda, |stream| stream.has_news = true);
            }
        }
    }

    /// The replica's process is gone. Its clients hear of that only if the machine `resets` their
    /// connections.
    pub(crate) fn close<H: From<Step>>(&mut self, resets: bool, agenda: &mut Agenda<H>) {
        let gone = std::mem::replace(self, Self::new(self.id, self.costs, self.clock));
        for (id, stream) in gone.streams.into_iter().filter(|_| resets) {
            self.tell((id, stream.client), agenda.now() + stream.delay, reset(), agenda);
        }
    }

    /// Whether the call came from a member's stream.
    pub(crate) fn made(&self, call: CallId) -> bool {
        call.0 >= FIRST_CALL
    }

    pub(crate) fn reply<H: From<Step>>(&mut self, reply: Reply, agenda: &mut Agenda<H>) {
        let is_abandoned = matches!(reply, Reply::Retry(_, Retry::Abandoned));
        let (call, end) = match reply {
            Reply::Answered(call, answers) => (call, Ok(answers)),
            Reply::Retry(call, retry) => (call, Err(turned_away(retry))),
            Reply::Readable(..) => unreachable!("streams carry no reads"),
        };
        let (id, taken) = self.calls.remove(&call).expect("a call gets one reply");
        assert!(!is_abandoned || !self.streams.contains_key(&id), "its caller still waits");
        self.rouse(id, agenda, |stream| stream.finished.push_back((taken, end)));
    }

    pub(super) fn receive<H: From<Step>>(
        &mut self,
        id: StreamId,
        packet: Packet,
        cpu: &mut Cpu,
        agenda: &mut Agenda<H>,
    ) {
        let now = agenda.now();
        match packet {
            Packet::Connect { client, delay, .. } if self.status.is_none() => {
                self.tell((id, client), now + delay, reset(), agenda);
            }
            Packet::Connect { client, id: owner, delay } => {
                self.streams.insert(id, Stream::new(client, owner, delay));
                let done = cpu.charge(now, Thread::Handshakes, self.costs.handshake);
                let (gateway, packet) = (self.id, Packet::HandshakeDone);
                agenda.at(done, Step(StepKind::ToGateway { gateway, stream: id, packet }).into());
            }
            Packet::Reopen { old } => {
                let Some(&Stream { client, id: owner, delay, .. }) = self.streams.get(&old) else {
                    return;
                };
                self.rouse(old, agenda, |stream| stream.is_cancelled = true);
                self.streams
                    .insert(id, Stream { is_open: true, ..Stream::new(client, owner, delay) });
            }
            Packet::HandshakeDone => self.rouse(id, agenda, |_| {}),
            Packet::Message(message) => self.rouse(id, agenda, |it| it.unread.push_back(message)),
            Packet::Close => _ = self.streams.remove(&id),
        }
    }

    pub(super) fn keep_alive<H: From<Step>>(&mut self, id: StreamId, agenda: &mut Agenda<H>) {
        let (now, Some(stream)) = (agenda.now(), self.streams.get_mut(&id)) else { return };
        stream.keep_alive_at = None;
        if stream.session.keep_alive_at().is_some_and(|at| at <= self.clock.at(now)) {
            self.rouse(id, agenda, |stream| stream.has_news = true);
        } else {
            self.plan_keep_alive(id, agenda);
        }
    }

    /// Serves the stream that has waited longest, as soon as the thread is free.
    pub(super) fn take_turn<H: From<Step>>(
        &mut self,
        cpu: &mut Cpu,
        submitted: &mut Vec<Submitted>,
        agenda: &mut Agenda<H>,
    ) {
        if cpu.free_at(Thread::Members) <= agenda.now()
            && let Some(id) = self.ready.pop_front()
            && self.streams.contains_key(&id)
        {
            let is_queued_again = !self.ready.is_empty();
            self.serve(id, cpu, submitted, agenda);
            if !is_queued_again {
                return;
            }
        }
        if !self.ready.is_empty() {
            agenda
                .at(cpu.free_at(Thread::Members), Step(StepKind::Turn { gateway: self.id }).into());
        }
    }

    fn serve<H: From<Step>>(
        &mut self,
        id: StreamId,
        cpu: &mut Cpu,
        submitted: &mut Vec<Submitted>,
        agenda: &mut Agenda<H>,
    ) {
        let (now, costs) = (self.clock.at(agenda.now()), self.costs);
        let connections = self.streams.len() as u32;
        let stream = self.streams.get_mut(&id).expect("only an open stream is served");
        let (mut cost, mut events) = (Duration::ZERO, Vec::new());
        let weight = self.weights.get(&stream.id.member).copied().unwrap_or(1);
        stream.is_ready = false;
        if !std::mem::replace(&mut stream.is_open, true) {
            events.push(Event::Opened);
        }
        let mut is_over = false;
        while !is_over
            && let Some(message) = stream.unread.pop_front_if(|_| stream.session.has_room())
        {
            cost += costs.member_message;
            stream.has_news |= stream.session.receive(&message);
            is_over = stream.session.end_turn();
            for batch in message.batches {
                cost += costs.batch + costs.request * batch.requests.len() as u32;
                let call = CallId(self.next_call);
                self.next_call += 1;
                self.send_interval.count(stream.id.member, batch.requests.len());
                self.calls.insert(call, (id, stream.session.take(now, &batch)));
                let requests = kestrel_api::requests(batch.requests).expect("the client checks");
                let client = ClientId { number: batch.client, ..stream.id };
                let batch = Batch { client, key: KeyId(1), requests };
                let submission = Submission::new(call, &batch).weighted(weight);
                let submission = submission.while_wanted(stream.session.interest());
                submitted.push(Submitted { gateway: self.id, call, batch, submission });
            }
        }
        if stream.is_cancelled && stream.unread.is_empty() {
            cpu.charge(agenda.now(), Thread::Members, cost);
            self.streams.remove(&id);
            return;
        }
        if std::mem::take(&mut stream.has_news) || !stream.finished.is_empty() {
            while let Some((taken, end)) = stream.finished.pop_front() {
                cost += costs.batch + costs.request * end.as_ref().map_or(0, Vec::len) as u32;
                if !stream.session.finish(taken, end) {
                    break;
                }
            }
            let conditions = Conditions {
                status: self.status.as_ref().expect("the process runs"),
                monotonic: agenda.now(),
                weight,
                send_interval: self.send_interval.get(now),
                connections,
            };
            cost += costs.member_message;
            events.push(Event::Response(stream.session.respond(now, conditions)));
            stream.session.end_turn();
        }
        let arrival = cpu.charge(agenda.now(), Thread::Members, cost) + stream.delay;
        let (client, has_more) = (
            stream.client,
            !stream.finished.is_empty() || !stream.unread.is_empty() && stream.session.has_room(),
        );
        events.into_iter().for_each(|event| self.tell((id, client), arrival, event, agenda));
        self.plan_keep_alive(id, agenda);
        if has_more {
            self.rouse(id, agenda, |_| {});
        }
    }

    /// Changes a stream, if it is still open, and queues it for the thread.
    fn rouse<H: From<Step>>(
        &mut self,
        id: StreamId,
        agenda: &mut Agenda<H>,
        change: impl FnOnce(&mut Stream),
    ) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        change(stream);
        if !std::mem::replace(&mut stream.is_ready, true) {
            if self.ready.is_empty() {
                agenda.after(Duration::ZERO, Step(StepKind::Turn { gateway: self.id }).into());
            }
            self.ready.push_back(id);
        }
    }

    fn plan_keep_alive<H: From<Step>>(&mut self, id: StreamId, agenda: &mut Agenda<H>) {
        let stream = self.streams.get_mut(&id).expect("the stream is open");
        if let (None, Some(at)) = (stream.keep_alive_at, stream.session.keep_alive_at()) {
            let at = *stream.keep_alive_at.insert(self.clock.moment(at));
            agenda.at(at, Step(StepKind::KeepAlive { gateway: self.id, stream: id }).into());
        }
    }

    fn tell<H: From<Step>>(
        &self,
        (stream, client): (StreamId, usize),
        arrival: Moment,
        event: Event,
        agenda: &mut Agenda<H>,
    ) {
        let step = StepKind::ToClient { client, gateway: self.id, stream, event: Box::new(event) };
        agenda.at(arrival, Step(step).into());
    }
}

impl Stream {
    fn new(client: usize, id: ClientId, delay: Duration) -> Self {
        Self {
            client,
            id,
            delay,
            session: Session::default(),
            unread: VecDeque::new(),
            finished: VecDeque::new(),
            has_news: false,
            is_open: false,
            is_cancelled: false,
            is_ready: false,
            keep_alive_at: None,
        }
    }
}
