//! What a block did that its requests do not show.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, Currency, Executed, HoldId, MemberId, NoticeSummary, OfferEnd, Payment,
    PaymentId, Reference, Transfer,
};

/// The most holds that expire in one block, of all members together.
pub const BLOCK_HOLD_EXPIRIES_MAX: usize = 16_384;

/// A change to a reservation of money, or a withdrawal, with the payment that it is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerEvent {
    /// Its position in the block. Events that no request caused are numbered after the requests,
    /// although they take effect before them.
    pub index: u32,
    /// What happened.
    pub kind: EventKind,
    /// The member whose money was reserved.
    pub payer: MemberId,
    /// The other member that is told. A hold concerns only its payer, who is then named twice.
    pub payee: MemberId,
    /// The paying account.
    pub from: AccountId,
    /// The receiving account, or [`AccountId::NONE`] for a withdrawal.
    pub to: AccountId,
    /// What was reserved.
    pub amount: Amount,
    /// The currency of the paying account.
    pub currency: Currency,
    /// The payer's reference.
    pub reference: Reference,
}

/// The kinds of [`LedgerEvent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    /// The hold's lifetime elapsed, and its money was released.
    HoldExpired(HoldId),
    /// The payer took money out of the ledger. The payee is the operator, who pays it out elsewhere.
    Withdrawn,
    /// An offer was made, and awaits the payee's answer.
    Offered {
        /// The payer's id for it.
        id: PaymentId,
        /// How long the payee has.
        lifetime_ms: u32,
    },
    /// The offer of this id ended.
    OfferEnded(PaymentId, OfferEnd),
    /// The payer sent the payee a [notice](LedgerEvent::notice), whose own id is the reference. The two are only its
    /// sender and its reader, and no money is concerned. The API gives such an event as a notice, never as an event.
    Notified(NoticeSummary),
    /// A net settlement has paid the payer's credit out, and the payer is named twice. The API shows it as a withdrawal,
    /// so the operator is never told, even of its own: it pays out every withdrawal in its feed.
    PaidOut,
}

impl EventKind {
    /// A stable name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::HoldExpired(_) => "hold_expired",
            Self::Withdrawn | Self::PaidOut => "withdrawn",
            Self::Offered { .. } => "offered",
            Self::OfferEnded(_, OfferEnd::Accepted) => "accepted",
            Self::OfferEnded(_, OfferEnd::Rejected(_)) => "rejected",
            Self::OfferEnded(_, OfferEnd::Expired) => "expired",
            Self::OfferEnded(_, OfferEnd::Cancelled) => "cancelled",
            Self::Notified(_) => "notified",
        }
    }

    /// Whether it ends a reservation. The leaf and the receipt at its place are then the event's own.
    #[inline]
    pub fn is_ending(self) -> bool {
        matches!(self, Self::HoldExpired(_) | Self::OfferEnded(..))
    }

    /// Whether it announces an offer or a notice, whose details go with it.
    #[inline]
    pub fn is_announcement(self) -> bool {
        matches!(self, Self::Offered { .. } | Self::Notified(_))
    }

    /// The id of its offer, if it is about one.
    #[inline]
    pub fn payment_id(self) -> Option<PaymentId> {
        match self {
            Self::Offered { id, .. } | Self::OfferEnded(id, _) => Some(id),
            Self::HoldExpired(_) | Self::Withdrawn | Self::Notified(_) | Self::PaidOut => None,
        }
    }
}

impl LedgerEvent {
    /// The members in whose feeds it appears, each once. The sender of an offer or a notice has its answer instead.
    #[inline]
    pub fn readers(&self) -> impl Iterator<Item = MemberId> + use<> {
        let tells_payer = self.payer != self.payee && !self.kind.is_announcement();
        let tells_payee = self.payee != MemberId::OPERATOR || self.kind != EventKind::PaidOut;
        [tells_payee.then_some(self.payee), tells_payer.then_some(self.payer)].into_iter().flatten()
    }

    /// The payment that the money was reserved for.
    pub fn payment(&self) -> Payment {
        let Self { from, to, amount, currency, .. } = *self;
        let reference = self.reference.text().map(Box::from);
        Payment { transfer: Transfer { from, to, amount, reference }, currency }
    }
}

impl Executed {
    /// The event at this position in the block, if there is one.
    #[inline]
    pub fn event(&self, index: u32) -> Option<&LedgerEvent> {
        let found = self.events.binary_search_by_key(&index, |event| event.index);
        found.ok().map(|nth| &self.events[nth])
    }
}
