//! Events, to and from the wire.

use kestrel_types::{
    AccountId, Amount, EventKind, HoldId, LedgerEvent, MemberId, OfferEnd, Reference,
};

use crate::{
    Invalid,
    operation::{currency, payment_id, reason},
    pb,
};

impl From<&LedgerEvent> for pb::Event {
    fn from(event: &LedgerEvent) -> Self {
        let transfer = pb::Transfer {
            from: event.from.0,
            to: event.to.0,
            amount: event.amount.0,
            reference: event.reference.text().unwrap_or_default().into(),
        };
        let mut wire = Self {
            payer: event.payer.0,
            payment_id: event.kind.payment_id().map(|id| id.to_string()),
            payee: Some(event.payee.0),
            transfer: Some(transfer),
            currency: event.currency.letters().map(char::from).iter().collect(),
            ..Self::default()
        };
        match event.kind {
            EventKind::HoldExpired(hold) => (wire.hold, wire.payee) = (Some(hold.0), None),
            EventKind::Offered { lifetime_ms, .. } => wire.lifetime_ms = Some(lifetime_ms),
            EventKind::OfferEnded(_, OfferEnd::Rejected(reason)) => {
                wire.reason = Some(reason.to_string());
            }
            EventKind::Withdrawn
            | EventKind::PaidOut
            | EventKind::OfferEnded(..)
            | EventKind::Notified(_) => {}
        }
        Self { kind: pb::EventKind::from(event.kind).into(), ..wire }
    }
}

impl From<EventKind> for pb::EventKind {
    #[inline]
    fn from(kind: EventKind) -> Self {
        match kind {
            EventKind::HoldExpired(_) => Self::HoldExpired,
            EventKind::Withdrawn | EventKind::PaidOut => Self::Withdrawn,
            EventKind::Offered { .. } => Self::Offered,
            EventKind::OfferEnded(_, OfferEnd::Accepted) => Self::Accepted,
            EventKind::OfferEnded(_, OfferEnd::Rejected(_)) => Self::Rejected,
            EventKind::OfferEnded(_, OfferEnd::Expired) => Self::Expired,
            EventKind::OfferEnded(_, OfferEnd::Cancelled) => Self::Cancelled,
            // It goes as a `FeedNotice`.
            EventKind::Notified(_) => Self::Unspecified,
        }
    }
}

impl pb::Event {
    /// Checks and converts an event. The message around it gives its index.
    pub fn checked(&self, index: u32) -> Result<LedgerEvent, Invalid> {
        let id = || payment_id(self.payment_id());
        let kind = match self.kind() {
            pb::EventKind::HoldExpired => EventKind::HoldExpired(HoldId(self.hold())),
            pb::EventKind::Withdrawn => EventKind::Withdrawn,
            pb::EventKind::Offered => {
                EventKind::Offered { id: id()?, lifetime_ms: self.lifetime_ms() }
            }
            pb::EventKind::Accepted => EventKind::OfferEnded(id()?, OfferEnd::Accepted),
            pb::EventKind::Rejected => {
                EventKind::OfferEnded(id()?, OfferEnd::Rejected(reason(self.reason())?))
            }
            pb::EventKind::Expired => EventKind::OfferEnded(id()?, OfferEnd::Expired),
            pb::EventKind::Cancelled => EventKind::OfferEnded(id()?, OfferEnd::Cancelled),
            pb::EventKind::Unspecified => return Err(Invalid("the kind of an event is unknown")),
        };
        let transfer = self.transfer.as_ref().ok_or(Invalid("an event needs a transfer"))?;
        Ok(LedgerEvent {
            index,
            kind,
            payer: MemberId(self.payer),
            payee: MemberId(self.payee.unwrap_or(self.payer)),
            from: AccountId(transfer.from),
            to: AccountId(transfer.to),
            amount: Amount(transfer.amount),
            currency: currency(&self.currency)?,
            reference: Reference::new(Some(&transfer.reference)),
        })
    }
}
