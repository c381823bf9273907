//! The handle through which the client-facing APIs reach their replica.

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use kestrel_admission::{AdmissionControl, Offer, Quota, Refusal, turned_away};
use kestrel_api::{Problem, pb};
use kestrel_ledger::FinalState;
use kestrel_node::{ExecutionWork, Work};
use kestrel_replica::{CallId, Event, Freshness, Listener, Reply, Retry, Status, Submission};
use kestrel_store::{HistoryReader, RealDisk};
use kestrel_types::{
    Batch, ClusterId, ClusterKeys, Finality, Globals, Height, MemberId, ReplicaRole,
};
use parking_lot::MutexGuard;
use tokio::sync::{oneshot, watch};

use super::{bare_ids::BareIds, currencies::UnlistedOpenings};
use crate::{
    edge::snapshot_files::SnapshotFiles,
    net::{
        arrival,
        arrival::Lag,
        identity::Identity,
        usage::{Party, Resource, Usage},
    },
    runtime::{
        admission::Permit,
        calls::{Caller, Ended, Submitted},
        dispatcher::Dispatcher,
        tokens::RecentTokens,
    },
    setup::config::Storage,
    setup::{bootstrap, lockout::MemberLockout},
};

/// When a member that cannot pay for a linearizable read should come again.
const BARRIER_RETRY_AFTER: Duration = Duration::from_millis(100);

/// Submits, reads and watches, on behalf of clients. Cheap to clone.
///
/// It checks only a member's limits: callers authenticate the member and bound the batch first.
#[derive(Clone)]
pub struct Gateway {
    dispatcher: Arc<Dispatcher>,
    history: HistoryReader<RealDisk>,
    snapshot_files: Arc<SnapshotFiles>,
    storage: Storage,
    bare_ids: Arc<BareIds>,
}

impl Gateway {
    pub(crate) fn new(
        dispatcher: Arc<Dispatcher>,
        history: HistoryReader<RealDisk>,
        snapshot_files: SnapshotFiles,
        storage: Storage,
    ) -> Self {
        Self {
            dispatcher,
            history,
            snapshot_files: Arc::new(snapshot_files),
            storage,
            bare_ids: Arc::default(),
        }
    }

    /// The members that have lately sent this gateway payment ids that need a `since` and had none.
    pub(crate) fn members_without_since(&self) -> Vec<MemberId> {
        self.bare_ids.members(Instant::now())
    }

    /// The settings that tell the archiver how much to leave on the replicas.
    pub(crate) fn storage(&self) -> &Storage {
        &self.storage
    }

    /// Submits a batch at once, whether or not the future is ever polled. Without a majority the
    /// future may wait for as long as the stall lasts. Dropping it abandons the batch.
    pub fn submit(&self, batch: &Batch) -> impl Future<Output = Submitted> + use<> {
        self.submit_since(batch, None)
    }

    /// Likewise, for payment ids that were first sent after the height `since`.
    pub(crate) fn submit_since(
        &self,
        batch: &Batch,
        since: Option<u64>,
    ) -> impl Future<Output = Submitted> + use<> {
        let ((sender, receiver), listener) = (oneshot::channel(), Listener::default());
        let (member, offer) = (
            batch.client.member,
            Offer::new(self.next_call(), batch, listener.interest()).since(since),
        );
        self.usage().charge(Party::Member(member), Resource::Requests, batch.requests.len() as u64);
        let verdict = self.admission().admit(self.monotonic(), &offer);
        match verdict {
            Ok(submission) => {
                self.forward(member, arrival::current(), submission, |end| match end {
                    Ended::Known(it) => drop(sender.send(it)),
                    Ended::Unknown(problem) => drop(sender.send(Err(problem))),
                })
            }
            Err(refusal) => drop(sender.send(Err(self.refuse(member, refusal).into()))),
        }
        async {
            let _listener = listener;
            receiver.await.unwrap_or_else(|_| Err(turned_away(Retry::Draining)))
        }
    }

    /// Gives the replica a batch that was let in. `done` runs once, on one of the replica's threads, so
    /// it should do no more than push onto a channel.
    pub(crate) fn forward(
        &self,
        member: MemberId,
        arrived_at: Instant,
        submission: Submission,
        done: impl FnOnce(Ended) + Send + 'static,
    ) {
        if submission.relies_on_ids && submission.since.is_none() {
            self.bare_ids.note(member, arrived_at);
        }
        let caller = Caller::Submitter(member, arrived_at, Box::new(done));
        self.dispatcher.calls.waiting.lock().insert(submission.call(), caller);
        let since = submission.since.filter(|since| *since > self.final_height());
        let openings = UnlistedOpenings::of(member, &submission);
        if since.is_none() && openings.is_none() {
            return self.search(submission);
        }
        let gateway = self.clone();
        tokio::spawn(async move {
            let checked = async {
                if let Some(since) = since {
                    gateway.reach_since(member, since).await?;
                }
                if let Some(openings) = openings {
                    openings.ensure_repeats(&gateway).await?;
                }
                Ok(())
            };
            match checked.await {
                Ok(()) => gateway.search(submission),
                Err(why) => {
                    gateway.dispatcher.route(Work::Reply(Reply::Retry(submission.call(), why)))
                }
            }
        });
    }

    fn search(&self, submission: Submission) {
        match kestrel_node::submit(&self.history, submission) {
            Work::Replica(event) => self.dispatcher.tell_replica(event),
            other => self.dispatcher.route(other),
        }
    }

    /// No token that this replica has given is higher.
    fn final_height(&self) -> Height {
        self.tokens().newest().height().max(self.history.newest())
    }

    /// Waits until `since` is final here, or refuses it. A payment that was recorded at or below its own `since`
    /// would be hidden from the search for its repeat.
    async fn reach_since(&self, member: MemberId, since: Height) -> Result<(), Retry> {
        let freshness = if self.current_status().ordered >= since {
            Freshness::AtLeast(since)
        } else if self.admission().admit_barrier(self.monotonic(), member) {
            Freshness::Linearizable
        } else {
            return Err(Retry::Overloaded(BARRIER_RETRY_AFTER));
        };
        if self.read(freshness).await? < since { Err(Retry::SinceUnreached) } else { Ok(()) }
    }

    /// Fails at an observer, which orders nothing.
    pub(crate) fn must_vote(&self) -> Result<(), Problem> {
        let status = self.dispatcher.status.borrow();
        match status.role {
            ReplicaRole::Voter => Ok(()),
            ReplicaRole::Observer if self.identity().is_released() => {
                Err(turned_away(Retry::Released))
            }
            ReplicaRole::Observer => Err(turned_away(Retry::Observer)),
        }
    }

    pub(crate) fn next_call(&self) -> CallId {
        CallId(self.dispatcher.calls.opened.fetch_add(1, Ordering::Relaxed))
    }

    pub(crate) fn admission(&self) -> MutexGuard<'_, AdmissionControl> {
        self.dispatcher.admission.lock()
    }

    /// Takes one of the quota that this key draws on.
    pub(crate) fn open(
        &self,
        key: kestrel_types::Identity,
        quota: Quota,
    ) -> Result<Permit, Problem> {
        self.dispatcher
            .admission
            .open(key.into(), quota)
            .map_err(|it| self.refuse(key.member, it).into())
    }

    /// Records a refusal for the operator to see.
    pub(crate) fn refuse(&self, member: MemberId, refusal: Refusal) -> Refusal {
        if let Refusal::Load(wait) = refusal {
            self.dispatcher.metrics.turned_away(Retry::Overloaded(wait));
        }
        self.usage().refuse(Party::Member(member), refusal.reason());
        refusal
    }

    /// Waits until the final state and the history are fresh enough, and says how far they reach.
    pub async fn read(&self, freshness: Freshness) -> Result<Height, Retry> {
        let (sender, receiver) = oneshot::channel();
        let (call, charge) = (self.next_call(), self.dispatcher.calls.reads.charge(0).await);
        self.dispatcher.calls.waiting.lock().insert(call, Caller::Reader(sender));
        self.dispatcher.replica.tell(Event::Read(call, freshness), Some(charge));
        receiver.await.unwrap_or(Err(Retry::Draining))
    }

    /// Runs `look` on the final state and the proof of its header (`None` at genesis). It runs on
    /// the execution worker, between blocks, so it must take microseconds.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&FinalState<'_>, Option<&Finality>) -> T + Send + 'static,
    ) -> Result<T, Retry> {
        let (sender, receiver) = oneshot::channel();
        let charge = self.dispatcher.calls.inspections.charge(0).await;
        self.dispatcher.execution.post(ExecutionWork::Inspect(Box::new(|state, finality| {
            drop((charge, sender.send(look(state, finality))));
        })));
        receiver.await.map_err(|_| Retry::Draining)
    }

    /// The final history. Its calls may touch the disk, so make them with `spawn_blocking`.
    pub fn history(&self) -> &HistoryReader<RealDisk> {
        &self.history
    }

    pub(crate) fn bootstrap(
        &self,
        request: &pb::BootstrapRequest,
    ) -> Result<pb::BootstrapResponse, Problem> {
        let tell = |event| self.dispatcher.tell_replica(event);
        bootstrap::answer(self.dispatcher.bootstrap.as_ref(), &self.current_status(), request, tell)
    }

    pub(crate) fn recover(&self, order: kestrel_types::RecoveryOrder) {
        self.dispatcher.tell_replica(Event::Recover(Box::new(order)));
    }

    pub(crate) fn want_seal(&self, at_least: Height) {
        self.dispatcher.tell_replica(Event::WantSeal(at_least));
    }

    pub(crate) fn lockout(&self) -> &MemberLockout {
        &self.dispatcher.lockout
    }

    pub(crate) fn snapshot_files(&self) -> &SnapshotFiles {
        &self.snapshot_files
    }

    /// The replica's view of itself. The value is always recent, but it counts as changed only
    /// when `standing`, `leader`, `drained` or the set of replicas that serve has.
    pub fn status(&self) -> watch::Receiver<Arc<Status>> {
        self.dispatcher.status.subscribe()
    }

    /// Whether it serves, or would if it were not a released voter.
    pub(crate) fn is_in_touch(&self) -> bool {
        self.dispatcher.is_in_touch.load(Ordering::Relaxed)
    }

    /// Any look at the state from now on includes all that was acknowledged before this moment.
    pub(crate) fn current_at(&self) -> Option<Instant> {
        self.instant(self.dispatcher.status.borrow().current_at?)
    }

    /// The machine has not been suspended since this moment, as far as its clocks show.
    pub(crate) fn awake_since(&self) -> Instant {
        self.dispatcher.suspensions.awake_since()
    }

    /// A moment of the replica's monotonic clock, unless it is too far off ever to come.
    pub(crate) fn instant(&self, monotonic: Duration) -> Option<Instant> {
        self.dispatcher.process_clock.instant(monotonic)
    }

    /// The time on the replica's monotonic clock.
    pub(crate) fn monotonic(&self) -> Duration {
        self.dispatcher.process_clock.monotonic()
    }

    /// Where charges and refusals are recorded, for the operator to see.
    pub fn usage(&self) -> &Usage {
        &self.dispatcher.metrics.usage
    }

    /// The date against which this member's closes of days are checked. Only the operator can close one.
    /// Before rules 3 there is none, since no program of 0.2.0 can confirm a date.
    pub(crate) fn date_for_closes(&self, member: MemberId) -> Option<kestrel_types::Timestamp> {
        (member == MemberId::OPERATOR
            && self.current_status().final_header.next_rules >= kestrel_types::RulesVersion::V3)
            .then(|| {
                let date = self.current_status().date;
                let agreed = date.clocks.max(date.is_known.then_some(date.ledger));
                agreed
                    .unwrap_or_else(|| self.dispatcher.process_clock.clock().wall.max(date.ledger))
            })
    }

    /// Keeps the ledger's globals for the replica's report.
    pub(crate) fn note_globals(&self, globals: Globals, is_archived: bool) {
        *self.dispatcher.metrics.is_archived.lock() = Some(is_archived);
        *self.dispatcher.metrics.globals.lock() = Some(globals);
    }

    pub(crate) fn lag(&self) -> &Lag {
        &self.dispatcher.metrics.lag
    }

    /// How many connections the client port has.
    pub fn connections(&self) -> u32 {
        self.dispatcher.metrics.connections.get() as u32
    }

    /// The replica's view of itself, a few milliseconds old at most.
    pub fn current_status(&self) -> Arc<Status> {
        self.dispatcher.status.borrow().clone()
    }

    /// How far the history can be read, renewed as soon as that moves.
    pub fn archived(&self) -> watch::Receiver<Height> {
        self.dispatcher.archived.subscribe()
    }

    /// Of the blocks that have become final since the start, none above this height has revoked a key or
    /// changed a member's limits.
    pub(crate) fn access_changed_at(&self) -> Height {
        Height(self.dispatcher.access_changed_at.load(Ordering::SeqCst))
    }

    pub(crate) fn tokens(&self) -> &RecentTokens {
        &self.dispatcher.tokens
    }

    /// The cluster.
    pub fn cluster(&self) -> ClusterId {
        self.identity().cluster
    }

    /// The public keys of every epoch that the replica knows.
    pub fn keys(&self) -> Arc<ClusterKeys> {
        self.identity().membership().keys.clone()
    }

    pub(crate) fn peers(&self) -> &crate::peers::Peers {
        &self.dispatcher.peers
    }

    pub(crate) fn identity(&self) -> &Identity {
        &self.dispatcher.peers.identity
    }
}
