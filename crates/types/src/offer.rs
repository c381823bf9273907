//! Offers: payments that settle only if their payee accepts them.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, Currency, MemberId, Operation, Outcome, PaymentId, Reference, Refusal,
    Timestamp, Transfer, payment_id::decode_until,
};

/// The longest that an offer may last: an hour.
pub const OFFER_LIFETIME_MS_MAX: u32 = 60 * 60 * 1000;
/// The most offers that expire in one block, of all members together.
pub const BLOCK_OFFER_EXPIRIES_MAX: usize = 4096;
/// The most open offers that a member may have made, unless the operator sets another limit.
pub const OFFERS_MAX_DEFAULT: u32 = 1 << 20;

/// Why a payee rejects an offer: an ISO 20022 status reason code, such as `AC04`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "[u8; 4]")]
pub struct Reason([u8; 4]);

/// Text that is not a reason code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", Self::TEXT)]
pub struct InvalidReason;

impl InvalidReason {
    /// What a reason must be.
    pub const TEXT: &str = "a reason is four capital letters or digits, such as AC04";
}

impl Reason {
    /// The four characters.
    pub fn code(self) -> [u8; 4] {
        self.0
    }
}

impl TryFrom<[u8; 4]> for Reason {
    type Error = InvalidReason;

    fn try_from(code: [u8; 4]) -> Result<Self, Self::Error> {
        let is_valid = code.iter().all(|it| it.is_ascii_uppercase() || it.is_ascii_digit());
        is_valid.then_some(Self(code)).ok_or(InvalidReason)
    }
}

impl FromStr for Reason {
    type Err = InvalidReason;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        <[u8; 4]>::try_from(text.as_bytes()).map_err(|_| InvalidReason)?.try_into()
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(f)
    }
}

impl fmt::Debug for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// How an offer ended. Each ends exactly once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferEnd {
    /// The payee accepted it, and was paid.
    Accepted,
    /// The payee rejected it.
    Rejected(Reason),
    /// Its lifetime elapsed first.
    Expired,
    /// The payee accepted it, but one of its accounts had been frozen, blocked or closed meanwhile.
    Cancelled,
}

impl OfferEnd {
    /// The outcome of an answer that `asked` for some end, given that the offer ended in this one.
    #[inline]
    pub fn outcome_of(self, asked: Self) -> Outcome {
        Outcome::Refused(match self {
            _ if self == asked => return Outcome::Settled,
            Self::Accepted => Refusal::OfferAccepted,
            Self::Rejected(_) => Refusal::OfferRejected,
            Self::Expired => Refusal::OfferExpired,
            Self::Cancelled => Refusal::OfferCancelled,
        })
    }
}

/// An offer that settles only in a block that is dated before its deadline.
///
/// A lifetime counts from the offer's block, and only while the ledger runs. So it bounds neither a delay on the way to
/// the ledger nor an outage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Until {
    /// By the ledger's date.
    pub deadline: Timestamp,
    /// An [`Operation::Offer`]. Any other is malformed.
    #[serde(deserialize_with = "decode_until")]
    pub operation: Operation,
}

impl Operation {
    /// This offer with a deadline, if there is one. Give it its currency, its details and its id afterwards.
    #[must_use]
    pub fn until(self, deadline: impl Into<Option<Timestamp>>) -> Self {
        match deadline.into() {
            Some(deadline) => Self::Until(Box::new(Until { deadline, operation: self })),
            None => self,
        }
    }

    /// Its deadline, if it is an offer that has one.
    #[inline]
    pub fn deadline(&self) -> Option<Timestamp> {
        if let Self::Until(it) = self.within_currency() { Some(it.deadline) } else { None }
    }

    /// Offers `transfer` under a payment id. The payee has `lifetime_ms` to accept it.
    pub fn offer(id: PaymentId, transfer: Transfer, lifetime_ms: u32) -> Self {
        Self::Offer { transfer, lifetime_ms }.with_id(id)
    }

    /// If it answers an offer: that offer's payer and id, and the end that it asks for.
    #[inline]
    pub fn answer(&self) -> Option<(MemberId, PaymentId, OfferEnd)> {
        match *self {
            Self::Accept { payer, id } => Some((payer, id, OfferEnd::Accepted)),
            Self::Reject { payer, id, reason } => Some((payer, id, OfferEnd::Rejected(reason))),
            _ => None,
        }
    }
}

/// An offer that awaits its payee's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OpenOffer {
    /// The member that made it.
    pub payer: MemberId,
    /// That member's id for it.
    pub id: PaymentId,
    /// The member that may answer it.
    pub payee: MemberId,
    /// The paying account.
    pub from: AccountId,
    /// The receiving account.
    pub to: AccountId,
    /// What is reserved.
    pub amount: Amount,
    /// The currency of both accounts.
    pub currency: Currency,
    /// The payer's reference.
    pub reference: Reference,
    /// The date at which it is expected to expire: a block's, plus what was then left of its lifetime.
    pub expires: Timestamp,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccountId, Amount, Request, Seq, codec};

    #[test]
    fn only_a_bare_offer_decodes_under_a_deadline_and_only_rules_5_have_that() {
        let transfer = Transfer::new(AccountId(1), AccountId(2), Amount(3));
        let offer = Operation::Offer { transfer: transfer.clone(), lifetime_ms: 9 };
        let (deadline, details) = (Timestamp(7), crate::Details::new(&b"a"[..]).unwrap());
        let whole = offer.clone().until(deadline).in_currency(Currency::EUR).with_details(details);
        let whole = whole.with_id(PaymentId([1; 16]));
        assert_eq!((whole.inner(), whole.deadline()), (&offer, Some(deadline)));
        assert_eq!(whole.since(), crate::RulesVersion::V5);
        assert_eq!(codec::decode(&codec::encode(&whole)), Ok(whole.clone()));

        let once = codec::encode(&offer.clone().until(deadline));
        let wrapper = once.strip_suffix(&codec::encode(&offer)[..]).unwrap();
        let others = [Operation::Transfer(transfer), offer.in_currency(Currency::EUR), whole];
        let others = others.map(|it| codec::encode(&it.until(deadline)));
        for bytes in others.into_iter().chain([[&wrapper.repeat(1 << 20)[..], &once].concat()]) {
            assert_eq!(codec::decode::<Operation>(&bytes), Err(codec::Malformed));
        }
    }

    #[test]
    fn an_offer_and_its_acceptance_take_about_ninety_bytes_of_a_block() {
        let plain =
            Transfer::new(AccountId(30_000_000_000), AccountId(20_000_000_000), Amount(12_500));
        let transfer = Transfer { reference: Some("r".repeat(32).into()), ..plain };
        let (payer, id) = (MemberId(10_000), PaymentId([0xff; 16]));
        let bytes = |operation| codec::encode(&Request { seq: Seq(0), operation }).len();
        assert_eq!(bytes(Operation::offer(id, transfer, 10_000)), 71);
        assert_eq!(bytes(Operation::Accept { payer, id }), 20);
        assert_eq!(size_of::<Operation>(), 48);
    }
}
