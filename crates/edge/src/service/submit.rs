//! Batches in, answers out.
//!
//! A [`SubmitStream`] is the hot path. It has no task of its own and makes none for a batch: whoever
//! polls it for the next response also drives its reading. So a client that stops reading stops
//! being read, and what it can leave unread is bounded by what it had in flight.

use std::{pin::Pin, sync::Arc, time::Duration};

use futures_util::{
    Stream, StreamExt,
    future::poll_fn,
    stream::{self, BoxStream},
};
use kestrel_admission::{Refusal, Session, Taken, retry_some};
use kestrel_api::{KEEP_ALIVE, Problem, ProblemCode, pb};
use kestrel_net::{
    arrival,
    budget::{Lease, Meter, Work},
    gate::Gate,
    usage::{Party, Resource},
};
use kestrel_replica::NamedSince;
use kestrel_types::{Answer, Batch, ClientId, Denial, Identity, MemberKey};
use tokio::{
    sync::mpsc,
    time::{Instant, Sleep, sleep, timeout},
};

use super::{Service, access::bad_key, retired, retryable, signatures, stream_watcher::Pass};
use crate::replica::Ended;

/// How long a batch outside a stream waits for its answers.
const BATCH_WAIT_MAX: Duration = Duration::from_secs(10);
/// Keep-alives leave up to this early, so that those of many streams share one wake-up of the thread. A busy
/// stream also sets its timer only so often.
const KEEP_ALIVE_GRID_MS: u64 = 8;
/// So much of a session's memory is part of what every call is charged. A lease that changed with each message would
/// have all lanes write to the same counter.
const UNLEASED_BYTES: usize = 2 << 10;

impl Service {
    /// Settles one batch. The transport holds a [place](Self::reserve_batch) for it.
    pub(crate) async fn submit_batch(
        &self,
        key: &MemberKey,
        request: pb::SubmitBatchRequest,
    ) -> Result<pb::SubmitBatchResponse, Problem> {
        let answers = self.settle(key, request).await?;
        let interval = self.gateway.admission().send_interval();
        Ok(pb::SubmitBatchResponse {
            retry: retry_some(&answers),
            answers: answers.into_iter().map(Into::into).collect(),
            send_interval_us: Some(interval.as_micros() as u32).filter(|micros| *micros > 0),
        })
    }

    /// Settles one transfer, likewise.
    pub(crate) async fn submit_transfer(
        &self,
        key: &MemberKey,
        request: pb::SubmitTransferRequest,
    ) -> Result<pb::Answer, Problem> {
        let pb::SubmitTransferRequest {
            payment_id,
            created_s,
            currency,
            details,
            since,
            since_time_us,
            client,
            seq,
            from,
            to,
            amount,
            reference,
            timeline,
            signature,
        } = request;
        let transfer =
            pb::request::Operation::Transfer(pb::Transfer { from, to, amount, reference });
        let request = pb::Request {
            seq,
            payment_id,
            created_s,
            currency,
            details,
            operation: Some(transfer),
        };
        let batch = pb::SubmitBatchRequest {
            client,
            requests: vec![request],
            since,
            since_time_us,
            timeline,
            signature,
            approval: None,
        };
        match self.settle(key, batch).await?[0] {
            answer @ Answer::Final(..) => Ok(answer.into()),
            Answer::Conflict => Err(Problem::new(
                ProblemCode::Conflict,
                "the sequence number or the payment id was already used for a different operation",
            )),
            Answer::TooOld => Err(Problem::new(
                ProblemCode::TooOld,
                "the history that would hold this request is past retention: it may have settled. \
                 A new payment id needs a checked token in `since`, or a time in `since_time_us`, from \
                 before its first attempt and within the retained history. After a recovery or a \
                 restore, a plain height counts as at most the last that was kept",
            )),
            Answer::HistoryMissing => Err(retryable(
                ProblemCode::HistoryMissing,
                "this replica lacks the history that would hold this request: \
                 send the same again, under the same number or payment id, to another",
            )),
            Answer::OverBound => Err(retryable(
                ProblemCode::Overloaded,
                "this member is at its limit on clients and gaps, or its expired holds are still \
                 being released. Another attempt may still settle: send the same again, under the \
                 same number. To close a gap, send each skipped number's own request, or a \
                 transfer of zero if it has none. The operator can raise the limit",
            )),
            Answer::NoOffer => unreachable!("a transfer answers no offer"),
            Answer::KeyRevoked => Err(bad_key()),
            Answer::Suspended => Err(Refusal::Suspended.into()),
            Answer::Denied(denial) => Err(Problem::new(
                ProblemCode::Forbidden,
                format!("{denial}. Another attempt may have settled"),
            )),
            Answer::Retired => Err(retired()),
            Answer::Mistimed => Err(retryable(ProblemCode::Stalled, kestrel_api::MISTIMED)),
        }
    }

    fn batch(
        &self,
        Identity { member, key }: Identity,
        request: pb::SubmitBatchRequest,
    ) -> Result<Batch, Problem> {
        if let Some(now) = self.gateway.date_for_closes(member) {
            kestrel_api::check_early_closes(&request.requests, now)?;
        }
        let requests = kestrel_api::requests(request.requests)?;
        let timeline = self.timeline_for(request.timeline)?;
        Ok(kestrel_api::numbered_if_order(Batch {
            client: ClientId { member, number: request.client },
            key,
            timeline,
            requests,
            annex: kestrel_api::annex(request.signature, request.approval)?,
        })?)
    }

    async fn settle(
        &self,
        key: &MemberKey,
        request: pb::SubmitBatchRequest,
    ) -> Result<Vec<Answer>, Problem> {
        let since = NamedSince::new(request.since, request.since_time_us);
        // First, because an invalid batch can take thirty times the memory that it was charged.
        let batch = self.batch(key.identity, request);
        // No limit on rate applies to an invalid one, so it gets no time on the execution worker.
        let _in_use = self.screen(key).await?;
        let batch = batch?;
        let checked =
            self.keys_in_use.signature_check(key.identity).ok_or_else(bad_key)?.check(&batch);
        checked.map_err(|refusal| self.gateway.refuse(key.identity.member, refusal))?;
        self.authenticate(key).await?;
        let expires = batch.annex.signature.as_ref().map(|it| it.expires);
        let seems_unsigned = expires.is_none() && self.gateway.admission().requires_signatures();
        let denial = if seems_unsigned {
            // A denial is final, and bearer keys may just have been allowed again.
            let policy = self.view(key, None, |view| Ok(view.state.globals().policy)).await?;
            policy.requires_signatures.then_some(Denial::NotPermitted)
        } else {
            self.gateway
                .admission()
                .has_expired(self.gateway.monotonic(), expires)
                .then_some(Denial::Expired)
        };
        if let Some(refusal) = denial.map(Refusal::Denied) {
            return self.gateway.refuse(key.identity.member, refusal).reply(batch.requests.len());
        }
        self.check_floors(key, &batch).await?;
        self.check_rosters(&batch)?;
        // The replica may have been closed while the key was checked.
        self.gateway.lockout().admit(key.identity)?;
        let submitted = self.gateway.submit_since(&batch, since);
        let Ok(submitted) = timeout(BATCH_WAIT_MAX, submitted).await else {
            // The cause is not known here: it may be an outage, a long queue or a slow history.
            let detail = "this replica had no answer in time, so the outcome is unknown: \
                          send the same again, under the same numbers";
            return Err(retryable(ProblemCode::Stalled, detail));
        };
        submitted
    }

    /// Opens a `Submit` stream, which charges the replies that it owes to its connection's `meter`.
    pub(crate) async fn submit<I>(
        self: &Arc<Self>,
        key: &MemberKey,
        inbound: I,
        meter: Option<Arc<Meter>>,
        obeys_keep_alive: bool,
    ) -> Result<SubmitStream<I>, Problem> {
        let pass = self.issue_pass(key).await?;
        let check = self.keys_in_use.signature_check(key.identity).ok_or_else(bad_key)?;
        let (done, finished) = mpsc::unbounded_channel();
        let mut routing = self.stream_watcher.routing();
        if !self.stream_watcher.is_serving() {
            routing.mark_changed();
        }
        let mut revoked = pass.revoked.clone();
        let revocation = stream::once(async move { (revoked.changed().await, Alert::Revoked).1 });
        let reroutings = stream::unfold(routing, |mut routing| async {
            routing.changed().await.ok().map(|()| (Alert::Rerouted, routing))
        });
        let service = self.clone();
        Ok(SubmitStream {
            sender: key.identity,
            session: Session::new(key.identity, self.timeline())
                .checking(check)
                .guarded_by(move |batch| service.check_rosters(batch))
                .obeying_keep_alive(obeys_keep_alive),
            inbound,
            lease: meter.as_ref().map(|meter| meter.lease(0)),
            meter,
            has_yielded: false,
            arrived_at: arrival::current(),
            ending: None,
            failure: None,
            done,
            finished,
            keep_alive: Box::pin(sleep(KEEP_ALIVE)),
            alerts: stream::select(revocation, reroutings).boxed(),
            alerts_gate: Gate::default(),
            _pass: pass,
            service: self.clone(),
        })
    }
}

/// One `Submit` stream: a [`Session`], joined to the transport, the replica and the clock.
pub(crate) struct SubmitStream<I> {
    service: Arc<Service>,
    sender: Identity,
    session: Session,
    inbound: I,
    meter: Option<Arc<Meter>>,
    lease: Option<Lease>,
    /// Whether the other streams have run since the present turn began.
    has_yielded: bool,
    /// When the last message did.
    arrived_at: std::time::Instant,
    /// Once set, nothing more is read, and the stream ends so when nothing more is owed.
    ending: Option<Result<(), Problem>>,
    /// Set once a batch has ended with its outcome unknown. No reply can say that, so the stream fails.
    failure: Option<Problem>,
    /// Never holds more than is owed.
    done: mpsc::UnboundedSender<Finished>,
    finished: mpsc::UnboundedReceiver<Finished>,
    keep_alive: Pin<Box<Sleep>>,
    alerts: BoxStream<'static, Alert>,
    alerts_gate: Gate,
    _pass: Pass,
}

/// What seldom happens to a stream.
enum Alert {
    Revoked,
    /// The replicas that serve have changed, which the member must hear at once.
    Rerouted,
}

/// A batch that has come to its end.
type Finished = (Taken, Ended);

impl<I: Stream<Item = Result<pb::SubmitRequest, Problem>> + Unpin> SubmitStream<I> {
    /// The next response, or `None` once the stream has ended. An error ends it too.
    pub(crate) async fn next(&mut self) -> Option<Result<pb::SubmitResponse, Problem>> {
        loop {
            if let Some(ended) = self.failure.take().or_else(|| self.may_go_on().err()) {
                return Some(Err(ended));
            }
            self.admit().await;
            if self.session.has_news() {
                break;
            }
            if let (false, Some(ending)) = (self.session.owes(), &mut self.ending) {
                return std::mem::replace(ending, Ok(())).err().map(Err);
            }
            if self.session.end_turn() && !std::mem::take(&mut self.has_yielded) {
                tokio::task::yield_now().await;
            }
            let keep_alive_at = self
                .session
                .keep_alive_at()
                .map(|at| at.as_millis() as u64)
                .map(|ms| Duration::from_millis(ms - ms % KEEP_ALIVE_GRID_MS))
                .and_then(|at| self.service.gateway.instant(at))
                .map(Instant::from_std);
            if let Some(at) = keep_alive_at.filter(|at| *at != self.keep_alive.deadline()) {
                if self.keep_alive.is_elapsed() {
                    // A new timer, since the old one may belong to a lane that the stream has left.
                    self.keep_alive.set(tokio::time::sleep_until(at));
                } else {
                    self.keep_alive.as_mut().reset(at);
                }
            }
            let alert = poll_fn(|context| {
                self.alerts_gate.poll(context, |context| self.alerts.poll_next_unpin(context))
            });
            let open = self.ending.is_none();
            // Reading comes before replying, since what is read has the whole pipeline ahead of it.
            // The credit bounds how long that lasts.
            tokio::select! {
                biased;
                Some(alert) = alert => match alert {
                    Alert::Revoked => _ = self.ending.get_or_insert_with(|| Err(bad_key())),
                    Alert::Rerouted => break,
                },
                () = &mut self.keep_alive, if keep_alive_at.is_some() => break,
                message = self.inbound.next(), if open && self.session.has_room() => match message {
                    Some(Ok(message)) => self.receive(message),
                    Some(Err(problem)) => self.ending = Some(Err(problem)),
                    None => self.ending = Some(Ok(())),
                },
                Some(first) = self.finished.recv() => break self.finish(first),
                () = std::future::ready(()), if self.session.needs_verifying() => {}
            }
        }
        self.resize_lease();
        let gateway = &self.service.gateway;
        let (now, connections) = (gateway.monotonic(), gateway.connections());
        let mut response = self.session.respond(now, &mut gateway.admission(), connections);
        if !response.replies.is_empty() {
            response.token = self.service.newest_token().unwrap_or_default().0;
        }
        Some(Ok(response))
    }

    /// Fails if the stream is from before the replica was closed, or recovered. Its end sends the client
    /// to another. The replica itself fails the batches that it holds when it enters a new timeline.
    fn may_go_on(&self) -> Result<(), Problem> {
        self.service.gateway.lockout().admit(self.sender)?;
        self.service.ensure_timeline(self.session.timeline())
    }

    fn receive(&mut self, message: pb::SubmitRequest) {
        let gateway = &self.service.gateway;
        let requests = message.batches.iter().map(|batch| batch.request_count() as u64).sum();
        gateway.usage().charge(Party::Member(self.sender.member), Resource::Requests, requests);
        self.arrived_at = arrival::current();
        self.session.set_date(gateway.date_for_closes(self.sender.member));
        let received = self.session.receive(gateway.monotonic(), message, || gateway.next_call());
        self.ending = received.err().map(Err);
        // An observer answers pings, by which clients choose among observers.
        if self.session.is_waiting()
            && let Err(problem) = gateway.must_vote()
        {
            self.failure = Some(problem);
        }
    }

    /// Gives the replica all the batches that can go in now.
    async fn admit(&mut self) {
        while self.session.is_waiting() && self.may_go_on().is_ok() {
            if let Some(signature) = self.session.next_signature() {
                self.resize_lease();
                let Ok((verdict, cost)) = signatures::verify(signature).await else { break };
                self.has_yielded = true;
                if let Some(meter) = &self.meter {
                    meter.cpu(Work::Settling).charge(std::time::Instant::now(), cost);
                }
                if let Err(refusal) = self.session.verified(verdict) {
                    let refusal = self.service.gateway.refuse(self.sender.member, refusal);
                    self.ending = Some(Err(refusal.into()));
                }
                // The replica may have been closed meanwhile.
                if self.may_go_on().is_err() {
                    break;
                }
            }
            let gateway = &self.service.gateway;
            let verdict = self.session.admit(gateway.monotonic(), &mut gateway.admission());
            match verdict {
                Some(Ok((taken, submission))) => {
                    let done = self.done.clone();
                    let finish = move |end| _ = done.send((taken, end));
                    gateway.forward(self.sender.member, self.arrived_at, submission, finish);
                }
                Some(Err(refusal)) => _ = gateway.refuse(self.sender.member, refusal),
                None => break,
            }
        }
        self.resize_lease();
    }

    fn resize_lease(&mut self) {
        let bytes = self.session.bytes().saturating_sub(UNLEASED_BYTES);
        self.lease.iter_mut().for_each(|lease| lease.resize(bytes));
    }

    /// Adds `first` to the next response, and whatever else has finished by now and fits.
    fn finish(&mut self, first: Finished) {
        let mut next = Some(first);
        while let Some((batch, end)) = next {
            let has_room = match end {
                Ended::Known(end) => self.session.finish(batch, end),
                Ended::Unknown(problem) => {
                    self.failure = Some(problem);
                    true
                }
            };
            next = if has_room { self.finished.try_recv().ok() } else { None };
        }
    }
}
