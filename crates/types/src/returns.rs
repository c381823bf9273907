//! Returns: payments that give back all or part of an earlier one.
//!
//! Execution has no history, so the gateway looks the payment up and puts what it found in the batch's
//! [annex](crate::Annex::originals). The member signs the accounts and the amount itself, so that evidence
//! can only bound what moves.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Amount, Annex, Batch, MemberId, Operation, PaymentId, Reason, Timestamp, Transfer};

/// How long after its date a payment can be returned.
pub const RETURN_PERIOD: Duration = Duration::from_hours(90 * 24);

/// Gives back money that a payment with an id has brought.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Return {
    /// From the account that was paid to the one that paid.
    pub transfer: Transfer,
    /// The member that made the payment.
    pub payer: MemberId,
    /// Which payment it was, and why it goes back.
    pub of: ReturnOf,
}

/// What a return says of itself in feeds and statements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReturnOf {
    /// The id that the payer gave the payment.
    pub payment_id: PaymentId,
    /// An ISO 20022 return reason code, such as `AC04`.
    pub reason: Reason,
}

/// What the history has of the payment that a return names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Original {
    /// All that it moved between the return's two accounts.
    pub amount: Amount,
    /// The date of the block in which it did.
    pub date: Timestamp,
}

impl Timestamp {
    /// Whether a payment of this date can still be returned in a block of the date `now`.
    pub fn is_returnable_at(self, now: Self) -> bool {
        now.0.saturating_sub(self.0) <= RETURN_PERIOD.as_micros() as u64
    }
}

impl Operation {
    /// The return, if it is one.
    #[inline]
    pub fn as_return(&self) -> Option<&Return> {
        if let Self::Return(it) = self.inner() { Some(it) } else { None }
    }
}

impl From<Return> for Operation {
    fn from(it: Return) -> Self {
        Self::Return(Box::new(it))
    }
}

impl Batch {
    /// The return `at` this position, if the gateway has yet to say anything of its payment.
    pub fn unsupported_return(&self, at: usize) -> Option<&Return> {
        self.requests[at].operation.as_return().filter(|_| self.annex.original(at).is_none())
    }
}

impl Annex {
    /// What the gateway says of the return `at` this position, if anything. `Some(None)` means that the retained
    /// history has no such payment.
    pub fn original(&self, at: usize) -> Option<Option<Original>> {
        self.originals.get(&(at as u16)).copied()
    }
}
