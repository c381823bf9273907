//! Returns: payments that give back all or part of an earlier one.
//!
//! Execution has no history, so the gateway looks the payment up and puts what it found in the batch's
//! [annex](crate::Annex::originals). The member signs the accounts and the amount itself, so that evidence
//! can only bound what moves.
//!
//! A search that finds nothing goes out of date if the payment settles afterwards. So execution first holds the
//! return back and tells the gateway the payment's [`PaymentStage`]. The gateway searches through that block,
//! and its word counts only while the payment is still at that stage.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Amount, Annex, MemberId, Operation, PaymentId, Reason, Timestamp, Transfer};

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

/// How far a payment has come, by the ledger's own tables. A payment that settles changes its stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PaymentStage {
    /// Its id is unused, or was used so long ago that only the history knows of it.
    Unknown,
    /// It is an open offer.
    Offered,
    /// Its id was used lately, and it has settled or failed.
    Ended,
}

/// What a gateway says of the payment that a return or a notice names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// The retained history has no such payment, through a block that found the payment at this stage.
    Absent(PaymentStage),
    /// The history has the payment.
    Found(Original),
}

impl Evidence {
    /// The payment, if it was found.
    pub fn found(self) -> Option<Original> {
        if let Self::Found(original) = self { Some(original) } else { None }
    }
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

    /// The payer and the id of the earlier payment that it is about, if it is a return or a notice. Its gateway must
    /// give [`Evidence`] of that.
    #[inline]
    pub fn earlier_payment(&self) -> Option<(MemberId, PaymentId)> {
        match self.inner() {
            Self::Return(it) => Some((it.payer, it.of.payment_id)),
            Self::Notify(it) => Some((it.payer, it.payment_id)),
            _ => None,
        }
    }
}

impl From<Return> for Operation {
    fn from(it: Return) -> Self {
        Self::Return(Box::new(it))
    }
}

impl Annex {
    /// What the gateway says of the return `at` this position, if anything.
    pub fn evidence(&self, at: usize) -> Option<Evidence> {
        self.originals.get(&(at as u16)).copied()
    }
}
