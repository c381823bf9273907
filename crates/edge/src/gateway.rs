//! The handle through which the client-facing APIs reach their replica.

use std::{
    num::NonZeroU64,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use futures_util::FutureExt;
use kestrel_admission::{AdmissionControl, Offer, Quota, Refusal, turned_away};
use kestrel_api::Problem;
use kestrel_ledger::FinalState;
use kestrel_net::{
    arrival::{self, Lag},
    clock::ProcessClock,
    identity::Identity,
    usage::{Party, Resource, Usage},
};
use kestrel_replica::{CallId, Freshness, Listener, NamedSince, Retry, Status, Submission};
use kestrel_store::{HistoryReader, RealDisk};
use kestrel_types::{
    Batch, ClusterId, ClusterKeys, Finality, Globals, Height, MemberId, ReplicaRole, Timestamp,
};
use parking_lot::{Mutex, MutexGuard};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::sync::{oneshot, watch};

use crate::{
    admission::{Permit, SharedAdmission},
    bare_ids::BareIds,
    currencies::UnlistedOpenings,
    lockout::MemberLockout,
    replica::{Ended, Replica, Submitted},
    since::{Landmarks, Purpose},
    snapshot_files::SnapshotFiles,
};

/// Submits, reads and watches, on behalf of clients. Cheap to clone.
///
/// It checks only a member's limits: callers authenticate the member and bound the batch first.
#[derive(Clone)]
pub struct Gateway(Arc<Shared<dyn Replica>>);

struct Shared<R: ?Sized> {
    surroundings: Surroundings,
    calls_opened: AtomicU64,
    bare_ids: BareIds,
    landmarks: Landmarks,
    replica: R,
}

/// What the edge shares with the rest of its process.
pub struct Surroundings {
    /// Who the replica is, and who its peers are.
    pub identity: Arc<Identity>,
    /// The clock that the replica reads too.
    pub clock: ProcessClock,
    /// The members' limits and credit.
    pub admission: SharedAdmission,
    /// Whether the replica is closed to members.
    pub lockout: Arc<MemberLockout>,
    /// See [`Meters`].
    pub meters: Meters,
    /// Where the snapshots for backups lie.
    pub snapshot_files: SnapshotFiles,
    /// See [`Retention`].
    pub retention: Retention,
}

/// What the edge counts for the operator.
pub struct Meters {
    /// Open connections on the client port.
    pub connections: Gauge,
    /// Batches turned away because of the load.
    pub overloads: Counter,
    /// Each caller's charges and refusals.
    pub usage: Usage,
    /// How far the threads that serve members are behind.
    pub lag: Lag,
    /// Those of a recent final state.
    pub globals: Arc<Mutex<Option<Globals>>>,
    /// Whether that state shows an archiver's mark.
    pub is_archived: Arc<Mutex<Option<bool>>>,
}

/// The settings that tell the archiver how much to leave on the replicas.
pub struct Retention {
    /// `storage.retention_days`.
    pub retention_days: Option<NonZeroU64>,
    /// `storage.retention_mib`.
    pub retention_mib: Option<NonZeroU64>,
}

impl Gateway {
    /// The gateway to `replica`.
    pub fn new(replica: impl Replica + 'static, surroundings: Surroundings) -> Self {
        let (calls_opened, bare_ids, landmarks) = Default::default();
        Self(Arc::new(Shared { surroundings, calls_opened, bare_ids, landmarks, replica }))
    }

    pub(crate) fn replica(&self) -> &dyn Replica {
        &self.0.replica
    }

    /// The members that have lately sent this gateway payment ids without `since`.
    pub fn members_without_since(&self) -> Vec<MemberId> {
        self.0.bare_ids.members(Instant::now())
    }

    pub(crate) fn storage(&self) -> &Retention {
        &self.0.surroundings.retention
    }

    /// Submits a batch at once, whether or not the future is ever polled. Without a majority the
    /// future may wait for as long as the stall lasts. Dropping it abandons the batch.
    pub fn submit(&self, batch: &Batch) -> impl Future<Output = Submitted> + use<> {
        self.submit_since(batch, None)
    }

    /// Likewise, for payment ids that were first sent after `since`.
    pub fn submit_since(
        &self,
        batch: &Batch,
        since: Option<NamedSince>,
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
                self.note_bare_ids(member, &submission);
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

    /// Lists the member if the batch has payment ids without `since`, and says whether it has.
    pub(crate) fn note_bare_ids(&self, member: MemberId, submission: &Submission) -> bool {
        let is_bare = submission.has_ids && submission.named_since.is_none();
        if is_bare {
            self.0.bare_ids.note(member, Instant::now());
        }
        is_bare
    }

    /// Gives the replica a batch that was let in. `done` runs once, on one of the replica's threads, so
    /// it should do no more than push onto a channel.
    pub(crate) fn forward(
        &self,
        member: MemberId,
        arrived_at: Instant,
        mut submission: Submission,
        done: impl FnOnce(Ended) + Send + 'static,
    ) {
        self.replica().open(submission.call(), member, arrived_at, Box::new(done));
        let named = submission.named_since;
        submission.since = named.and_then(|since| self.obvious_height(since));
        let unresolved = named.filter(|_| submission.since.is_none());
        let openings = UnlistedOpenings::of(member, &submission);
        let has_early_details = submission.has_details && !self.has_rules_for_details();
        if unresolved.is_none() && openings.is_none() && !has_early_details {
            return self.replica().submit(submission);
        }
        let gateway = self.clone();
        let mut check = Box::pin(async move {
            let checked = async {
                if has_early_details {
                    gateway.ensure_rules_for_details().await?;
                }
                if let Some(since) = unresolved {
                    submission.since = gateway.height_of(member, since, Purpose::Batch).await?;
                }
                if let Some(openings) = openings {
                    openings.ensure_repeats(&gateway).await?;
                }
                Ok(())
            };
            match checked.await {
                Ok(()) => gateway.replica().submit(submission),
                Err(why) => gateway.replica().turn_away(submission.call(), why),
            }
        });
        // A batch that need not wait keeps its place among those of its stream.
        if (&mut check).now_or_never().is_none() {
            tokio::spawn(check);
        }
    }

    fn has_rules_for_details(&self) -> bool {
        self.replica().status().borrow().final_header.next_rules.has_details()
    }

    /// The refusal is final, so it rests on a linearizable read.
    async fn ensure_rules_for_details(&self) -> Result<(), Retry> {
        self.read(Freshness::Linearizable).await?;
        let rules = self.inspect(|state, _| state.header().next_rules).await?;
        if rules.has_details() { Ok(()) } else { Err(Retry::DetailsNotInRules) }
    }

    pub(crate) fn landmarks(&self) -> &Landmarks {
        &self.0.landmarks
    }

    /// Fails at an observer, which orders nothing.
    pub(crate) fn must_vote(&self) -> Result<(), Problem> {
        let status = self.replica().status().borrow();
        match status.role {
            ReplicaRole::Voter => Ok(()),
            _ if self.identity().is_released() => Err(turned_away(Retry::Released)),
            _ => Err(turned_away(Retry::Observer)),
        }
    }

    pub(crate) fn next_call(&self) -> CallId {
        CallId(self.0.calls_opened.fetch_add(1, Ordering::Relaxed))
    }

    pub(crate) fn admission(&self) -> MutexGuard<'_, AdmissionControl> {
        self.0.surroundings.admission.lock()
    }

    /// Takes one of the quota that this key draws on.
    pub(crate) fn open(
        &self,
        key: kestrel_types::Identity,
        quota: Quota,
    ) -> Result<Permit, Problem> {
        self.0
            .surroundings
            .admission
            .open(key.into(), quota)
            .map_err(|it| self.refuse(key.member, it).into())
    }

    /// Records a refusal for the operator to see.
    pub(crate) fn refuse(&self, member: MemberId, refusal: Refusal) -> Refusal {
        if let Refusal::Load(_) = refusal {
            self.0.surroundings.meters.overloads.inc();
        }
        self.usage().refuse(Party::Member(member), refusal.reason());
        refusal
    }

    /// Waits until the final state and the history are fresh enough, and says how far they reach.
    pub async fn read(&self, freshness: Freshness) -> Result<Height, Retry> {
        self.replica().barrier(self.next_call(), freshness).await
    }

    /// Runs `look` on the final state and the proof of its header (`None` at genesis). It runs on
    /// the execution worker, between blocks, so it must take microseconds.
    pub async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&FinalState<'_>, Option<&Finality>) -> T + Send + 'static,
    ) -> Result<T, Retry> {
        let (sender, receiver) = oneshot::channel();
        self.replica()
            .inspect(Box::new(|state, finality| drop(sender.send(look(state, finality)))))
            .await;
        receiver.await.map_err(|_| Retry::Draining)
    }

    /// The final history. Its calls may touch the disk, so make them with `spawn_blocking`.
    pub fn history(&self) -> &HistoryReader<RealDisk> {
        self.replica().history()
    }

    pub(crate) fn lockout(&self) -> &MemberLockout {
        &self.0.surroundings.lockout
    }

    pub(crate) fn snapshot_files(&self) -> &SnapshotFiles {
        &self.0.surroundings.snapshot_files
    }

    /// The replica's view of itself. The value is always recent, but it counts as changed only
    /// when `standing`, `leader`, `drained` or the set of replicas that serve has.
    pub fn status(&self) -> watch::Receiver<Arc<Status>> {
        let mut status = self.replica().status().clone();
        status.mark_unchanged();
        status
    }

    /// Any look at the state from now on includes all that was acknowledged before this moment.
    pub(crate) fn current_at(&self) -> Option<Instant> {
        self.instant(self.replica().status().borrow().current_at?)
    }

    /// A moment of the replica's monotonic clock, unless it is too far off ever to come.
    pub(crate) fn instant(&self, monotonic: Duration) -> Option<Instant> {
        self.0.surroundings.clock.instant(monotonic)
    }

    /// The time on the replica's monotonic clock.
    pub(crate) fn monotonic(&self) -> Duration {
        self.0.surroundings.clock.monotonic()
    }

    /// This machine's clock, which may be wrong.
    pub(crate) fn wall_clock(&self) -> Timestamp {
        self.0.surroundings.clock.clock().wall
    }

    /// Where charges and refusals are recorded, for the operator to see.
    pub fn usage(&self) -> &Usage {
        &self.0.surroundings.meters.usage
    }

    /// The date against which this member's closes of days are checked. Only the operator can close one.
    pub(crate) fn date_for_closes(&self, member: MemberId) -> Option<kestrel_types::Timestamp> {
        (member == MemberId::OPERATOR).then(|| {
            let date = self.current_status().date;
            let agreed = date.clocks.max(date.is_known.then_some(date.ledger));
            agreed.unwrap_or_else(|| self.wall_clock().max(date.ledger))
        })
    }

    /// Keeps the ledger's globals for the replica's report.
    pub(crate) fn note_globals(&self, globals: Globals, is_archived: bool) {
        *self.0.surroundings.meters.is_archived.lock() = Some(is_archived);
        *self.0.surroundings.meters.globals.lock() = Some(globals);
    }

    pub(crate) fn lag(&self) -> &Lag {
        &self.0.surroundings.meters.lag
    }

    /// How many connections the client port has.
    pub fn connections(&self) -> u32 {
        self.0.surroundings.meters.connections.get() as u32
    }

    /// The replica's view of itself, a few milliseconds old at most.
    pub fn current_status(&self) -> Arc<Status> {
        self.replica().status().borrow().clone()
    }

    /// How far the history can be read, renewed as soon as that moves.
    pub fn archived(&self) -> watch::Receiver<Height> {
        self.replica().archived()
    }

    /// The cluster.
    pub fn cluster(&self) -> ClusterId {
        self.identity().cluster
    }

    /// The public keys of every epoch that the replica knows.
    pub fn keys(&self) -> Arc<ClusterKeys> {
        self.identity().membership().keys.clone()
    }

    /// Who the replica is, and who its peers are.
    pub fn identity(&self) -> &Identity {
        &self.0.surroundings.identity
    }
}
