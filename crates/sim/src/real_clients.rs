//! The production client under the nemesis. In every seed the first clients also send requests
//! through it, under the same client numbers as they use by hand in [`clients`](crate::clients).
//!
//! Nobody tells it which replicas are well. It must find a gateway that settles each request by the
//! protocol alone, and tell its application exactly once what some gateway has answered.

use std::{collections::BTreeMap, mem, time::Duration};

use kestrel_admission::AdmissionControl;
use kestrel_client::{Completion, Decision, Error};
use kestrel_replica::{Event, Reply, Status};
use kestrel_types::{Answer, Batch, ClientId, ReplicaId, Request, codec};

use crate::{
    Mark,
    clients::{Call, ErrandId},
    cpu::{Costs, Cpu},
    event_queue::Moment,
    machine::Death,
    members::{Members, Port, Step, Submitted},
    process::WorkerThread,
    rng::ms,
    violation::{Checked, Promise, ensure},
    world::{Happening, World},
};

/// How many of the clients have one.
const REAL_CLIENTS_MAX: usize = 2;
/// One with this many requests open is given no more of its own accord.
const OPEN_MAX: usize = 16;
/// How often the server looks at its replica's status.
const STATUS_INTERVAL: Duration = ms(5);
/// The client's deadline where a request may be told for ever to try again. Elsewhere it has none.
const DEADLINE: Duration = ms(3000);

/// The real clients, the replicas' client ports, and what is open between them.
pub(crate) struct RealClients {
    members: Members,
    ids: Vec<ClientId>,
    /// By replica. Work costs nothing here.
    cpus: Vec<Cpu>,
    ports: Vec<PortState>,
    open: BTreeMap<ErrandId, Open>,
}

#[derive(Default)]
struct PortState {
    status_due: Moment,
    /// What has reached it while its process is paused.
    held: Vec<Step>,
}

/// A request that its application waits for.
struct Open {
    client: usize,
    request: Request,
    /// What gateways have answered to it, all of which the oracle has passed.
    answers: Vec<Answer>,
}

impl Open {
    /// Whether it was told what may stay true however often it is sent.
    fn may_never_end(&self) -> bool {
        self.answers.iter().any(|it| matches!(it, Answer::OverBound | Answer::HistoryMissing))
    }
}

impl From<Step> for Happening {
    fn from(step: Step) -> Self {
        Self::Members(step)
    }
}

impl RealClients {
    pub(crate) fn new(replicas: usize) -> Self {
        Self {
            members: Members::new(replicas, Costs::default()),
            ids: Vec::new(),
            cpus: (0..replicas).map(|_| Cpu::new(1)).collect(),
            ports: (0..replicas).map(|_| PortState::default()).collect(),
            open: BTreeMap::new(),
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.ids.len()
    }

    pub(crate) fn has_room(&self, client: usize) -> bool {
        client < self.count()
            && self.open.values().filter(|open| open.client == client).count() < OPEN_MAX
    }

    /// How many requests up to `last` are open. Unless `all` is healed, the history or the free
    /// range that one waits for may be out of reach.
    pub(crate) fn open_requests(&self, last: ErrandId, all: bool) -> u64 {
        self.open.range(..=last).filter(|(_, open)| all || !open.may_never_end()).count() as u64
    }

    /// Takes note of what a gateway answers on a stream.
    pub(crate) fn overhear(&mut self, batch: &Batch, answers: &[Answer]) {
        for open in self.open.values_mut().filter(|open| self.ids[open.client] == batch.client) {
            let own = batch.requests.iter().zip(answers).filter(|(it, _)| **it == open.request);
            open.answers.extend(own.map(|(_, answer)| *answer));
        }
    }
}

impl World {
    /// Starts each of them at some distance from each replica.
    pub(crate) fn start_real_clients(&mut self) {
        let has_deadline = self.scenario.has_tight_limits() || self.scenario.history_expires();
        // The part of the client that follows the roster needs the API.
        let count = if self.changes_voters() { 0 } else { REAL_CLIENTS_MAX };
        for id in self.clients.ids().into_iter().take(count) {
            let delays = self.replicas().map(|_| self.rng.up_to(self.scenario.delay_max));
            let (delays, spread) = (delays.collect(), self.rng.fraction());
            let deadline = has_deadline.then_some(DEADLINE);
            self.real_clients.members.join(id, delays, (spread, deadline), &mut self.event_queue);
            self.real_clients.ids.push(id);
        }
    }

    pub(crate) fn submit_through_real_client(&mut self, client: usize, request: Request) {
        let errand = self.clients.next_errand();
        let RealClients { members, open, .. } = &mut self.real_clients;
        members.submit(client, (request.clone(), errand.0), &mut self.event_queue);
        open.insert(errand, Open { client, request, answers: Vec::new() });
    }

    /// Takes a step of a client or of a port, and passes on what comes of it.
    pub(crate) fn step_members(&mut self, step: Step) -> Checked {
        self.take_step(step);
        while let Ok(completion) = self.real_clients.members.completions.try_recv() {
            self.check_completion(completion)?;
        }
        Ok(())
    }

    fn take_step(&mut self, step: Step) {
        if let Some(gateway) = step.gateway() {
            let process = self.machines[gateway.index()].process.as_ref();
            let is_paused =
                process.is_some_and(|it| it.is_stalled(WorkerThread::Replica, self.now()));
            let held = &mut self.real_clients.ports[gateway.index()].held;
            if is_paused || !held.is_empty() {
                return held.push(step);
            }
        }
        let RealClients { members, cpus, .. } = &mut self.real_clients;
        let failovers = members.failovers();
        members.step(step, cpus, &mut self.event_queue);
        if members.failovers() > failovers {
            self.marks.hit(Mark::ClientFailedOver);
        }
        for Submitted { gateway, submission } in mem::take(&mut members.submitted) {
            let batch = codec::decode(submission.bytes()).expect("it was just encoded");
            self.process(gateway).calls.insert(submission.call(), Call::OnStream(batch));
            self.tell(gateway, Event::Submit(submission));
            if self.rng.chance(0.3) {
                let is_last = self.rng.chance(0.3);
                self.tell(gateway, Event::Beat { is_last });
            }
        }
    }

    pub(crate) fn port(&mut self, replica: ReplicaId) -> &mut Port {
        self.real_clients.members.port(replica)
    }

    /// The memory that a replica's admission control counts.
    pub(crate) fn admitted_bytes(&self, replica: ReplicaId) -> usize {
        let admission = &self.real_clients.members.ports[replica.index()].admission;
        admission.as_ref().map_or(0, AdmissionControl::bytes)
    }

    /// Gives the port a reply that the oracle has passed.
    pub(crate) fn reply_to_port(&mut self, gateway: ReplicaId, reply: Reply) {
        self.real_clients.members.port(gateway).reply(reply, &mut self.event_queue);
    }

    /// The replica has started or has run, so its port runs too.
    pub(crate) fn tend_port(&mut self, replica: ReplicaId) {
        let now = self.now();
        if self.real_clients.ports[replica.index()].status_due <= now {
            self.real_clients.ports[replica.index()].status_due = now + STATUS_INTERVAL;
            // A port's clock is the event queue's.
            let status = Status { at: now, ..self.status(replica).expect("it is running") };
            self.real_clients.members.port(replica).publish(
                status,
                &self.scenario.tuning,
                &mut self.event_queue,
            );
        }
        // Such a pause makes a client's time-out grow to 30 s. In all other runs it must do without resets.
        if self.pause_beyond_timeout().is_some() {
            self.real_clients.members.port(replica).reset_half_open(&mut self.event_queue);
        }
        self.release_held(replica);
    }

    /// A machine that loses power tells its clients nothing while it is down.
    pub(crate) fn close_port(&mut self, replica: ReplicaId, death: Death) {
        self.real_clients
            .members
            .port(replica)
            .close(death == Death::Process, &mut self.event_queue);
        self.real_clients.ports[replica.index()].status_due = Moment::ZERO;
        self.release_held(replica);
    }

    fn release_held(&mut self, replica: ReplicaId) {
        for step in mem::take(&mut self.real_clients.ports[replica.index()].held) {
            self.take_step(step);
        }
    }

    fn check_completion(&mut self, Completion { tag, result }: Completion) -> Checked {
        let Some(open) = self.real_clients.open.get(&ErrandId(tag)) else {
            return Promise::NeverLost.broken(format!("{result:?} ends no open request"));
        };
        let (client, request) = (open.client, open.request.clone());
        self.trace.note(self.now(), format_args!("client {client} {request:?} ends: {result:?}"));
        let answer = match result {
            Ok(Decision { outcome, place }) => Some(Answer::Final(outcome, place)),
            Err(Error::Conflict) => Some(Answer::Conflict),
            Err(Error::TooOld) => Some(Answer::TooOld),
            Err(Error::Suspended) => Some(Answer::Suspended),
            Err(Error::Retired) => Some(Answer::Retired),
            Err(Error::Unknown(_)) if open.may_never_end() => None,
            Err(Error::Unknown(_)) => {
                self.marks.hit(Mark::ClientDeadline);
                self.real_clients.members.submit(client, (request, tag), &mut self.event_queue);
                return Ok(());
            }
            Err(error) => return Promise::NeverLost.broken(format!("{request:?} ends in {error}")),
        };
        let answers = &open.answers;
        let is_true = answer.is_none_or(|answer| answers.contains(&answer));
        ensure!(is_true, OnlyFinal, "{request:?} ends in {answer:?}, but was answered {answers:?}");
        self.real_clients.open.remove(&ErrandId(tag));
        Ok(())
    }
}
