//! The one task behind a client. It joins the [`Route`] and the [`Outbox`], which decide, to the
//! links and the clock.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU8, AtomicU64, Ordering},
    },
    task::Poll,
    time::{Duration, Instant},
};

use kestrel_api::{PACE_MAX, Problem, ProblemCode, pb};
use kestrel_types::{Answer, BATCH_REQUESTS_MAX, Height, ReplicaId};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tonic::transport::Channel;

use crate::{
    Delay, Error, Obstacle, Options, Trouble, Troubles,
    inbox::{Draft, Inbox},
    linger::Linger,
    link::{Bearer, Heard, Link},
    outbox::Outbox,
    route::{Action, Route},
    tls::Endpoint,
};

/// This many of the largest operations are still within [`kestrel_api::REQUEST_BYTES_MAX`].
const MESSAGE_REQUESTS_MAX: usize = BATCH_REQUESTS_MAX;
/// The most responses taken from one link before sending and timers get their turn.
const RESPONSES_PER_TURN: usize = 64;
/// An overload that names no wait still gets this one.
const OVERLOAD_WAIT_MIN: Duration = Duration::from_millis(2);

/// What a client's handles and its driver share.
pub(crate) struct Shared {
    pub(crate) options: Options,
    pub(crate) bearer: Bearer,
    pub(crate) inbox: Mutex<Inbox>,
    /// The highest block that the application has been told of. Pinned clients share it.
    pub(crate) token: Arc<AtomicU64>,
    /// One bit for each replica that a read has waited long for.
    pub(crate) doubted: AtomicU8,
    pub(crate) overloads: AtomicU64,
    pub(crate) failovers: AtomicU64,
    pub(crate) pace_us_max: AtomicU64,
}

impl Shared {
    pub(crate) fn new(options: Options, bearer: Bearer, token: Arc<AtomicU64>) -> Self {
        Self {
            options,
            bearer,
            token,
            inbox: Mutex::new(Inbox::new(options.deadline)),
            doubted: AtomicU8::new(0),
            overloads: AtomicU64::new(0),
            failovers: AtomicU64::new(0),
            pace_us_max: AtomicU64::new(0),
        }
    }

    pub(crate) fn acknowledge(&self, height: Height) {
        self.token.fetch_max(height.0, Ordering::AcqRel);
    }
}

/// The route as reads see it.
#[derive(Clone, Default)]
pub(crate) struct View {
    /// The replicas that may be asked, the best first.
    pub(crate) usable: Vec<(ReplicaId, Channel)>,
    pub(crate) troubles: Troubles,
    /// See [`Route::is_settled`].
    pub(crate) settled: bool,
}

impl View {
    /// The error for every call, if no replica is usable and one has said that the key is bad. A
    /// replica says so only after a linearizable read, so the others would agree.
    pub(crate) fn denial(&self) -> Option<Error> {
        let mut troubles = self.troubles.0.iter().filter(|_| self.usable.is_empty());
        troubles.find_map(|(_, trouble)| match trouble {
            Trouble::Denied(why) => Some(Error::Unauthenticated(why.clone())),
            _ => None,
        })
    }

    pub(crate) fn unknown(&self, waited: Duration, obstacle: Obstacle) -> Error {
        let obstacle = if self.usable.is_empty() { Obstacle::NoReplica } else { obstacle };
        Error::Unknown(Arc::new(Delay { waited, obstacle, troubles: self.troubles.clone() }))
    }
}

pub(crate) struct Driver {
    shared: Arc<Shared>,
    /// By id. `None` for a replica that this client is not to use.
    endpoints: Vec<Option<Endpoint>>,
    links: Vec<Option<Link>>,
    route: Route,
    outbox: Outbox,
    view: watch::Sender<View>,
    linger: Linger,
}

impl Driver {
    pub(crate) fn new(
        shared: Arc<Shared>,
        endpoints: Vec<Option<Endpoint>>,
        view: watch::Sender<View>,
    ) -> Self {
        let now = Instant::now();
        Self {
            route: Route::new(now, endpoints.iter().map(Option::is_some), rand::random()),
            outbox: Outbox::new(shared.options),
            links: endpoints.iter().map(|_| None).collect(),
            linger: Linger::new(now, shared.options.linger),
            shared,
            endpoints,
            view,
        }
    }

    /// Runs until every handle is dropped and every submitted request has had its completion.
    pub(crate) async fn run(mut self, mut nudges: mpsc::Receiver<()>) {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        poll_fn(|context| {
            let mut nudge = nudges.poll_recv(context);
            while nudge == Poll::Ready(Some(())) {
                nudge = nudges.poll_recv(context);
            }
            let now = Instant::now();
            let mut again = self.listen(context, now);
            let wake_at = self.act(now);
            if nudge.is_ready() && self.outbox.is_empty() && self.shared.inbox.lock().len() == 0 {
                return Poll::Ready(());
            }
            // Moving a timer takes a lock that all tasks share, so it is only ever moved earlier.
            if let Some(wake_at) = wake_at.map(tokio::time::Instant::from_std) {
                if timer.is_elapsed() || wake_at < timer.deadline() {
                    timer.as_mut().reset(wake_at);
                }
                again |= wake_at.into_std() <= now || timer.as_mut().poll(context).is_ready();
            }
            if again {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await;
    }

    /// Takes in what the links have heard. True if there may be more.
    fn listen(&mut self, context: &mut std::task::Context<'_>, now: Instant) -> bool {
        let mut more = false;
        for id in self.ids() {
            let mut budget = RESPONSES_PER_TURN;
            while let Some(link) = self.links[id.index()].as_mut().filter(|_| budget > 0)
                && let Poll::Ready(heard) = link.poll(context)
            {
                budget -= 1;
                match heard {
                    Heard::Opened => {
                        self.route.replica(id).opened(now);
                        self.send(now, id, Vec::new());
                    }
                    Heard::Response(response) => self.on_response(now, id, response),
                    Heard::Closed(trouble) => self.close(now, id, trouble),
                }
            }
            more |= budget == 0;
        }
        more
    }

    fn ids(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        (0..self.links.len() as u8).map(ReplicaId)
    }

    fn close(&mut self, now: Instant, id: ReplicaId, trouble: Trouble) {
        self.links[id.index()] = None;
        self.route.replica(id).fail(now, trouble);
    }

    fn send(&mut self, now: Instant, id: ReplicaId, batches: Vec<pb::Batch>) {
        if self.links[id.index()].as_ref().is_some_and(|link| !link.send(batches)) {
            self.close(now, id, Trouble::Unreachable("it stopped reading".into()));
        }
    }

    fn on_response(&mut self, now: Instant, id: ReplicaId, response: pb::SubmitResponse) {
        self.route.heard(now, id, !response.not_serving);
        if response.crowd > 0 {
            self.route.note_crowd(response.crowd);
        }
        if response.settling {
            self.route.replica(id).settling(now);
        }
        if response.pong {
            self.route.replica(id).ponged(now);
        }
        let pace = Duration::from_micros(response.pace_us.into()).min(PACE_MAX);
        self.route.replica(id).expect_gaps(pace);
        if self.route.current() == Some(id) {
            self.shared.pace_us_max.fetch_max(pace.as_micros() as u64, Ordering::Relaxed);
            self.linger.pace = pace;
        }
        for reply in response.replies {
            self.route.replica(id).answered(now);
            if let Some(problem) = reply.problem {
                self.on_problem(now, id, reply.id, problem.into());
                continue;
            }
            let answers = reply.answers.into_iter().map(Answer::try_from);
            let answers = answers.collect::<Result<Vec<_>, _>>().ok();
            let Some(answers) = answers.filter(|all| self.outbox.fits(reply.id, all)) else {
                return self.close(now, id, Trouble::Unreachable("a malformed reply".into()));
            };
            if answers.contains(&Answer::HistoryMissing) {
                self.route.replica(id).pass_over(now);
            }
            self.outbox.answer(now, reply.id, &answers, |height| self.shared.acknowledge(height));
        }
    }

    fn on_problem(&mut self, now: Instant, id: ReplicaId, batch: u64, problem: Problem) {
        if problem.code == ProblemCode::Overloaded {
            self.shared.overloads.fetch_add(1, Ordering::Relaxed);
            self.outbox.overloaded(id, batch, now + problem.retry_after.max(OVERLOAD_WAIT_MIN));
        } else if let Some(error) = Error::lasting(&problem) {
            self.outbox.fail(batch, &error);
        } else {
            self.route.replica(id).pass_over(now);
            self.outbox.turned_away(now, id, batch, &problem.detail);
        }
    }

    /// Does all that is due, and returns when to look again. Sending comes between two looks at
    /// the route: it needs the route's choice, and it starts the route's watch for silence.
    fn act(&mut self, now: Instant) -> Option<Instant> {
        let mut wake_at = self.steer(now);
        self.outbox.resume(now);
        self.give_up(now);
        if now >= self.linger.until() && !self.route.is_swamped(now) {
            self.shared.inbox.lock().watched = false;
            if let sent @ 1.. = self.flush(now) {
                self.linger.sent(now, sent);
                wake_at = self.steer(now);
            }
        }
        let (until, mut inbox) = (self.linger.until(), self.shared.inbox.lock());
        // In a longer linger, a request's deadline might pass unseen.
        inbox.watched = now < until && until <= now + PACE_MAX;
        let oldest = inbox.oldest();
        let unsent = oldest.is_some() || self.outbox.has_waiting();
        let lingering = (inbox.watched || unsent && now <= until).then_some(until);
        let expiry = oldest.map(|begun| begun + self.shared.options.deadline);
        [wake_at, self.outbox.wake_at(), lingering, expiry].into_iter().flatten().min()
    }

    /// Lets the route tend the links, and takes batches back from replicas that it gave up.
    fn steer(&mut self, now: Instant) -> Option<Instant> {
        let doubted = self.shared.doubted.swap(0, Ordering::Relaxed);
        for id in self.ids().filter(|id| doubted >> id.0 & 1 == 1) {
            if self.route.replica(id).doubt(now) {
                self.send(now, id, Vec::new());
            }
        }
        let (before, mut actions) = (self.route.current(), Vec::new());
        let wake_at = self.route.poll(now, &mut actions);
        for (id, action) in actions {
            match action {
                Action::Ping => self.send(now, id, Vec::new()),
                Action::HangUp => self.links[id.index()] = None,
                Action::Dial => {
                    let dial = |endpoint| Link::dial(endpoint, self.shared.bearer.clone());
                    self.links[id.index()] = self.endpoints[id.index()].clone().map(dial);
                }
            }
        }
        if before.is_some_and(|id| !self.route.is_relied_on(id)) {
            self.shared.failovers.fetch_add(1, Ordering::Relaxed);
        }
        for id in self.ids().filter(|&id| !self.route.is_relied_on(id)) {
            self.outbox.recall(id);
        }
        if self.route.take_changed() {
            self.publish();
        }
        wake_at
    }

    fn publish(&self) {
        let channel = |id: ReplicaId| Some((id, self.links[id.index()].as_ref()?.channel()?));
        self.view.send_replace(View {
            usable: self.route.usable().into_iter().filter_map(channel).collect(),
            troubles: Troubles(self.route.troubles()),
            settled: self.route.is_settled(),
        });
    }

    /// Ends the requests that are past their deadline, or all of them if the key is bad.
    fn give_up(&mut self, now: Instant) {
        let current = self.route.current();
        let denial = if current.is_none() { self.view.borrow().denial() } else { None };
        if let Some(error) = &denial {
            self.outbox.fail_all(error);
        }
        let mut ended = self.outbox.expire(now);
        let is_over =
            |draft: &Draft| denial.is_some() || draft.begun + self.shared.options.deadline <= now;
        let mut inbox = self.shared.inbox.lock();
        while let Some(draft) = inbox.pop_if(is_over) {
            ended.push((draft, self.outbox.obstacle(current)));
        }
        drop(inbox);
        for (draft, obstacle) in ended {
            let unknown = || self.view.borrow().unknown(now - draft.begun, obstacle);
            let error = denial.clone().unwrap_or_else(unknown);
            draft.fail(&error);
        }
    }

    /// Sends all that the window has room for. Returns how many requests that was.
    fn flush(&mut self, now: Instant) -> usize {
        let Some(id) = self.route.current() else { return 0 };
        let mut sent = 0;
        while self.links[id.index()].is_some() {
            let (mut batches, mut room) = (Vec::new(), MESSAGE_REQUESTS_MAX);
            loop {
                self.outbox.admit(&mut self.shared.inbox.lock());
                let Some(batch) = self.outbox.send(id, room) else { break };
                self.route.replica(id).sent(now);
                room -= batch.requests.len();
                batches.push(batch);
            }
            if batches.is_empty() {
                break;
            }
            self.send(now, id, batches);
            sent += MESSAGE_REQUESTS_MAX - room;
        }
        sent
    }
}
