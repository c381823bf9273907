//! The `Submit` stream, which is the hot path.
//!
//! It never waits. The lane of its connection calls each step, for a group of streams at a time.

use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Context, Waker},
    time::{Duration, Instant},
};

use futures_util::{FutureExt, future::BoxFuture};
use kestrel_admission::{AdmissionControl, Refusal, Session, Taken, Unverified};
use kestrel_api::{Problem, pb};
use kestrel_net::{
    budget::Lease,
    usage::{Party, Resource},
};
use kestrel_replica::{Status, Submission};
use kestrel_types::{Identity, MemberKey, ReadToken, TimelineId};
use parking_lot::Mutex;

use super::{
    Service,
    access::bad_key,
    reroutings::{Routing, Subscription},
    stream_watcher::Pass,
};
use crate::{decoding::decoded, replica::Ended};

/// Keep-alives leave up to this early, so that those of many streams share one wake-up of the thread.
const KEEP_ALIVE_GRID_MS: u64 = 8;
/// So much of a session's memory is part of what every call is charged. A lease that changed with each message would
/// have all lanes write to the same counter.
const UNLEASED_BYTES: usize = 2 << 10;
/// A stream has its member listed for ids without `since` only so often, since all lanes share that list.
const BARE_IDS_INTERVAL: Duration = Duration::from_secs(10);
/// Any batch takes as long to forward as so many of a large one's bytes.
const BATCH_WEIGHT_BYTES: usize = 512;

/// A [`Session`], joined to the replica and the clock.
pub(crate) struct SubmitStream {
    service: Arc<Service>,
    sender: Identity,
    session: Session,
    lease: Lease,
    /// When the last message did.
    arrived_at: Instant,
    bare_ids_noted_at: Option<Instant>,
    /// Once set, nothing more is read, and the stream ends so when nothing more is owed.
    ending: Option<Result<(), Problem>>,
    /// Set once a batch has ended with its outcome unknown. No reply can say that, so the stream fails.
    failure: Option<Problem>,
    /// What the member knows of the replicas that serve. `None` if it has yet to hear that this one does not.
    told: Option<Routing>,
    finished: Arc<Finished>,
    /// Whether the last response had no room for all of those.
    has_more_finished: bool,
    /// `None` once the key has been revoked.
    revocation: Option<BoxFuture<'static, ()>>,
    _reroutings: Subscription,
    _pass: Pass,
}

/// The batches that have come to their ends. They are never more than the stream owes.
struct Finished {
    batches: Mutex<VecDeque<(Taken, Ended)>>,
    lane: Waker,
}

/// What all the streams of a group need to know of the replica, read once.
pub(crate) struct Outlook {
    pub(super) now: Instant,
    pub(super) status: Arc<Status>,
    routing: Routing,
    timeline: TimelineId,
    is_open_to_all: bool,
    connections: u32,
}

/// What admission control has made of a batch. It must be [forwarded](SubmitStream::forward).
pub(crate) struct Verdict(Result<(Taken, Submission), Refusal>);

/// What a stream has to say next.
pub(crate) enum Due {
    Nothing,
    Response,
    End(Result<(), Problem>),
}

impl Service {
    /// Opens a stream, which charges the replies that it owes to `lease`. Its `lane` is woken when one is ready.
    pub(crate) async fn submit(
        self: &Arc<Self>,
        key: &MemberKey,
        obeys_keep_alive: bool,
        lease: Lease,
        lane: Waker,
    ) -> Result<SubmitStream, Problem> {
        let pass = self.issue_pass(key).await?;
        let check = self.keys_in_use.signature_check(key.identity).ok_or_else(bad_key)?;
        let reroutings = self.reroutings.subscribe(key.identity.member, lane.clone());
        // It is read second, so that no change is missed.
        let status = self.gateway.current_status();
        let mut revoked = pass.revoked.clone();
        let service = self.clone();
        Ok(SubmitStream {
            sender: key.identity,
            session: Session::new(key.identity, self.timeline())
                .checking(check)
                .guarded_by(move |batch| service.check_rosters(batch))
                .obeying_keep_alive(obeys_keep_alive),
            lease,
            arrived_at: Instant::now(),
            bare_ids_noted_at: None,
            ending: None,
            failure: None,
            told: status.serving.then(|| Routing::of(&status)),
            finished: Arc::new(Finished { batches: Mutex::default(), lane }),
            has_more_finished: false,
            revocation: Some(async move { _ = revoked.changed().await }.boxed()),
            _reroutings: reroutings,
            _pass: pass,
            service: self.clone(),
        })
    }

    pub(crate) fn outlook(&self) -> Outlook {
        let (status, gateway) = (self.gateway.current_status(), &self.gateway);
        Outlook {
            now: Instant::now(),
            routing: Routing::of(&status),
            timeline: status.timeline.id(gateway.cluster()),
            is_open_to_all: gateway.lockout().only_key().is_none(),
            connections: gateway.connections(),
            status,
        }
    }

    /// Runs `work` with the replica's time and the lock on admission control, which the protocol takes too.
    pub(crate) fn with_admission(&self, work: impl FnOnce(Duration, &mut AdmissionControl)) {
        work(self.gateway.monotonic(), &mut self.gateway.admission());
    }
}

impl Verdict {
    /// The work of forwarding it.
    pub(crate) fn weight_bytes(&self) -> usize {
        BATCH_WEIGHT_BYTES + self.0.as_ref().map_or(0, |(_, submission)| submission.size())
    }
}

/// Input.
impl SubmitStream {
    /// Whether it takes another message.
    pub(crate) fn has_room(&self) -> bool {
        let is_open = self.ending.is_none() && self.failure.is_none();
        is_open && self.session.has_room() && !self.session.holds_replies()
    }

    /// Takes a message, an error that ends the input, or its end.
    pub(crate) fn receive(
        &mut self,
        message: Option<Result<pb::SubmitRequest, Problem>>,
        arrived_at: Instant,
    ) {
        let message = match message {
            Some(Ok(message)) => message,
            end => return self.ending = Some(end.transpose().map(drop)),
        };
        let gateway = &self.service.gateway;
        let requests = message.batches.iter().map(|batch| batch.request_count() as u64).sum();
        gateway.usage().charge(Party::Member(self.sender.member), Resource::Requests, requests);
        self.arrived_at = arrived_at;
        self.session.set_date(gateway.date_for_closes(self.sender.member));
        let now = gateway.monotonic();
        match decoded(|| Ok(self.session.receive(now, message, || gateway.next_call()))) {
            Ok(received) => self.ending = received.err().map(Err),
            // Nothing more is admitted or collected.
            Err(panicked) => return self.failure = Some(panicked),
        }
        // An observer answers pings, by which clients choose among observers.
        if self.session.is_waiting()
            && let Err(problem) = gateway.must_vote()
        {
            self.failure = Some(problem);
        }
        self.resize_lease();
    }

    /// Whether a batch waits to be [admitted](Self::admit).
    pub(crate) fn is_waiting(&self) -> bool {
        self.session.is_waiting()
    }

    /// Whether the next batch waits for the check of its signature.
    pub(crate) fn needs_verifying(&self) -> bool {
        self.failure.is_none() && self.session.needs_verifying()
    }

    /// That signature. The batch waits until it has been [verified](Self::verified).
    pub(crate) fn next_signature(&mut self) -> Option<Arc<Unverified>> {
        self.session.end_turn();
        self.needs_verifying().then(|| self.session.next_signature())?
    }

    pub(crate) fn verified(&mut self, verdict: Result<(), Refusal>) {
        if let Err(refusal) = self.session.verified(verdict) {
            let refusal = self.service.gateway.refuse(self.sender.member, refusal);
            self.ending = Some(Err(refusal.into()));
            self.resize_lease();
        }
    }

    /// Decides on the next batch, unless there is none or it must wait. One that waits is tried again after each response.
    pub(crate) fn admit(
        &mut self,
        outlook: &Outlook,
        now: Duration,
        control: &mut AdmissionControl,
    ) -> Option<Verdict> {
        let may_admit =
            self.session.is_waiting() && self.failure.is_none() && self.may_go_on(outlook).is_ok();
        let verdict = may_admit.then(|| self.session.admit(now, control))?;
        if verdict.is_none() {
            // It may have refused batches of another timeline, which have no verdict.
            self.resize_lease();
        }
        verdict.map(Verdict)
    }

    /// Gives the replica a batch that was let in, or records its refusal.
    pub(crate) fn forward(&mut self, Verdict(verdict): Verdict) {
        let (gateway, member) = (&self.service.gateway, self.sender.member);
        match verdict {
            Ok((taken, submission)) => {
                if self.bare_ids_noted_at.is_none_or(|at| self.arrived_at > at + BARE_IDS_INTERVAL)
                    && gateway.note_bare_ids(member, &submission)
                {
                    self.bare_ids_noted_at = Some(self.arrived_at);
                }
                let finished = self.finished.clone();
                gateway.forward(member, self.arrived_at, submission, move |end| {
                    finished.batches.lock().push_back((taken, end));
                    finished.lane.wake_by_ref();
                });
            }
            Err(refusal) => _ = gateway.refuse(member, refusal),
        }
        self.resize_lease();
    }

    /// Fails if the stream is from before the replica was closed, or recovered. Its end sends the client
    /// to another. The replica itself fails the batches that it holds when it enters a new timeline.
    fn may_go_on(&self, outlook: &Outlook) -> Result<(), Problem> {
        if outlook.is_open_to_all && outlook.timeline == self.session.timeline() {
            return Ok(());
        }
        self.service.gateway.lockout().admit(self.sender)?;
        self.service.ensure_timeline(self.session.timeline())
    }

    fn resize_lease(&mut self) {
        self.lease.resize(self.session.bytes().saturating_sub(UNLEASED_BYTES));
    }
}

/// Output.
impl SubmitStream {
    /// Looks for its key's revocation, and has `context` woken when that comes.
    pub(crate) fn watch(&mut self, context: &mut Context<'_>) {
        if self.revocation.take_if(|it| it.poll_unpin(context).is_ready()).is_some() {
            self.ending.get_or_insert_with(|| Err(bad_key()));
        }
    }

    /// Whether it has anything to say for which nothing else will wake its lane.
    pub(crate) fn has_news(&self, outlook: &Outlook) -> bool {
        self.session.has_news()
            || self.has_more_finished
            || self.failure.is_some()
            || self.ending.is_some() && !self.session.owes()
            || self.may_go_on(outlook).is_err()
    }

    /// The memory of the replies for the next response, which stands for the work of encoding them.
    pub(crate) fn reply_bytes(&self) -> usize {
        self.session.reply_bytes()
    }

    /// When a response is due even if nothing happens.
    pub(crate) fn keep_alive_at(&self) -> Option<Instant> {
        let ms = self.session.keep_alive_at()?.as_millis() as u64;
        self.service.gateway.instant(Duration::from_millis(ms - ms % KEEP_ALIVE_GRID_MS))
    }

    /// Adds to the next response whatever has finished by now and fits.
    pub(crate) fn collect(&mut self, outlook: &Outlook) -> Due {
        if let Some(ended) = self.failure.take().or_else(|| self.may_go_on(outlook).err()) {
            return Due::End(Err(ended));
        }
        self.session.end_turn();
        self.has_more_finished = false;
        while !self.has_more_finished
            && let Some((batch, end)) = self.finished.next()
        {
            match end {
                Ended::Known(end) => self.has_more_finished = !self.session.finish(batch, end),
                Ended::Unknown(problem) => self.failure = Some(problem),
            }
        }
        self.resize_lease();
        let is_silent = self.keep_alive_at().is_some_and(|at| at <= outlook.now);
        if self.session.has_news() || self.told != Some(outlook.routing) || is_silent {
            return Due::Response;
        }
        self.ending.take_if(|_| !self.session.owes()).map_or(Due::Nothing, Due::End)
    }

    /// The `token` must have been read after the replies were [collected](Self::collect), so that it covers them.
    pub(crate) fn respond(
        &mut self,
        outlook: &Outlook,
        now: Duration,
        control: &mut AdmissionControl,
        token: ReadToken,
    ) -> pb::SubmitResponse {
        self.told = Some(Routing::of(control.status()));
        let mut response = self.session.respond(now, control, outlook.connections);
        if !response.replies.is_empty() {
            response.token = token.0;
        }
        self.resize_lease();
        response
    }
}

impl Finished {
    fn next(&self) -> Option<(Taken, Ended)> {
        let batches = &mut *self.batches.lock();
        // One message of many batches must not leave its stream with a larger buffer than is charged for them.
        if batches.len() <= batches.capacity() / 4 {
            batches.shrink_to((2 * batches.len()).max(4));
        }
        batches.pop_front()
    }
}
