//! All that the edge needs of its replica: to [`Submit`], to [`Read`] and to [`Follow`].

use std::{collections::BTreeSet, sync::Arc, time::Instant};

use futures_util::future::BoxFuture;
use kestrel_api::{Problem, pb};
use kestrel_ledger::FinalState;
use kestrel_replica::{CallId, Freshness, Retry, Status, Submission};
use kestrel_store::{HistoryReader, RealDisk};
use kestrel_types::{Answer, Finality, Height, MemberId, RecoveryOrder, ReplicaId};
use tokio::sync::watch;

use crate::tokens::RecentTokens;

/// One answer for each request of a batch, or why the batch must be sent again.
pub type Submitted = Result<Vec<Answer>, Problem>;

/// How a batch that the replica was given has ended.
pub enum Ended {
    /// It has its answers, or this attempt has recorded nothing.
    Known(Submitted),
    /// The replica has let go of it, and it may be recorded all the same.
    Unknown(Problem),
}

/// Runs once, on one of the replica's threads, so it should do no more than push onto a channel.
pub type OnEnded = Box<dyn FnOnce(Ended) + Send>;

/// A look at the final state and the proof of its header, which is `None` at genesis.
pub type Inspection = Box<dyn FnOnce(&FinalState<'_>, Option<&Finality>) + Send>;

/// Hands the replica work that changes it.
pub trait Submit: Send + Sync {
    /// Opens the call of a batch that was admitted. Exactly one of [`Self::submit`] and
    /// [`Self::turn_away`] must follow.
    fn open(&self, call: CallId, member: MemberId, arrived_at: Instant, done: OnEnded);

    /// Orders the batch of an open call, after any search for its payment ids.
    fn submit(&self, submission: Submission);

    /// Ends an open call without submitting its batch.
    fn turn_away(&self, call: CallId, why: Retry);

    /// Answers a request of `kestrel bootstrap`.
    fn bootstrap(&self, request: &pb::BootstrapRequest) -> Result<pb::BootstrapResponse, Problem>;

    /// Carries out an order of `kestrel recover`, whose authority the caller has checked.
    fn recover(&self, order: RecoveryOrder);

    /// Asks for a sealed snapshot of this height or a later one.
    fn want_seal(&self, at_least: Height);
}

/// Reads what is final.
pub trait Read: Send + Sync {
    /// Waits until the final state and the history are fresh enough, and says how far they reach.
    fn barrier(&self, call: CallId, freshness: Freshness) -> BoxFuture<'_, Result<Height, Retry>>;

    /// Waits until the execution worker has room for `look`, which then runs there between two blocks.
    fn inspect(&self, look: Inspection) -> BoxFuture<'_, ()>;

    /// The final history. Its calls may touch the disk.
    fn history(&self) -> &HistoryReader<RealDisk>;

    /// What the peers have reported. With `dial_observers`, it first tries to reach each observer.
    fn peer_reports(&self, dial_observers: bool) -> BoxFuture<'_, PeerReports>;
}

/// Follows the replica as it moves on. No call waits.
pub trait Follow: Send + Sync {
    /// The replica's view of itself. The value is always recent, but it counts as changed only
    /// when `standing`, `leader`, `drained` or the set of replicas that serve has.
    fn status(&self) -> &watch::Receiver<Arc<Status>>;

    /// How far the history can be read, renewed as soon as that moves.
    fn archived(&self) -> watch::Receiver<Height>;

    /// The checked tokens of the newest final blocks.
    fn tokens(&self) -> &RecentTokens;

    /// Of the blocks that have become final since the start, none above this height has revoked a key or
    /// changed a member's limits.
    fn access_changed_at(&self) -> Height;

    /// Whether it serves, or would if it were not a released voter.
    fn is_in_touch(&self) -> bool;

    /// The machine has not been suspended since this moment, as far as its clocks show.
    fn awake_since(&self) -> Instant;
}

/// The three interfaces together.
pub trait Replica: Submit + Read + Follow {}

impl<T: Submit + Read + Follow> Replica for T {}

/// What a replica has heard from the others, for the operator.
pub struct PeerReports {
    /// The final height that each has reported.
    pub final_heights: Vec<Height>,
    /// The members that have lately sent any of them payment ids without `since`.
    pub members_without_since: BTreeSet<MemberId>,
    /// The observers that were dialed in vain.
    pub unreachable_observers: Vec<ReplicaId>,
}
