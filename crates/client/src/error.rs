//! Every way in which a call can end without the ledger's decision.

use std::{fmt, sync::Arc, time::Duration};

use kestrel_api::{Problem, ProblemCode};
use kestrel_types::ReplicaId;

/// Why a call has no result. A refusal is not among these: it is a [`Decision`](crate::Decision).
///
/// Only [`Conflict`](Self::Conflict) and [`Retired`](Self::Retired) rule out that some attempt has
/// settled or will. After any other, a request must keep its number. Both speak of that number
/// alone: the ledger cannot tell whether the same payment was also sent under another.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The deadline passed, a recovery overtook the call, or a retry was turned away. A request **may yet
    /// settle**: send it again under the same number.
    #[error("not yet known: {0}")]
    Unknown(Arc<Delay>),
    /// The number was already used for a different operation. This one was not applied under it.
    #[error(
        "conflict: this sequence number or payment id was already used for a different operation"
    )]
    Conflict,
    /// The payment's [logbook](crate::Logbook) cannot go on, as when a copy of its file has taken
    /// over. The payment **may have settled**, from either copy and under any number.
    #[error("{0}")]
    Logbook(Arc<str>),
    /// The data, or any use of the number, lies before what the cluster still retains. A request
    /// **may have settled**.
    #[error("too old: the cluster no longer retains that history")]
    TooOld,
    /// The key is unknown or revoked. This says nothing of earlier attempts under the same number.
    #[error("the key was not accepted: {0}")]
    Unauthenticated(Arc<str>),
    /// The operator has suspended the member. This says nothing of earlier attempts under the same
    /// number.
    #[error("suspended: the operator has suspended this member")]
    Suspended,
    /// The operator has retired the client number. Said of one request, this is final: nothing was
    /// or will be applied under its number, so it may be sent anew under another client number.
    /// From [`Client::next_seq`](crate::Client::next_seq) it says nothing of any request.
    #[error("retired: the operator has retired this client number")]
    Retired,
    /// The request [named a timeline](crate::Client::submit_in) that a recovery or a restore has ended.
    /// It **may have settled** before that, even in this very call, so look the number up.
    #[error("recovered: the cluster has been recovered or restored since the request's timeline")]
    Recovered,
    /// The cluster lacks blocks that were final, or this is the older of two ledgers. Payments that were
    /// acknowledged **may be missing**: stop, and tell the operator.
    #[error("forked: {0}")]
    Forked(Arc<str>),
    /// The key may not do this, or not without approvals. This says nothing of earlier calls under the
    /// same number.
    #[error("not permitted: {0}")]
    Forbidden(Arc<str>),
    /// There is no such thing, or it is another member's.
    #[error("not found: {0}")]
    NotFound(Arc<str>),
    /// The call is malformed. This says nothing of earlier calls under the same number.
    #[error("invalid: {0}")]
    Invalid(Arc<str>),
    /// A replica's response breaks the contract, as one of a much newer version might.
    #[error("a replica's response is malformed: {0}")]
    Malformed(&'static str),
    /// A replica gave a receipt or a proof that does not hold against the profile's keys.
    #[error("a replica gave a false proof: {0}")]
    FalseProof(#[from] kestrel_types::Invalid),
    /// The client already holds [`Options::queued_max`](crate::Options::queued_max) unsent
    /// requests. This attempt was not sent.
    #[error("the client's queue is full: wait for answers before submitting more")]
    QueueFull,
}

impl Error {
    /// What this end of one attempt says of a request that may have been sent before. That an attempt was
    /// malformed or not permitted would read as "nothing was recorded", so it becomes [`Unknown`](Self::Unknown).
    #[must_use]
    pub fn of_repeat(self) -> Self {
        if !matches!(self, Self::Invalid(_) | Self::Forbidden(_)) {
            return self;
        }
        Self::unknown(Obstacle::RepeatFailed(self.to_string().into()))
    }

    pub(crate) fn unknown(obstacle: Obstacle) -> Self {
        Self::unknown_after(Duration::ZERO, obstacle)
    }

    pub(crate) fn unknown_after(waited: Duration, obstacle: Obstacle) -> Self {
        Self::Unknown(Arc::new(Delay { waited, obstacle, troubles: Troubles::default() }))
    }

    /// The error for a replica that serves a timeline which is known to have ended.
    pub(crate) fn second_ledger() -> Self {
        Self::Forked("the replica serves a timeline from before the last recovery".into())
    }

    /// The error for a problem that no retry would repair.
    pub(crate) fn lasting(problem: &Problem) -> Option<Self> {
        let detail = problem.detail.as_str().into();
        match problem.code {
            ProblemCode::Invalid => Some(Self::Invalid(detail)),
            ProblemCode::Unauthenticated => Some(Self::Unauthenticated(detail)),
            ProblemCode::Forbidden => Some(Self::Forbidden(detail)),
            ProblemCode::NotFound => Some(Self::NotFound(detail)),
            ProblemCode::TooOld => Some(Self::TooOld),
            ProblemCode::Suspended => Some(Self::Suspended),
            ProblemCode::Retired => Some(Self::Retired),
            ProblemCode::Recovered => Some(Self::Recovered),
            ProblemCode::Forked => Some(Self::Forked(detail)),
            _ => None,
        }
    }
}

/// What a call was still waiting for when its deadline passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delay {
    /// How long it waited.
    pub waited: Duration,
    /// What stood in its way last.
    pub obstacle: Obstacle,
    /// What is wrong with each replica that the client cannot use.
    pub troubles: Troubles,
}

/// The replicas that are not fit to be asked, by ascending id, each with the reason.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Troubles(pub Vec<(ReplicaId, Trouble)>);

/// What kept a call from its answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    /// No replica was fit to be asked.
    #[error("no replica is serving")]
    NoReplica,
    /// The replica took the call and has not answered.
    #[error("replica {0} has not answered")]
    Unanswered(ReplicaId),
    /// The cluster asked this member to slow down.
    #[error("the cluster is overloaded, or this member is over a limit, and is held back")]
    Overloaded,
    /// The request's number was used, and the replicas asked lack the history of that use.
    #[error("the number was used before, and its outcome is not at hand yet")]
    HistoryMissing,
    /// The read reaches below the floor, and an observer that may have the archive has not answered.
    #[error(
        "the voters no longer retain that history, and an observer that may have it in the archive \
         has not answered. Ask again later, or name a later start"
    )]
    ArchiveOutOfReach,
    /// The ledger takes no more gaps from this client, or no more clients from this member, or is
    /// still releasing the member's expired holds.
    #[error(
        "too many client numbers or gaps in sequence numbers (send each skipped number's own \
         request, or a transfer of zero), or expired holds that are still being released. Send the \
         same again, under the same number"
    )]
    OverBound,
    /// The payment's creation time is too far from the ledger's date.
    #[error("{}", kestrel_api::MISTIMED)]
    Mistimed,
    /// The payment's creation time had grown too old by the time that it was ordered.
    #[error(
        "the request waited too long to be recorded under the time at which it was made. Another \
         attempt may still settle: send the same again under the same payment id"
    )]
    Outdated,
    /// The ledger's date has not reached the payment's `since`, although this machine's clock has.
    #[error(
        "the ledger's date is behind this machine's clock, and has not reached `since`. The \
         operator may have yet to confirm the date: send the same again later"
    )]
    DateBehind,
    /// The connector tells the outcome only once the ledger's date has reached the instruction's.
    #[error(
        "`instructed` is ahead of the ledger's date: send the same again later, and correct your clock"
    )]
    DatedAhead,
    /// A recovery ended the timeline in which the request was first sent.
    #[error(
        "the cluster has been recovered, and may have forgotten a refusal. Send the request again only \
         if you have not replaced it"
    )]
    Recovered,
    /// The ledger's date had passed that of the signature when the request got its place.
    #[error("its signature expired: compare this machine's clock with the ledger's date")]
    SignatureExpired,
    /// The key's token is slow, or cannot be reached.
    #[error("the key has not signed: {0}")]
    Unsigned(Arc<str>),
    /// The replica turned the call away for now.
    #[error("replica {0} said: {1}")]
    TurnedAway(ReplicaId, Arc<str>),
    /// One attempt failed for good, but another may have been recorded.
    #[error("an earlier attempt may have been recorded, although the last was turned away ({0})")]
    RepeatFailed(Arc<str>),
    /// The request answers an offer that the ledger does not know.
    #[error(
        "no such offer to this member is open, or has ended in the retained history. If one is made, an attempt \
         that is still on its way may end it"
    )]
    StrayAnswer,
}

/// Why a replica is not fit to be asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    /// The first attempt to connect has not ended.
    #[error("still connecting")]
    Connecting,
    /// The connection failed or broke.
    #[error("unreachable ({0})")]
    Unreachable(Arc<str>),
    /// It does not accept the key.
    #[error("does not accept the key ({0})")]
    Denied(Arc<str>),
    /// By its own word it is catching up, shutting down, closed to members or out of touch with a majority.
    #[error("catching up, stopping, closed to members, or cut off from a majority")]
    NotServing,
    /// It owes an answer and has stopped sending even keep-alives.
    #[error("silent")]
    Silent,
}

impl fmt::Display for Delay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "after {:.1} s, {}", self.waited.as_secs_f64(), self.obstacle)?;
        if self.troubles.0.is_empty() { Ok(()) } else { write!(f, "; {}", self.troubles) }
    }
}

impl fmt::Display for Troubles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let groups = self.0.chunk_by(|(_, one), (_, other)| one == other).map(|alike| {
            let ids: Vec<_> = alike.iter().map(|(id, _)| id.to_string()).collect();
            let plural = if ids.len() > 1 { "s" } else { "" };
            format!("replica{plural} {}: {}", ids.join(", "), alike[0].1)
        });
        f.write_str(&groups.collect::<Vec<_>>().join("; "))
    }
}
