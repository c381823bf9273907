//! Members' programs: impatient, repetitive, and now and then wrong about a sequence number.
//!
//! Calls and replies take no time. That is the hardest case for reads, which then follow an
//! acknowledgement faster than any message between replicas can.

use std::collections::BTreeMap;

use kestrel_replica::{CallId, Event, Freshness, Reply, Retry};
use kestrel_types::{
    Admin, Answer, Batch, ClientId, Height, MemberId, Operation, ReplicaId, Request, Seq,
    TimelineId,
};

use crate::{
    Mark,
    rng::{ms, us},
    violation::{Checked, Promise, ensure},
    workload::{self, LASTING_KEY, MEMBERS},
    world::{Happening, World},
};

/// One call in this many names the first timeline, whichever its gateway is in.
const LATE_COPY_INTERVAL: u64 = 4;

/// A client with this many errands open starts no more.
const ERRANDS_MAX: usize = 12;
/// The chance at each step that the floor is raised, in a scenario that trims the history.
const TRIM_CHANCE: f64 = 0.2;
/// The chance that a real client is given a batch too, whenever a client is stirred.
const REAL_CLIENT_CHANCE: f64 = 0.3;
/// Likewise for a batch of payments with ids.
const PAYMENT_ID_CHANCE: f64 = 0.15;
/// Likewise for an offer, or answers to one.
const OFFER_CHANCE: f64 = 0.15;
/// Which of the clients acts for the operator, if there are that many.
pub(crate) const OPERATORS_CLIENT: usize = MEMBERS as usize;

/// Numbers errands in the order they began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ErrandId(pub(crate) u64);

/// What a client tries, at one replica after another, until it succeeds.
#[derive(Debug)]
enum Errand {
    /// The requests that still lack a final answer.
    Settle(Vec<Request>),
    Read(Freshness),
}

/// One attempt, which its replica owes exactly one reply.
pub(crate) enum Call {
    Direct {
        client: usize,
        errand: ErrandId,
        asked: Asked,
    },
    /// It came from a [real client](crate::real_clients).
    OnStream(Batch),
    /// It came from a [payer that uses ids](crate::payers).
    ById(Batch),
}

pub(crate) enum Asked {
    Batch(Batch),
    /// The answer must be at least this recent. `ahead` says that the replica was not, yet.
    Read {
        floor: Height,
        ahead: bool,
    },
}

struct Client {
    id: ClientId,
    home: ReplicaId,
    /// Every request that it has made, to repeat some.
    made: Vec<Request>,
    /// The highest block that it has been told of.
    token: Height,
    errands: BTreeMap<ErrandId, Errand>,
}

/// All clients.
pub(crate) struct Clients {
    all: Vec<Client>,
    last_errand: ErrandId,
    last_call: u64,
    /// How many offers they have made.
    pub(crate) offers: u64,
    /// The replicas that they try.
    pub(crate) gateways: Vec<ReplicaId>,
    /// Whether they begin errands of their own accord.
    pub(crate) restless: bool,
}

impl Clients {
    pub(crate) fn new(count: usize, gateways: Vec<ReplicaId>) -> Self {
        let client = |index: usize| Client {
            id: ClientId {
                member: MemberId((index as u64 + 1) % (MEMBERS + 1)),
                number: index as u64,
            },
            home: gateways[index * 3 % gateways.len()],
            made: Vec::new(),
            token: Height(0),
            errands: BTreeMap::new(),
        };
        let all = (0..count).map(client).collect();
        Self { all, last_errand: ErrandId(0), last_call: 0, offers: 0, gateways, restless: true }
    }

    pub(crate) fn ids(&self) -> Vec<ClientId> {
        self.all.iter().map(|client| client.id).collect()
    }

    pub(crate) fn last_errand(&self) -> ErrandId {
        self.last_errand
    }

    pub(crate) fn next_call(&mut self) -> CallId {
        self.last_call += 1;
        CallId(self.last_call)
    }

    pub(crate) fn next_errand(&mut self) -> ErrandId {
        self.last_errand.0 += 1;
        self.last_errand
    }

    /// The highest number that a client has used.
    pub(crate) fn last_seq(&self, client: ClientId) -> Seq {
        self.all[client.number as usize].made.last().map_or(Seq(0), |last| last.seq)
    }

    /// How many errands up to `last` are still open.
    pub(crate) fn open_errands(&self, last: ErrandId) -> u64 {
        self.all.iter().map(|client| client.errands.range(..=last).count() as u64).sum()
    }
}

impl World {
    /// One client does something new, and the next such step is planned.
    pub(crate) fn stir_clients(&mut self) {
        if !self.clients.restless {
            return;
        }
        let pause = self.rng.spread(us(200), self.scenario.client_pause_max);
        self.event_queue.after(pause, Happening::StirClients);
        self.trim_history();
        if self.rng.chance(PAYMENT_ID_CHANCE) {
            self.pay_by_id();
        }
        if self.rng.chance(OFFER_CHANCE) {
            self.make_or_answer_offer();
        }
        self.return_payment();
        let real = self.rng.index(self.real_clients.count().max(1));
        if self.rng.chance(REAL_CLIENT_CHANCE) && self.real_clients.has_room(real) {
            self.begin_real_batch(real);
        }
        let client = self.rng.index(self.clients.all.len());
        let Client { home, errands, .. } = &self.clients.all[client];
        if errands.len() < ERRANDS_MAX {
            let home = Some(*home).filter(|home| self.clients.gateways.contains(home));
            let replica = home.unwrap_or_else(|| self.rng.pick(&self.clients.gateways));
            if self.rng.chance(0.1) {
                self.begin_read(client, replica, Freshness::Linearizable);
            } else {
                self.begin_batch(client, replica);
            }
        }
    }

    /// Now and then has the operator raise the floor, as an archiver would.
    fn trim_history(&mut self) {
        let Some(kept) = self.scenario.retained_blocks else { return };
        let height = Height(self.chain.height().next().0.saturating_sub(kept));
        if height > self.chain.floor()
            && self.clients.all[OPERATORS_CLIENT].errands.len() < ERRANDS_MAX
            && self.rng.chance(TRIM_CHANCE)
        {
            let parent = self.chain.header(height.previous()).expect("it is final").hash();
            let replica = self.rng.pick(&self.clients.gateways);
            self.command(replica, Operation::Admin(Admin::SetFloor { height, parent }.into()));
        }
    }

    /// Has the first client send a batch to this replica, however busy that client is.
    pub(crate) fn press(&mut self, replica: ReplicaId) {
        self.begin_batch(0, replica);
    }

    /// Has the first client make a linearizable read at this replica.
    pub(crate) fn press_with_a_read(&mut self, replica: ReplicaId) {
        self.begin_read(0, replica, Freshness::Linearizable);
    }

    /// Has the operator send this operation to this replica.
    pub(crate) fn command(&mut self, replica: ReplicaId, operation: Operation) {
        let made = &mut self.clients.all[OPERATORS_CLIENT].made;
        let request = Request { seq: Seq(made.last().map_or(0, |last| last.seq.0 + 1)), operation };
        made.push(request.clone());
        self.begin(OPERATORS_CLIENT, replica, Errand::Settle(vec![request]));
    }

    /// Has each client send a batch and make a linearizable read.
    pub(crate) fn demand_service(&mut self) {
        for client in 0..self.clients.all.len() {
            let replica = self.rng.pick(&self.clients.gateways);
            self.begin_batch(client, replica);
            self.begin_read(client, replica, Freshness::Linearizable);
        }
        (0..self.real_clients.count()).for_each(|client| self.begin_real_batch(client));
    }

    /// Has a client go on after the requests that it has `made`, and send the last few again.
    pub(crate) fn resume(&mut self, client: usize, made: Vec<Request>, again: usize) {
        if !made.is_empty() {
            let last = made[made.len().saturating_sub(again)..].to_vec();
            self.begin(client, self.clients.all[client].home, Errand::Settle(last));
        }
        self.clients.all[client].made = made;
    }

    fn begin_batch(&mut self, client: usize, replica: ReplicaId) {
        let requests = self.draw_requests(client);
        self.begin(client, replica, Errand::Settle(requests));
    }

    fn begin_real_batch(&mut self, client: usize) {
        for request in self.draw_requests(client) {
            self.submit_through_real_client(client, request);
        }
    }

    fn draw_requests(&mut self, client: usize) -> Vec<Request> {
        let Client { id, made, .. } = &mut self.clients.all[client];
        let rng = &mut self.rng;
        let size = rng.within(1..=self.scenario.batch_requests_max);
        let request = |_| {
            let mut operation =
                workload::operation(id.member, self.scenario.has_tight_limits(), rng);
            let dice = &mut crate::rng::Rng::new(self.chain.fingerprint() ^ made.len() as u64);
            workload::close_or_settle(&mut operation, self.chain.days.last(), dice);
            if self.scenario.plants_frames && rng.chance(0.5) {
                workload::plant_frame(&mut operation);
            }
            if !made.is_empty() && rng.chance(0.08) {
                let old = made[rng.index(made.len())].clone();
                return if rng.chance(0.7) { old } else { Request { operation, ..old } };
            }
            let gap = u64::from(rng.chance(0.02));
            let seq = Seq(made.last().map_or(0, |last| last.seq.0 + 1) + gap);
            made.push(Request { seq, operation: operation.clone() });
            Request { seq, operation }
        };
        (0..size).map(request).collect()
    }

    fn begin_read(&mut self, client: usize, replica: ReplicaId, freshness: Freshness) {
        self.begin(client, replica, Errand::Read(freshness));
    }

    fn begin(&mut self, client: usize, replica: ReplicaId, errand: Errand) {
        let id = self.clients.next_errand();
        self.clients.all[client].errands.insert(id, errand);
        self.attempt(client, id, replica);
    }

    /// A client's patience ran out. It tries the next replica and leaves the earlier call open.
    pub(crate) fn retry(&mut self, client: usize, errand: ErrandId, tried: ReplicaId) {
        if self.clients.all[client].errands.contains_key(&errand) {
            let gateways = &self.clients.gateways;
            let next = gateways.iter().position(|id| *id == tried).map_or(0, |index| index + 1);
            let replica = gateways[next % gateways.len()];
            self.clients.all[client].home = replica;
            self.attempt(client, errand, replica);
        }
    }

    fn attempt(&mut self, client: usize, errand: ErrandId, replica: ReplicaId) {
        let timeout = self.rng.spread(self.scenario.client_timeout_min, ms(1500));
        self.event_queue.after(timeout, Happening::Retry { client, errand, tried: replica });
        let Some(process) = &self.machines[replica.index()].process else { return };
        let (call, sender) = (self.clients.next_call(), &self.clients.all[client]);
        let (event, asked) = match &sender.errands[&errand] {
            Errand::Settle(requests) => {
                let passing = self.rng.chance(0.03);
                let key = if passing { workload::passing_key(&mut self.rng) } else { LASTING_KEY };
                let (id, requests) = (sender.id, requests.clone());
                // After a recovery, some calls stand for late copies that a gateway has passed on.
                let is_late =
                    !self.nemesis.is_retired() && call.0.is_multiple_of(LATE_COPY_INTERVAL);
                let timeline =
                    if is_late { TimelineId::FIRST } else { self.port(replica).timeline() };
                let batch =
                    Batch { client: id, key, timeline, requests, annex: Default::default() };
                let batch = crate::signed::vary(batch, call.0);
                let now = self.now();
                let Some(Ok(submission)) = self.port(replica).admit(now, call, &batch) else {
                    return self.marks.hit(Mark::Overloaded);
                };
                (Event::Submit(submission), Asked::Batch(batch))
            }
            Errand::Read(freshness) => {
                let floor = match freshness {
                    Freshness::Linearizable => self.answers.revealed(),
                    Freshness::AtLeast(token) => *token,
                };
                let ahead = *freshness == Freshness::Linearizable && floor > process.final_height;
                (Event::Read(call, *freshness), Asked::Read { floor, ahead })
            }
        };
        self.process(replica).calls.insert(call, Call::Direct { client, errand, asked });
        self.tell(replica, event);
    }

    /// Checks a reply, and lets its client act on it.
    pub(crate) fn receive_reply(&mut self, replica: ReplicaId, reply: Reply) -> Checked {
        let process = self.process(replica);
        let (call, trusted) = (process.calls.remove(&reply.call()), process.may_answer);
        let Some(call) = call else {
            return Promise::NeverLost.broken(format!("{reply:?} answers no open call"));
        };
        let refusal = matches!(reply, Reply::Retry(..));
        ensure!(trusted || refusal, ComingBack, "suspect replica {replica} gave {reply:?}");
        match (&reply, &call) {
            (Reply::Answered(_, answers), Call::ById(batch)) => {
                self.chain.unrecorded.check_answers(batch, answers)?;
                let oldest = self.too_old_below(replica);
                if batch.requests[0].operation.answer().is_some() {
                    self.chain.offers.check_answers(oldest, batch, answers, &mut self.marks)?;
                } else {
                    self.chain.payment_ids.check_answers(
                        oldest,
                        (self.chain.has_forgotten_ids(), self.chain.has_rules_3()),
                        &self.chain.returns,
                        batch,
                        answers,
                        &mut self.marks,
                    )?;
                }
            }
            (Reply::Answered(_, answers), Call::OnStream(batch)) => {
                self.check_answers(replica, batch, answers)?;
                self.real_clients.overhear(batch, answers);
            }
            (
                Reply::Answered(_, answers),
                Call::Direct { client, errand, asked: Asked::Batch(batch) },
            ) => {
                self.check_answers(replica, batch, answers)?;
                self.take_answers(*client, *errand, batch, answers);
            }
            (
                &Reply::Readable(_, height),
                &Call::Direct { client, errand, asked: Asked::Read { floor, ahead } },
            ) => {
                self.answers.check_readable(&self.chain, floor, height)?;
                if ahead {
                    self.marks.hit(Mark::ReadWaited);
                }
                self.clients.all[client].errands.remove(&errand);
                self.read_at(replica, height, self.clients.all[client].id)?;
            }
            (Reply::Retry(_, Retry::Overloaded(_)), _) => self.marks.hit(Mark::Overloaded),
            (Reply::Retry(_, Retry::HistoryMissing), _) => self.marks.hit(Mark::PaymentIdInAGap),
            (Reply::Retry(_, Retry::NotInRules), _) => self.marks.hit(Mark::BatchUnread),
            (Reply::Retry(_, Retry::DateInDoubt), _) => self.marks.hit(Mark::DateInDoubt),
            (Reply::Retry(_, Retry::Abandoned), Call::OnStream(_)) => {
                self.marks.hit(Mark::Abandoned)
            }
            (Reply::Retry(..), _) => {}
            (reply, _) => return Promise::NeverLost.broken(format!("{reply:?} is the wrong kind")),
        }
        self.reply_to_port(replica, reply);
        Ok(())
    }

    fn check_answers(&mut self, replica: ReplicaId, batch: &Batch, answers: &[Answer]) -> Checked {
        let places = answers.iter().filter_map(|answer| match answer {
            Answer::Final(_, place) => Some(place.height),
            _ => None,
        });
        if let Some(height) = places.max().filter(|it| *it > self.answers.revealed()) {
            self.check_acknowledged(height)?;
        }
        let oldest = self.too_old_below(replica);
        self.answers.check_batch((&self.chain, oldest), batch, answers, &mut self.marks)
    }

    fn take_answers(&mut self, client: usize, errand: ErrandId, batch: &Batch, answers: &[Answer]) {
        let Client { errands, token, .. } = &mut self.clients.all[client];
        let Some(Errand::Settle(open)) = errands.get_mut(&errand) else { return };
        for (request, answer) in batch.requests.iter().zip(answers) {
            match answer {
                Answer::Final(_, place) => *token = place.height.max(*token),
                // The number is recorded. That history gets filled in is demanded separately.
                Answer::Conflict | Answer::TooOld | Answer::HistoryMissing | Answer::NoOffer => {}
                // Only filling the gaps would help, and these clients never do.
                Answer::OverBound => {}
                // The operator may never lift the one, and cannot undo the other.
                Answer::Suspended | Answer::Retired => {}
                // These clients never date a payment anew.
                Answer::Mistimed => {}
                Answer::KeyRevoked | Answer::Denied(_) => continue,
            }
            open.retain(|other| other != request);
        }
        if open.is_empty() {
            errands.remove(&errand);
        }
        let freshness = [Freshness::Linearizable, Freshness::AtLeast(*token)];
        if self.clients.restless && self.rng.chance(self.scenario.read_back) {
            let leader = self.nemesis.leader().filter(|_| self.rng.chance(0.5));
            let replica = leader.unwrap_or_else(|| self.rng.pick(&self.clients.gateways));
            let freshness = self.rng.pick(&freshness);
            self.begin_read(client, replica, freshness);
        }
    }
}
