//! One replica's client port and its admission control. As in the server, one thread serves all streams
//! in turn, so when it is short of CPU, keep-alives are late.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kestrel_admission::{AdmissionControl, Cost, Offer, Refusal, Session, Taken, turned_away};
use kestrel_api::{Problem, pb};
use kestrel_client::protocol::Event;
use kestrel_replica::{CallId, Interest, Reply, Retry, Status, Submission, Tuning};
use kestrel_types::{Answer, Batch, ClientId, FinalBlock, Identity, KeyId, ReplicaId, TimelineId};

use super::{Packet, Step, StepKind, reset};
use crate::{
    cpu::{Costs, Cpu, Thread},
    event_queue::{EventQueue, Moment},
    scenario::CLUSTER,
};

/// The ids of members' calls start here, clear of those that a host makes itself.
const FIRST_CALL: u64 = 1 << 60;
/// The silence after which a client's kernel sends a TCP keep-alive, as `kestrel_client` sets it.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StreamId(pub(super) u64);

/// A batch for a replica.
pub(crate) struct Submitted {
    pub(crate) gateway: ReplicaId,
    pub(crate) submission: Submission,
}

pub(crate) struct Port {
    id: ReplicaId,
    costs: Costs,
    /// `None` while the process is down.
    pub(crate) admission: Option<AdmissionControl>,
    streams: BTreeMap<StreamId, Stream>,
    /// The streams that wait for the thread. A turn is on the event queue while there are any.
    ready: VecDeque<StreamId>,
    calls: BTreeMap<CallId, (StreamId, Taken)>,
    next_call: u64,
    /// The connections that a power cut ended before their first response, and when it came.
    half_open: Vec<(StreamId, Stream, Moment)>,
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
    /// Whether any response has been sent on its connection.
    has_responded: bool,
    /// It ends once all is read that can be. A real replica may notice sooner, but need not.
    is_cancelled: bool,
    is_ready: bool,
    keep_alive_at: Option<Moment>,
}

impl Port {
    pub(super) fn new(id: ReplicaId, costs: Costs) -> Self {
        let (streams, ready, calls, half_open) = Default::default();
        Self { id, costs, admission: None, streams, ready, calls, next_call: FIRST_CALL, half_open }
    }

    /// The replica runs, and has this to say of itself.
    pub(crate) fn publish<H: From<Step>>(
        &mut self,
        status: Status,
        tuning: &Tuning,
        event_queue: &mut EventQueue<H>,
    ) {
        let (serving, status) = (status.serving_set(), Arc::new(status));
        let admission =
            self.admission.get_or_insert_with(|| AdmissionControl::new(status.clone(), tuning));
        let is_news = admission.status().serving_set() != serving;
        let is_recovered = admission.status().timeline != status.timeline;
        admission.on_status(status);
        if is_recovered {
            // As in the server, a stream ends with its timeline.
            for (id, stream) in std::mem::take(&mut self.streams) {
                self.tell(
                    (id, stream.client),
                    event_queue.now() + stream.delay,
                    reset(),
                    event_queue,
                );
            }
        }
        if is_news {
            for id in Vec::from_iter(self.streams.keys().copied()) {
                self.rouse(id, event_queue, |stream| stream.has_news = true);
            }
        }
    }

    /// The timeline that it gives a batch which names none.
    pub(crate) fn timeline(&self) -> TimelineId {
        self.admission.as_ref().map_or(TimelineId::FIRST, |it| it.status().timeline.id(CLUSTER))
    }

    /// Decides on a batch that comes outside a stream. `None` if the process is down.
    pub(crate) fn admit(
        &mut self,
        now: Moment,
        call: CallId,
        batch: &Batch,
    ) -> Option<Result<Submission, Refusal>> {
        let offer = Offer::new(call, batch, Interest::default());
        Some(self.admission.as_mut()?.admit(now, &offer))
    }

    pub(crate) fn on_final(&mut self, now: Moment, blocks: &[FinalBlock]) {
        let Some(admission) = &mut self.admission else { return };
        for executed in blocks.iter().map(|block| &block.executed) {
            let costs = Vec::from_iter(executed.body.batches.iter().map(Cost::of));
            admission.on_final_block(now, executed.header.time, &costs);
        }
    }

    pub(crate) fn on_resolving(&mut self, call: CallId) {
        self.admission.iter_mut().for_each(|admission| admission.on_resolving(call));
    }

    /// The replica's process is gone. Its clients hear of that only if the machine `resets` their
    /// connections.
    pub(crate) fn close<H: From<Step>>(&mut self, resets: bool, event_queue: &mut EventQueue<H>) {
        let gone = std::mem::replace(self, Self::new(self.id, self.costs));
        self.half_open = gone.half_open;
        for (id, stream) in gone.streams {
            if resets {
                self.tell(
                    (id, stream.client),
                    event_queue.now() + stream.delay,
                    reset(),
                    event_queue,
                );
            } else if !stream.has_responded {
                self.half_open.push((id, stream, event_queue.now()));
            }
        }
    }

    /// The machine resumes from a snapshot with this port in it. The clients' ends of its streams are gone.
    pub(crate) fn resume(&mut self, past: &mut Self) {
        (self.admission, self.next_call) = (past.admission.take(), past.next_call);
        self.calls = std::mem::take(&mut past.calls);
    }

    #[cfg(test)]
    pub(crate) fn has_unanswered_stream(&self) -> bool {
        self.streams.values().any(|stream| !stream.has_responded)
    }

    /// The machine is back, and resets each half-open connection when its next packet comes. That is
    /// a TCP keep-alive, or a retransmission, whose pauses double and so may be as long as the outage.
    /// This waits for both. A connection that has had a response is left to the client's own time-out.
    pub(crate) fn reset_half_open<H: From<Step>>(&mut self, event_queue: &mut EventQueue<H>) {
        let now = event_queue.now();
        for (id, stream, cut_at) in std::mem::take(&mut self.half_open) {
            let arrival = now + (now - cut_at) + PROBE_INTERVAL + 2 * stream.delay;
            self.tell((id, stream.client), arrival, reset(), event_queue);
        }
    }

    /// Takes every reply of the replica's. Gives it back unless its call came from a stream.
    pub(crate) fn reply<H: From<Step>>(
        &mut self,
        reply: Reply,
        event_queue: &mut EventQueue<H>,
    ) -> Option<Reply> {
        self.admission.iter_mut().for_each(|admission| admission.on_reply(reply.call()));
        if reply.call().0 < FIRST_CALL {
            return Some(reply);
        }
        let is_abandoned = matches!(reply, Reply::Retry(_, Retry::Abandoned));
        let (call, end) = match reply {
            Reply::Answered(call, answers) => (call, Ok(answers)),
            Reply::Retry(call, retry) => (call, Err(turned_away(retry))),
            Reply::Readable(..) => unreachable!("streams carry no reads"),
        };
        let (id, taken) = self.calls.remove(&call).expect("a call gets one reply");
        assert!(!is_abandoned || !self.streams.contains_key(&id), "its caller still waits");
        self.rouse(id, event_queue, |stream| stream.finished.push_back((taken, end)));
        None
    }

    pub(super) fn receive<H: From<Step>>(
        &mut self,
        id: StreamId,
        packet: Packet,
        cpu: &mut Cpu,
        event_queue: &mut EventQueue<H>,
    ) {
        let now = event_queue.now();
        match packet {
            Packet::Connect { client, delay, .. } if self.admission.is_none() => {
                self.tell((id, client), now + delay, reset(), event_queue);
            }
            Packet::Connect { client, id: owner, delay } => {
                self.streams.insert(id, Stream::new(client, owner, delay, self.timeline()));
                let done = cpu.charge(now, Thread::Handshakes, self.costs.handshake);
                let (gateway, packet) = (self.id, Packet::HandshakeDone);
                event_queue
                    .at(done, Step(StepKind::ToGateway { gateway, stream: id, packet }).into());
            }
            Packet::Reopen { old } => {
                let Some(&Stream { client, id: owner, delay, has_responded, .. }) =
                    self.streams.get(&old)
                else {
                    return;
                };
                self.rouse(old, event_queue, |stream| stream.is_cancelled = true);
                self.streams.insert(
                    id,
                    Stream {
                        is_open: true,
                        has_responded,
                        ..Stream::new(client, owner, delay, self.timeline())
                    },
                );
            }
            Packet::HandshakeDone => self.rouse(id, event_queue, |_| {}),
            Packet::Message(message) => {
                self.rouse(id, event_queue, |it| it.unread.push_back(message))
            }
            Packet::Close => _ = self.streams.remove(&id),
        }
    }

    pub(super) fn keep_alive<H: From<Step>>(
        &mut self,
        id: StreamId,
        event_queue: &mut EventQueue<H>,
    ) {
        let (now, Some(stream)) = (event_queue.now(), self.streams.get_mut(&id)) else { return };
        stream.keep_alive_at = None;
        if stream.session.keep_alive_at().is_some_and(|at| at <= now) {
            self.rouse(id, event_queue, |stream| stream.has_news = true);
        } else {
            self.plan_keep_alive(id, event_queue);
        }
    }

    /// Serves the stream that has waited longest, as soon as the thread is free.
    pub(super) fn take_turn<H: From<Step>>(
        &mut self,
        cpu: &mut Cpu,
        submitted: &mut Vec<Submitted>,
        event_queue: &mut EventQueue<H>,
    ) {
        if cpu.free_at(Thread::Members) <= event_queue.now()
            && let Some(id) = self.ready.pop_front()
            && self.streams.contains_key(&id)
        {
            let is_queued_again = !self.ready.is_empty();
            self.serve(id, cpu, submitted, event_queue);
            if !is_queued_again {
                return;
            }
        }
        if !self.ready.is_empty() {
            event_queue
                .at(cpu.free_at(Thread::Members), Step(StepKind::Turn { gateway: self.id }).into());
        }
    }

    fn serve<H: From<Step>>(
        &mut self,
        id: StreamId,
        cpu: &mut Cpu,
        submitted: &mut Vec<Submitted>,
        event_queue: &mut EventQueue<H>,
    ) {
        let (now, costs) = (event_queue.now(), self.costs);
        let connections = self.streams.len() as u32;
        let stream = self.streams.get_mut(&id).expect("only an open stream is served");
        let (mut cost, mut events) = (Duration::ZERO, Vec::new());
        let admission = self.admission.as_mut().expect("the process runs");
        stream.is_ready = false;
        if !std::mem::replace(&mut stream.is_open, true) {
            events.push(Event::Opened);
        }
        let mut is_over = false;
        loop {
            while let Some(verdict) = stream.session.admit(now, admission) {
                match verdict {
                    Ok((taken, submission)) => {
                        self.calls.insert(submission.call(), (id, taken));
                        submitted.push(Submitted { gateway: self.id, submission });
                    }
                    Err(refusal) => assert!(
                        !matches!(refusal, Refusal::Load(_))
                            || !admission.status().is_serving_at(now),
                        "a client that keeps to its credit was refused for load"
                    ),
                }
            }
            let may_read = !is_over && stream.session.has_room();
            let Some(message) = stream.unread.pop_front_if(|_| may_read) else { break };
            let work =
                |batch: &pb::Batch| costs.batch + costs.request * batch.request_count() as u32;
            cost += costs.member_message + message.batches.iter().map(work).sum();
            let call = || {
                self.next_call += 1;
                CallId(self.next_call)
            };
            stream.session.receive(now, message, call).expect("the client checks");
            is_over = stream.session.end_turn();
        }
        if stream.is_cancelled && (stream.unread.is_empty() || stream.session.is_waiting()) {
            cpu.charge(event_queue.now(), Thread::Members, cost);
            self.streams.remove(&id);
            return;
        }
        // As in the server, a stream reads what it has before it replies.
        let has_input = !stream.unread.is_empty() && stream.session.has_room();
        if std::mem::take(&mut stream.has_news)
            || stream.session.has_news()
            || !stream.finished.is_empty() && !has_input
        {
            while let Some((taken, end)) = stream.finished.pop_front() {
                cost += costs.batch + costs.request * end.as_ref().map_or(0, Vec::len) as u32;
                if !stream.session.finish(taken, end) {
                    break;
                }
            }
            cost += costs.member_message;
            events.push(Event::Response(stream.session.respond(now, admission, connections)));
            stream.session.end_turn();
            stream.has_responded = true;
        }
        let arrival = cpu.charge(event_queue.now(), Thread::Members, cost) + stream.delay;
        let (client, has_more) = (
            stream.client,
            !stream.finished.is_empty() || !stream.unread.is_empty() && stream.session.has_room(),
        );
        events.into_iter().for_each(|event| self.tell((id, client), arrival, event, event_queue));
        self.plan_keep_alive(id, event_queue);
        if has_more {
            self.rouse(id, event_queue, |_| {});
        }
    }

    /// Changes a stream, if it is still open, and queues it for the thread.
    fn rouse<H: From<Step>>(
        &mut self,
        id: StreamId,
        event_queue: &mut EventQueue<H>,
        change: impl FnOnce(&mut Stream),
    ) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        change(stream);
        if !std::mem::replace(&mut stream.is_ready, true) {
            if self.ready.is_empty() {
                event_queue.after(Duration::ZERO, Step(StepKind::Turn { gateway: self.id }).into());
            }
            self.ready.push_back(id);
        }
    }

    fn plan_keep_alive<H: From<Step>>(&mut self, id: StreamId, event_queue: &mut EventQueue<H>) {
        let stream = self.streams.get_mut(&id).expect("the stream is open");
        if let (None, Some(at)) = (stream.keep_alive_at, stream.session.keep_alive_at()) {
            let at = *stream.keep_alive_at.insert(at);
            event_queue.at(at, Step(StepKind::KeepAlive { gateway: self.id, stream: id }).into());
        }
    }

    fn tell<H: From<Step>>(
        &self,
        (stream, client): (StreamId, usize),
        arrival: Moment,
        event: Event,
        event_queue: &mut EventQueue<H>,
    ) {
        let step = StepKind::ToClient { client, gateway: self.id, stream, event: Box::new(event) };
        event_queue.at(arrival, Step(step).into());
    }
}

impl Stream {
    fn new(client: usize, id: ClientId, delay: Duration, timeline: TimelineId) -> Self {
        Self {
            client,
            id,
            delay,
            session: Session::new(Identity { member: id.member, key: KeyId(1) }, timeline)
                .obeying_keep_alive(true),
            unread: VecDeque::new(),
            finished: VecDeque::new(),
            has_news: false,
            is_open: false,
            has_responded: false,
            is_cancelled: false,
            is_ready: false,
            keep_alive_at: None,
        }
    }
}
