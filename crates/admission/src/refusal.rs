//! How a gateway tells a member to try again.

use std::time::Duration;

use kestrel_api::{Problem, ProblemCode};
use kestrel_replica::Retry;
use kestrel_types::{Answer, Denial, Role};

use crate::Quota;

/// The wait that is suggested when there is nothing better to go by.
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Room comes back only when the archiver or the operator acts.
const DISKS_FULL_WAIT: Duration = Duration::from_secs(1);

/// Why a batch or a call was not let in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The operator has suspended the member.
    Suspended,
    /// The member is over this limit of transfers a second, for this long if it sends nothing more.
    Rate(u64, Duration),
    /// Likewise for its bytes of history a day.
    History(u64, Duration),
    /// The member holds its share of the gateway. It should wait this long.
    Load(Duration),
    /// Too few replicas have room on their disks.
    DisksFull,
    /// The batch would open accounts beyond this many, which is what fits in the replica's memory.
    MemoryFull(u64),
    /// The member has as many of these open as it may.
    Quota(Quota),
    /// The key is a signing key, and the batch has no signature.
    Unsigned,
    /// The signature is not that of the key, for this batch.
    BadSignature,
    /// A member's batch registers a weak public key, or several.
    BadRegistration,
    /// A key of this role may not send the batch.
    Role(Role),
    /// Execution would deny the batch.
    Denied(Denial),
    /// A key that cannot pay has written all that it may, for this long.
    KeyHistory(Duration),
}

impl Refusal {
    /// What the sender of a batch of so many requests is told. A denial reads the same whoever made it.
    pub fn reply(self, requests: usize) -> Result<Vec<Answer>, Problem> {
        match self {
            Self::Denied(denial) => Ok(vec![Answer::Denied(denial); requests]),
            _ => Err(self.into()),
        }
    }

    /// Its name in the operator's metrics.
    pub fn reason(self) -> &'static str {
        match self {
            Self::Suspended => "suspended",
            Self::Rate(..) => "over_rate",
            Self::History(..) | Self::KeyHistory(_) => "over_history",
            Self::Denied(denial) => denial.code(),
            Self::Load(_) => "overloaded",
            Self::DisksFull => "disks_full",
            Self::MemoryFull(_) => "memory_full",
            Self::Unsigned => "unsigned",
            Self::BadSignature => "bad_signature",
            Self::BadRegistration => "bad_registration",
            Self::Role(_) => "wrong_role",
            Self::Quota(_) => "too_many_calls",
        }
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let over = |limit, unit| {
            format!(
                "this member is over its limit of {limit} {unit}, which the operator can raise: \
                 wait, and send the same again, under the same numbers"
            )
        };
        let (detail, wait) = match refusal {
            Refusal::Suspended => {
                let detail = "the operator has suspended this member. An earlier attempt may have \
                              settled: once the suspension is lifted, send the same again, under \
                              the same numbers";
                return Self::new(ProblemCode::Suspended, detail);
            }
            Refusal::Unsigned => {
                let detail = "this key must sign each batch: use a client with the \
                              key's file, or see docs/signing.md";
                return Self::new(ProblemCode::Forbidden, detail);
            }
            Refusal::BadSignature => {
                let detail =
                    "the signature is not this key's, for this batch, cluster and timeline";
                return Self::new(ProblemCode::Unauthenticated, detail);
            }
            Refusal::BadRegistration => {
                let detail =
                    "a member's batch may register one public key, which must have prime order";
                return Self::new(ProblemCode::Invalid, detail);
            }
            Refusal::Role(role) => {
                let detail = format!("a key with the role `{role}` may not send that");
                return Self::new(ProblemCode::Forbidden, detail);
            }
            Refusal::Denied(denial) => {
                return Self::new(ProblemCode::Forbidden, denial.to_string());
            }
            Refusal::KeyHistory(wait) => {
                let detail = "this key cannot pay, and has added all that it may to the history: \
                              wait, and send the same again";
                (detail.into(), wait)
            }
            Refusal::DisksFull => {
                let detail = "the replicas' disks are nearly full, until the operator makes room. An earlier \
                              attempt may have settled: wait, and send the same again, under the same numbers";
                (detail.into(), DISKS_FULL_WAIT)
            }
            Refusal::MemoryFull(accounts_max) => {
                let detail = format!(
                    "this replica has memory for only {accounts_max} accounts. Give the replicas more, or \
                     raise `tuning.memory_mib`, and then send the same again, under the same numbers"
                );
                // Clients show no detail of an overload.
                return Self { code: ProblemCode::Stalled, detail, retry_after: DISKS_FULL_WAIT };
            }
            Refusal::Load(wait) => return turned_away(Retry::Overloaded(wait)),
            Refusal::Rate(limit, wait) => (over(limit, "transfers a second"), wait),
            Refusal::History(limit, wait) => (over(limit, "bytes of history a day"), wait),
            Refusal::Quota(quota) => {
                let (max, what) = quota.bound();
                (format!("a member may have at most {max} {what} on one replica"), Duration::ZERO)
            }
        };
        let retry_after = RETRY_AFTER.saturating_add(wait);
        Self { code: ProblemCode::Overloaded, detail, retry_after }
    }
}

/// A problem that may be gone at the next attempt.
pub fn retryable(code: ProblemCode, detail: impl Into<String>) -> Problem {
    Problem { retry_after: RETRY_AFTER, ..Problem::new(code, detail) }
}

/// The problem of a call that the replica turned away.
pub fn turned_away(retry: Retry) -> Problem {
    let (code, retry_after) = match retry {
        Retry::Overloaded(wait) => (ProblemCode::Overloaded, wait),
        Retry::CatchingUp => (ProblemCode::CatchingUp, RETRY_AFTER),
        // An observer hears of its promotion only after the voters, so it can refuse nothing for good.
        Retry::Observer => (ProblemCode::NotVoter, RETRY_AFTER),
        Retry::SinceUnreached | Retry::UnlistedCurrency | Retry::DetailsNotInRules => {
            (ProblemCode::Invalid, Duration::ZERO)
        }
        Retry::Draining => (ProblemCode::Draining, RETRY_AFTER),
        Retry::HistoryMissing => (ProblemCode::HistoryMissing, RETRY_AFTER),
        Retry::DateInDoubt => (ProblemCode::Stalled, RETRY_AFTER),
        Retry::Stalled
        | Retry::NotInRules
        | Retry::Abandoned
        | Retry::Recovered
        | Retry::Released => (ProblemCode::Stalled, RETRY_AFTER),
    };
    Problem { code, detail: retry.to_string(), retry_after }
}

/// The problem of a batch that names another timeline than its gateway's. A gateway that serves is in
/// the present one. Any other may have yet to enter the batch's.
pub fn in_another_timeline(is_serving: bool) -> Problem {
    match is_serving {
        true => Problem::new(
            ProblemCode::Recovered,
            "the cluster has been recovered since the request's timeline",
        ),
        false => retryable(ProblemCode::Stalled, "this replica is not in the request's timeline"),
    }
}
