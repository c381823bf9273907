//! What a receipt proves. A request that is "settled" may have paid nothing, and a receipt may hide
//! part of a link, so each of those is a case of its own that no reader can overlook.

use crate::{Admin, Currency, HoldId, LedgerEvent, Notice, Refusal, Transfer, Withdrawal};

/// A transfer with the currency of its amount.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// Its accounts, its amount in minor units, and its sender's reference.
    pub transfer: Transfer,
    /// The currency of the paying account.
    pub currency: Currency,
}

/// What was final at one place in the log. It says nothing of any other request, earlier or later.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fact {
    /// These payments were made, and the request made no other: a transfer, a whole link, the
    /// confirmation of a hold, or the acceptance of an offer.
    Settled(Vec<Payment>),
    /// A link settled, and not all of it is shown. A hidden transfer may take money out of any
    /// account of the sender's, even one that a shown transfer paid. Whoever holds a receipt can
    /// hide more of it.
    PartlyHidden {
        /// The payments that are shown, in order.
        shown: Vec<Payment>,
        /// How many are not: at least one.
        hidden: usize,
    },
    /// Money was reserved, and **none was paid**. The hold may have ended at any time since.
    Held {
        /// The sender's name for the hold.
        id: HoldId,
        /// The largest payment that could follow.
        at_most: Payment,
        /// How long it could last.
        lifetime_ms: u64,
    },
    /// A hold was ended, and nothing was paid.
    Released(HoldId),
    /// The operator's command took effect. An issue or an overdraft comes with its currency.
    Administered(Admin, Option<Currency>),
    /// The request changed nothing. Its sender may have made the same payment under another number.
    Refused(Refusal),
    /// A reservation ended, and **nothing was paid**.
    Unpaid(LedgerEvent),
    /// Money was offered, and **none was paid**. The offer may have ended in any way since.
    Offered {
        /// What the payee could accept.
        payment: Payment,
        /// How long it had for that.
        lifetime_ms: u32,
    },
    /// This money left the ledger.
    Withdrawn(Withdrawal, Currency),
    /// The sender gave this notice, and **nothing was paid**.
    Notified(Notice),
}

impl Fact {
    /// A stable name for programs.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Settled(_) => "settled",
            Self::PartlyHidden { .. } => "partly_hidden",
            Self::Held { .. } => "held",
            Self::Released(_) => "released",
            Self::Administered(..) => "administered",
            Self::Refused(_) => "refused",
            Self::Unpaid(event) => event.kind.code(),
            Self::Offered { .. } => "offered",
            Self::Withdrawn(..) => "withdrawn",
            Self::Notified(_) => "notified",
        }
    }
}
