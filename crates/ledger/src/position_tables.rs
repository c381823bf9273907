//! A member's totals in one currency. They take two rows, at the same slot of two tables.
//!
//! Every payment between members changes two positions, so a position is one cache line and one block of
//! BLAKE3. All that payments do not need is in the member's book.

use std::collections::BTreeMap;

use kestrel_types::{Amount, Balance, Currency, DayPosition, MemberId, PositionTotals, Turnover};
use serde::{Deserialize, Serialize};

use crate::{
    rows::leaf,
    storage::{Hashed, Index, Row, Slot},
};

/// The bits of [`PositionRow::sent`] that hold the sum. The other 40 count a day of 12 million payments a second.
const SUM_BITS: u32 = 88;

/// As many smaller payments as a day can count fill only a quarter of its sum.
pub(crate) const HUGE_PAYMENT: i64 = 1 << (SUM_BITS - 2 - (u128::BITS - SUM_BITS));

/// Where a member stands against all other members in one currency.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[repr(align(64))]
pub(crate) struct PositionRow {
    pub(crate) member: MemberId,
    pub(crate) currency: Currency,
    /// What it has paid them, less what they have paid it, less its settlements.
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

/// What no payment changes of a member's totals in one currency: how the open day began, and what
/// has happened in it besides payments.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BookRow {
    pub(crate) member: MemberId,
    pub(crate) currency: Currency,
    pub(crate) opening: PositionTotals,
    /// The position's counters at the opening. So a close writes to no position.
    sent: u128,
    received: u64,
    pub(crate) issued: i64,
    pub(crate) withdrawn: i64,
    /// Zero until the settlement of the last close is recorded.
    pub(crate) settled: i64,
}

impl BookRow {
    /// That of a day which begins at this position.
    pub(crate) fn opening_at(position: &PositionRow, balance: Balance) -> Self {
        let PositionRow { member, currency, net_debit, sent, received, .. } = *position;
        let opening = PositionTotals { balance, net_debit: Balance(net_debit) };
        Self { member, currency, opening, sent, received, issued: 0, withdrawn: 0, settled: 0 }
    }

    /// What the member has paid others in the open day, less what they have paid it.
    fn net_sent(&self, position: &PositionRow) -> i128 {
        i128::from(position.net_debit) - i128::from(self.due())
    }

    /// What is left to settle of the net debit at the last close.
    pub(crate) fn due(&self) -> i64 {
        self.opening.net_debit.0 - self.settled
    }

    /// What settlements may yet take from the member's balances. Today's credit counts even beside an earlier
    /// debit, which the member may fail to pay.
    pub(crate) fn unsettled_credit(&self, position: &PositionRow) -> i128 {
        -self.net_sent(position).min(position.net_debit.into()).min(0)
    }

    /// The sum of the balances of the member's accounts.
    pub(crate) fn balance(&self, position: &PositionRow) -> i64 {
        let funded = i128::from(self.opening.balance.0) + i128::from(self.issued - self.withdrawn);
        (funded - self.net_sent(position)) as i64
    }

    /// Whether the member has paid others less than half of what the open day's sum can hold.
    #[cold]
    pub(crate) fn has_room_for_huge_payments(&self, position: &PositionRow) -> bool {
        self.day(position).sent.sum < 1 << (SUM_BITS - 1)
    }

    /// The open day so far.
    pub(crate) fn day(&self, position: &PositionRow) -> DayPosition {
        let sent = position.sent.wrapping_sub(self.sent);
        let sent = Turnover { count: (sent >> SUM_BITS) as u64, sum: sent % (1 << SUM_BITS) };
        let received = Turnover {
            count: position.received.wrapping_sub(self.received),
            sum: sent.sum.wrapping_add_signed(-self.net_sent(position)),
        };
        let (balance, net_debit) = (Balance(self.balance(position)), Balance(position.net_debit));
        DayPosition {
            member: self.member,
            currency: self.currency,
            opening: self.opening,
            sent,
            received,
            issued: Amount(self.issued as u64),
            withdrawn: Amount(self.withdrawn as u64),
            settled: Balance(self.settled),
            closing: PositionTotals { balance, net_debit },
            held: Amount(position.held as u64),
        }
    }
}

impl Row for BookRow {
    type Key = (MemberId, Currency);
    type Index = BookIndex;
    type Leaf = [u8; 128];

    fn blank() -> Self {
        Self::opening_at(&PositionRow::blank(), Balance(0))
    }

    fn key(&self) -> Self::Key {
        (self.member, self.currency)
    }

    fn leaf(&self) -> Self::Leaf {
        let Self { member, currency, opening, sent, received, issued, withdrawn, settled } = *self;
        let [balance, net_debit, issued, withdrawn, settled] =
            [opening.balance.0, opening.net_debit.0, issued, withdrawn, settled]
                .map(i64::cast_unsigned);
        let (low, high) = (sent as u64, (sent >> 64) as u64);
        leaf(
            [member.0, balance, net_debit, low, high, received, issued, withdrawn, settled],
            &currency.letters(),
        )
    }
}

/// Finds all of a member's books, and so its positions.
#[derive(Default)]
pub(crate) struct BookIndex(BTreeMap<MemberId, Vec<Slot>>);

impl BookIndex {
    /// Their slots, rising.
    pub(crate) fn of(&self, member: MemberId) -> &[Slot] {
        self.0.get(&member).map_or(&[], Vec::as_slice)
    }
}

impl Index<(MemberId, Currency)> for BookIndex {
    fn insert(&mut self, (member, _): (MemberId, Currency), slot: Slot) {
        self.0.entry(member).or_default().push(slot);
    }

    fn remove(&mut self, (member, _): (MemberId, Currency), slot: Slot) {
        self.0.entry(member).or_default().retain(|it| *it != slot);
    }
}
