//! What a block did that its requests do not show.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, Currency, Executed, HoldId, MemberId, Payment, Reference, Transfer,
};

/// The most holds that expire in one block, of all members together.
pub const BLOCK_HOLD_EXPIRIES_MAX: usize = 16_384;

/// A change to a reservation of money, with the payment that the money was reserved for.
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
    /// The receiving account.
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
}

impl EventKind {
    /// A stable name for programs.
    pub fn code(self) -> &'static str {
        match self {
            Self::HoldExpired(_) => "hold_expired",
        }
    }
}

impl LedgerEvent {
    /// The members in whose feeds it appears, each once.
    #[inline]
    pub fn readers(&self) -> impl Iterator<Item = MemberId> + use<> {
        [Some(self.payee), (self.payer != self.payee).then_some(self.payer)].into_iter().flatten()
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
