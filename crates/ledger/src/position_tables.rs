//! A member's totals in one currency. They take two rows, at the same slot of two tables.
//!
//! Every payment between members changes two positions, so a position is one cache line and one block of
//! BLAKE3. All that payments do not need is in the member's book.

use kestrel_types::{Amount, Currency, MemberId};
use serde::{Deserialize, Serialize};

use crate::{
    rows::leaf,
    storage::{Hashed, Row},
};

/// The bits of [`PositionRow::sent`] that hold the sum. The other 40 count a day of 12 million payments a second.
const SUM_BITS: u32 = 88;

/// Where a member stands against all other members in one currency.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct PositionRow {
    pub(crate) member: MemberId,
    pub(crate) currency: Currency,
    /// What it has paid them, less what they have paid it.
    pub(crate) net_debit: i64,
    /// What it holds for them.
    pub(crate) held: i64,
    /// An `Option` would not fit.
    has_cap: bool,
    cap: Amount,
    /// The count of its payments to them, above their sum. It wraps, and only differences are used.
    sent: u128,
    /// The count of their payments to it. Their sum follows from `sent` and `net_debit`.
    received: u64,
}

const _: () = assert!(size_of::<PositionRow>() == 64);

impl PositionRow {
    pub(crate) fn even(member: MemberId, currency: Currency) -> Self {
        let (has_cap, cap) = (false, Amount(0));
        Self { member, currency, net_debit: 0, held: 0, has_cap, cap, sent: 0, received: 0 }
    }

    #[inline(always)]
    pub(crate) fn cap(&self) -> Option<Amount> {
        self.has_cap.then_some(self.cap)
    }

    pub(crate) fn set_cap(&mut self, cap: Option<Amount>) {
        (self.has_cap, self.cap) = (cap.is_some(), cap.unwrap_or_default());
    }

    /// Counts a payment to another member. A negative amount takes one back.
    #[inline(always)]
    pub(crate) fn send(&mut self, amount: i64) {
        self.net_debit += amount;
        let step = (i128::from(amount.signum()) << SUM_BITS) + i128::from(amount);
        self.sent = self.sent.wrapping_add_signed(step);
    }

    /// The same for a payment from another member.
    #[inline(always)]
    pub(crate) fn receive(&mut self, amount: i64) {
        self.net_debit -= amount;
        self.received = self.received.wrapping_add_signed(amount.signum());
    }
}

impl Row for PositionRow {
    type Key = (MemberId, Currency);
    type Index = Hashed<Self::Key>;
    type Leaf = [u8; 64];

    fn blank() -> Self {
        Self::even(MemberId(0), Currency::EUR)
    }

    fn key(&self) -> Self::Key {
        (self.member, self.currency)
    }

    #[inline]
    fn leaf(&self) -> Self::Leaf {
        let Self { member, currency, net_debit, held, has_cap, cap, sent, received } = *self;
        let [first, second, third] = currency.letters();
        let (low, high) = (sent as u64, (sent >> 64) as u64);
        leaf(
            [member.0, net_debit as u64, held as u64, cap.0, low, high, received],
            &[first, second, third, has_cap.into()],
        )
    }
}

/// What no payment changes of a member's totals in one currency.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BookRow {
    pub(crate) member: MemberId,
    pub(crate) currency: Currency,
    /// The sum of its balances, plus its net debit. A payment changes those two by opposite amounts.
    pub(crate) funded: i64,
}

impl BookRow {
    pub(crate) fn empty(member: MemberId, currency: Currency) -> Self {
        Self { member, currency, funded: 0 }
    }

    /// The sum of the balances of the member's accounts.
    pub(crate) fn balance(&self, position: &PositionRow) -> i64 {
        self.funded - position.net_debit
    }
}

impl Row for BookRow {
    type Key = (MemberId, Currency);
    type Index = Hashed<Self::Key>;
    type Leaf = [u8; 64];

    fn blank() -> Self {
        Self::empty(MemberId(0), Currency::EUR)
    }

    fn key(&self) -> Self::Key {
        (self.member, self.currency)
    }

    fn leaf(&self) -> Self::Leaf {
        leaf([self.member.0, self.funded as u64], &self.currency.letters())
    }
}
