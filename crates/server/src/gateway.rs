//! The handle through which the client-facing APIs reach their replica.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use kestrel_api::{Problem, pb};
use kestrel_gateway::turned_away;
use kestrel_ledger::FinalState;
use kestrel_node::ExecutionWork;
use kestrel_replica::{
    CallId, Event, Freshness, Interest, Listener, Reply, Retry, Status, Submission,
};
use kestrel_store::{HistoryReader, RealDisk};
use kestrel_types::{Answer, Batch, ClusterKeys, Finality, Height, MemberId, MemberLimits};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::{
    arrival::{self, Lag},
    bootstrap,
    mailbox::Budget,
    members::Held,
    metrics::Metrics,
    service::SnapshotFiles,
    switchboard::Switchboard,
    usage::{Party, Resource, Usage},
};

/// What may wait for the replica's thread on behalf of clients.
const UNHANDLED_BYTES_MAX: usize = 16 << 20;

/// One answer for each request of a batch, or why the batch must be sent again.
pub type Submitted = Result<Vec<Answer>, Problem>;

/// Submits, reads and watches, on behalf of clients. Cheap to clone.
///
/// It checks only a member's limits: callers authenticate the member and bound the batch first.
#[derive(Clone)]
pub struct Gateway {
    board: Arc<Switchboard>,
    history: HistoryReader<RealDisk>,
    snapshot_files: Arc<SnapshotFiles>,
    keys: Arc<ClusterKeys>,
}

impl Gateway {
    pub(crate) fn new(
        board: Arc<Switchboard>,
        history: HistoryReader<RealDisk>,
        snapshot_files: SnapshotFiles,
        keys: Arc<ClusterKeys>,
    ) -> Self {
        Self { board, history, snapshot_files: Arc::new(snapshot_files), keys }
    }

    /// Submits a batch at once, whether or not the future is ever polled. Without a majority the
    /// future may wait for as long as the stall lasts. Dropping it abandons the batch.
    pub fn submit(&self, batch: &Batch) -> impl Future<Output = Submitted> + use<> {
        let ((sender, receiver), listener) = (oneshot::channel(), Listener::default());
        self.submit_with(batch, listener.interest(), |submitted| drop(sender.send(submitted)));
        async {
            let _listener = listener;
            receiver.await.unwrap_or_else(|_| Err(turned_away(Retry::Draining)))
        }
    }

    /// Like [`submit`](Self::submit), without a task for each batch. `done` runs exactly once,
    /// mostly on the replica's own thread but perhaps before this returns,
    /// so it should do no more than push onto a channel.
    pub fn submit_with(
        &self,
        batch: &Batch,
        interest: Interest,
        done: impl FnOnce(Submitted) + Send + 'static,
    ) {
        let (member, requests) = (batch.client.member, batch.requests.len() as u64);
        self.usage().charge(Party::Member(member), Resource::Requests, requests);
        let is_serving = || self.board.status.borrow().serving;
        let reservation = match self.board.members.admit(batch, self.keys.keys.len(), is_serving) {
            Ok(reservation) => reservation,
            Err(Held { reason, problem }) => {
                self.usage().refuse(Party::Member(member), reason);
                return done(Err(problem));
            }
        };
        let done = move |submitted| {
            drop(reservation);
            done(submitted);
        };
        let call =
            self.board.calls.open(Caller::Submitter(member, arrival::current(), Box::new(done)));
        let submission = Submission::new(call, batch).weighted(self.limits(member).weight);
        self.ask(call, submission.size(), Event::Submit(submission.while_wanted(interest)));
    }

    /// Waits until the final state and the history are fresh enough, and says how far they reach.
    pub async fn read(&self, freshness: Freshness) -> Result<Height, Retry> {
        let (sender, receiver) = oneshot::channel();
        let call = self.board.calls.open(Caller::Reader(sender));
        self.ask(call, 0, Event::Read(call, freshness));
        receiver.await.unwrap_or(Err(Retry::Draining))
    }

    /// Runs `look` on the final state and the proof of its header (`None` at genesis). It runs on
    /// the execution worker, between blocks, so it must take microseconds.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&FinalState<'_>, Option<&Finality>) -> T + Send + 'static,
    ) -> Result<T, Retry> {
        let (sender, receiver) = oneshot::channel();
        let charge = self.board.calls.inspections.charge(0).await;
        self.board.execution.post(ExecutionWork::Inspect(Box::new(|state, finality| {
            drop((charge, sender.send(look(state, finality))));
        })));
        receiver.await.map_err(|_| Retry::Draining)
    }

    /// A member's limits and weight, as of the final state here. It takes one lock and one lookup.
    pub fn limits(&self, member: MemberId) -> MemberLimits {
        self.board.members.limits(member)
    }

    /// The final history. Its calls may touch the disk, so make them with `spawn_blocking`.
    pub fn history(&self) -> &HistoryReader<RealDisk> {
        &self.history
    }

    pub(crate) fn bootstrap(
        &self,
        request: &pb::BootstrapRequest,
    ) -> Result<pb::BootstrapResponse, Problem> {
        bootstrap::answer(&self.board, request)
    }

    pub(crate) fn recover(&self, order: kestrel_types::RecoveryOrder) {
        self.board.tell_replica(Event::Recover(Box::new(order)));
    }

    pub(crate) fn snapshot_files(&self) -> &SnapshotFiles {
        &self.snapshot_files
    }

    /// The replica's view of itself. The value is always recent, but it counts as changed only
    /// when `standing`, `leader`, `drained` or the set of replicas that serve has.
    pub fn status(&self) -> watch::Receiver<Arc<Status>> {
        self.board.status.subscribe()
    }

    /// Any look at the state from now on includes all that was acknowledged before this moment.
    pub(crate) fn current_at(&self) -> Option<Instant> {
        self.board.epoch.instant(self.board.status.borrow().current_at?)
    }

    /// The time on the replica's monotonic clock.
    pub(crate) fn monotonic(&self) -> Duration {
        self.board.epoch.monotonic()
    }

    /// Where charges and refusals are recorded, for the operator to see.
    pub fn usage(&self) -> &Usage {
        &self.board.metrics.usage
    }

    pub(crate) fn lag(&self) -> &Lag {
        &self.board.metrics.lag
    }

    /// How many connections the client port has.
    pub fn connections(&self) -> u32 {
        self.board.metrics.connections.get() as u32
    }

    /// The replica's view of itself, a few milliseconds old at most.
    pub fn current_status(&self) -> Arc<Status> {
        self.board.status.borrow().clone()
    }

    /// How far the history can be read, renewed as soon as that moves.
    pub fn archived(&self) -> watch::Receiver<Height> {
        self.board.archived.subscribe()
    }

    /// The cluster's id and its replicas' public keys.
    pub fn keys(&self) -> &ClusterKeys {
        &self.keys
    }

    fn ask(&self, call: CallId, bytes: usize, event: Event) {
        const PAUSE: Duration = Duration::from_millis(50);
        let Switchboard { calls, replica, metrics, .. } = &*self.board;
        match calls.unhandled.try_charge(bytes) {
            Some(charge) => replica.tell(event, Some(charge)),
            None => calls.close(Reply::Retry(call, Retry::Overloaded(PAUSE)), metrics),
        }
    }
}

/// Whoever waits for a [`Reply`].
enum Caller {
    /// With the time at which its batch arrived.
    Submitter(MemberId, Instant, Box<dyn FnOnce(Submitted) + Send>),
    Reader(oneshot::Sender<Result<Height, Retry>>),
}

/// The calls that have had no reply yet. The replica bounds how many there are, by turning the
/// excess away at once.
pub(crate) struct Calls {
    opened: AtomicU64,
    waiting: Mutex<HashMap<CallId, Caller, foldhash::fast::RandomState>>,
    unhandled: Budget,
    /// Kept small, since blocks queue behind them.
    inspections: Budget,
}

impl Default for Calls {
    fn default() -> Self {
        Self {
            opened: AtomicU64::new(0),
            waiting: Mutex::default(),
            unhandled: Budget::new(UNHANDLED_BYTES_MAX),
            inspections: Budget::of_items(256),
        }
    }
}

impl Calls {
    fn open(&self, caller: Caller) -> CallId {
        let call = CallId(self.opened.fetch_add(1, Ordering::Relaxed));
        self.waiting.lock().insert(call, caller);
        call
    }

    /// Hands a reply to its caller, who may have stopped listening.
    pub(crate) fn close(&self, reply: Reply, metrics: &Metrics) {
        let (Reply::Answered(call, _) | Reply::Readable(call, _) | Reply::Retry(call, _)) = reply;
        let caller = self.waiting.lock().remove(&call).expect("a call has exactly one reply");
        if let Reply::Retry(_, retry) = reply {
            metrics.turned_away(retry);
        }
        match (caller, reply) {
            (Caller::Submitter(member, since, done), Reply::Answered(_, answers)) => {
                metrics.answered(member, &answers, since.elapsed());
                done(Ok(answers));
            }
            (Caller::Submitter(member, _, done), Reply::Retry(_, retry)) => {
                if matches!(retry, Retry::Overloaded(_)) {
                    metrics.usage.refuse(Party::Member(member), "overloaded");
                }
                done(Err(turned_away(retry)));
            }
            (Caller::Reader(sender), Reply::Readable(_, height)) => _ = sender.send(Ok(height)),
            (Caller::Reader(sender), Reply::Retry(_, retry)) => _ = sender.send(Err(retry)),
            (_, reply) => unreachable!("{reply:?} is of another kind than its call"),
        }
    }

    pub(crate) fn unhandled_bytes(&self) -> usize {
        self.unhandled.used_bytes()
    }
}
