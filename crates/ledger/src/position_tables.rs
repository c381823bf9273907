//! A member's totals in one currency. They take two rows, at the same slot of two tables.
//!
//! Every payment between members changes two positions, so a position is one cache line and one block of
//! BLAKE3. All that payments do not need is in the member's book.

use std::collections::{BTreeMap, BTreeSet};

use kestrel_types::{
    Amount, Balance, Currency, DayPosition, LastClose, MemberId, PositionTotals, Turnover,
    codec::{self, Malformed},
};
use serde::{Deserialize, Serialize};

use crate::{
    rows::leaf,
    storage::{Hashed, Index, Row, Slot, Table, keeps_checksum},
};

/// The bits of [`PositionRow::sent`] that hold the sum. The other 40 hold the count.
const SUM_BITS: u32 = 88;

/// The counters are looked at once in so many requests, which add far less than [`CARRIED_COUNT_MIN`] to a count.
pub(crate) const CARRY_EVERY_REQUESTS: u64 = 1 << 32;
/// Half of what 40 bits can count.
const CARRIED_COUNT_MIN: u64 = 1 << (u128::BITS - SUM_BITS - 1);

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
    /// See [`Row::checksum`]. No digest covers it.
    #[serde(skip)]
    pub(crate) checksum: u32,
}

const _: () = assert!(size_of::<PositionRow>() == 64);

impl PositionRow {
    pub(crate) fn even(member: MemberId, currency: Currency) -> Self {
        let (has_cap, cap) = (false, Amount(0));
        Self {
            member,
            currency,
            net_debit: 0,
            held: 0,
            has_cap,
            cap,
            sent: 0,
            received: 0,
            checksum: 0,
        }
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
        let Self { member, currency, net_debit, held, has_cap, cap, sent, received, checksum: _ } =
            *self;
        let [first, second, third] = currency.letters();
        let (low, high) = (sent as u64, (sent >> 64) as u64);
        leaf(
            [member.0, net_debit as u64, held as u64, cap.0, low, high, received],
            &[first, second, third, has_cap.into()],
        )
    }

    keeps_checksum!();
}

/// What no payment changes of a member's totals in one currency: how the open day began, and what
/// has happened in it besides payments.
#[derive(Clone, Copy, Serialize, Deserialize)]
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
    /// Whether the operator has recorded that nothing was paid for the last close.
    #[serde(skip)]
    pub(crate) carries_over: bool,
    /// The sum of its accounts' overdrafts, while they are pooled: see `rules/shortfalls.rs`.
    #[serde(skip)]
    pub(crate) pooled_overdraft: Option<i64>,
    /// The open day's payments to others that were [carried](Self::carry) out of the position's counter.
    #[serde(skip)]
    carried: Turnover,
    /// See [`Row::checksum`]. No digest covers it.
    #[serde(skip)]
    pub(crate) checksum: u32,
}

impl BookRow {
    /// That of a day which begins at this position.
    pub(crate) fn opening_at(position: &PositionRow, balance: Balance) -> Self {
        let PositionRow { member, currency, net_debit, sent, received, .. } = *position;
        let opening = PositionTotals { balance, net_debit: Balance(net_debit) };
        Self {
            member,
            currency,
            opening,
            sent,
            received,
            issued: 0,
            withdrawn: 0,
            settled: 0,
            carries_over: false,
            pooled_overdraft: None,
            carried: Turnover::default(),
            checksum: 0,
        }
    }

    /// That of the day after this one.
    pub(crate) fn next_day(&self, position: &PositionRow) -> Self {
        let opening = Self::opening_at(position, Balance(self.balance(position)));
        Self { pooled_overdraft: self.pooled_overdraft, ..opening }
    }

    /// What the member has paid others in the open day, less what they have paid it.
    fn net_sent(&self, position: &PositionRow) -> i128 {
        i128::from(position.net_debit) - i128::from(self.due())
    }

    /// What is left to settle of the net debit at the last close.
    pub(crate) fn due(&self) -> i64 {
        self.opening.net_debit.0 - self.settled
    }

    /// Whether the last close left a position, and nothing says what became of it. A migrated ledger opens with net
    /// debits that no close has left.
    pub(crate) fn awaits_record(&self, last: LastClose) -> bool {
        last.date.is_some()
            && self.opening.net_debit.0 != 0
            && self.settled == 0
            && !self.carries_over
    }

    /// What settlements may yet take from the member's balances. Each day is settled by itself, so a debit of
    /// one, which the member may fail to pay, does not offset a credit of the other.
    pub(crate) fn unsettled_credit(&self, position: &PositionRow) -> i128 {
        -i128::from(self.due().min(0)) - self.net_sent(position).min(0)
    }

    /// The sum of the balances of the member's accounts.
    pub(crate) fn balance(&self, position: &PositionRow) -> i64 {
        let funded = i128::from(self.opening.balance.0) + i128::from(self.issued - self.withdrawn);
        (funded - self.net_sent(position)) as i64
    }

    /// Whether the member has paid others less than half of what the open day's sum can hold.
    #[cold]
    pub(crate) fn has_room_for_huge_payments(&self, position: &PositionRow) -> bool {
        self.sent(position).sum < 1 << (SUM_BITS - 1)
    }

    /// The open day's payments to others.
    fn sent(&self, position: &PositionRow) -> Turnover {
        let (sent, Turnover { count, sum }) = (position.sent.wrapping_sub(self.sent), self.carried);
        Turnover { count: count + (sent >> SUM_BITS) as u64, sum: sum + sent % (1 << SUM_BITS) }
    }

    /// This book with all of those taken out of the position's counter, if that is half full. Otherwise the count
    /// would wrap on a ledger that seldom closes a day.
    pub(crate) fn carry(&self, position: &PositionRow) -> Option<Self> {
        let carried = self.sent(position);
        (carried.count - self.carried.count >= CARRIED_COUNT_MIN).then_some(Self {
            sent: position.sent,
            carried,
            ..*self
        })
    }

    /// The open day so far.
    pub(crate) fn day(&self, position: &PositionRow) -> DayPosition {
        let sent = self.sent(position);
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

/// The checksum is no part of its value.
impl PartialEq for BookRow {
    fn eq(&self, other: &Self) -> bool {
        self.leaf() == other.leaf()
    }
}

impl Row for BookRow {
    type Key = BookKey;
    type Index = BookIndex;
    type Leaf = [u8; 128];

    fn blank() -> Self {
        Self::opening_at(&PositionRow::blank(), Balance(0))
    }

    fn key(&self) -> Self::Key {
        (self.member, self.currency, self.pooled_overdraft.is_some())
    }

    fn leaf(&self) -> Self::Leaf {
        let Self {
            member,
            currency,
            opening,
            sent,
            received,
            issued,
            withdrawn,
            settled,
            carries_over,
            pooled_overdraft,
            carried,
            checksum: _,
        } = *self;
        let [balance, net_debit, issued, withdrawn, settled] =
            [opening.balance.0, opening.net_debit.0, issued, withdrawn, settled]
                .map(i64::cast_unsigned);
        let (low, high) = (sent as u64, (sent >> 64) as u64);
        leaf(
            [member.0, balance, net_debit, low, high, received, issued, withdrawn, settled],
            &[
                &currency.letters()[..],
                &carried.count.to_le_bytes(),
                &carried.sum.to_le_bytes(),
                &[carries_over.into(), pooled_overdraft.is_some().into()],
                &pooled_overdraft.unwrap_or(0).to_le_bytes(),
            ]
            .concat(),
        )
    }

    keeps_checksum!();

    /// Most books have the form of rules 3. Neither `issued` nor `withdrawn` is ever negative, so the complement of the
    /// first announces carried payments, and that of the second what rules 5 have added.
    fn encode(&self, _: &Self, bytes: &mut Vec<u8>) {
        let carried = Some(self.carried).filter(|it| it.count > 0);
        let added =
            Some((self.carries_over, self.pooled_overdraft)).filter(|it| *it != (false, None));
        let issued = if carried.is_some() { !self.issued } else { self.issued };
        let withdrawn = if added.is_some() { !self.withdrawn } else { self.withdrawn };
        codec::encode_into(&Self { issued, withdrawn, ..*self }, bytes);
        carried.inspect(|it| codec::encode_into(it, bytes));
        added.inspect(|it| codec::encode_into(it, bytes));
    }

    fn decode<'a>(_: &Self, bytes: &'a [u8]) -> Result<(Self, &'a [u8]), Malformed> {
        let (mut row, mut rest): (Self, _) = codec::decode_prefix(bytes)?;
        if row.issued < 0 {
            row.issued = !row.issued;
            (row.carried, rest) = codec::decode_prefix(rest)?;
        }
        if row.withdrawn < 0 {
            row.withdrawn = !row.withdrawn;
            ((row.carries_over, row.pooled_overdraft), rest) = codec::decode_prefix(rest)?;
        }
        Ok((row, rest))
    }
}

/// A book's member and currency, and whether its accounts are pooled.
type BookKey = (MemberId, Currency, bool);

/// Finds all of a member's books, and so its positions.
#[derive(Default)]
pub(crate) struct BookIndex {
    /// Each slot stands in its key too, for the order.
    pub(crate) by_member: BTreeMap<(MemberId, Slot), Slot>,
    /// The books whose accounts are pooled, so that no payment reads its book while there are none.
    pub(crate) pooled: BTreeSet<Slot>,
}

impl Table<BookRow> {
    /// The checked slots of a member's books, rising.
    pub(crate) fn of(&self, member: MemberId) -> impl Iterator<Item = Slot> {
        let range = (member, 0)..=(member, Slot::MAX);
        self.checked_slots(|it| &it.by_member, range, |row, slot| (row.member, slot))
    }
}

impl Index<BookKey> for BookIndex {
    fn insert(&mut self, (member, _, is_pooled): BookKey, slot: Slot) {
        self.by_member.insert((member, slot), slot);
        self.pooled.extend(is_pooled.then_some(slot));
    }

    fn remove(&mut self, (member, ..): BookKey, slot: Slot) {
        self.by_member.remove(&(member, slot));
        self.pooled.remove(&slot);
    }
}

#[cfg(test)]
mod tests {
    use kestrel_types::*;

    use super::*;
    use crate::{Ledger, Limits, Options, digest::GenesisParams, state::State};

    /// The day's payments of a member that has made `count` of them, and makes as many again after one block that
    /// passes a multiple of [`CARRY_EVERY_REQUESTS`].
    fn sent_in_all(rules: RulesVersion, count: u64) -> (Turnover, BookRow) {
        let (member, mut state) = (MemberId::OPERATOR, State::default());
        state.add_member(member, "", MemberLimits::default()).unwrap();
        let step = u128::from(count) << SUM_BITS | u128::from(3 * count);
        let slot = state.position(member, Currency::EUR);
        state.positions.edit(slot).sent = step;
        let header = Header {
            rules,
            next_rules: rules,
            requests_total: CARRY_EVERY_REQUESTS - 1,
            ..Header::default()
        };
        let params = GenesisParams { secret: [0; 32], limits: Limits::default() };
        let mut ledger =
            Ledger::from_rows(header, params, Globals::default(), state, Options::default())
                .unwrap();

        let batch = Batch {
            client: ClientId { member, number: 1 },
            key: KeyId(0),
            timeline: TimelineId::FIRST,
            requests: vec![Request { seq: Seq(1), operation: Operation::Release(HoldId(1)) }],
            annex: Annex::default(),
        };
        let ticket = Ticket { replica: ReplicaId(0), incarnation: Incarnation(0), number: 0 };
        let bytes = Block::pack(
            Timestamp(0),
            &[0; 32],
            &[Parcel { ticket, bytes: codec::encode(&batch).into() }],
        );
        ledger.execute(&[Block { id: BlockId { term: Term(1), height: Height(1) }, bytes }]);

        let state = ledger.state.read();
        let position = PositionRow { sent: step.wrapping_add(step), ..state.positions[slot] };
        (state.books[slot].day(&position).sent, state.books[slot])
    }

    #[test]
    fn a_days_count_of_payments_passes_40_bits() {
        let count = (1 << 39) + 5;
        let (sent, book) = sent_in_all(RulesVersion::V4, count);
        assert_eq!(sent, Turnover { count: 2 * count, sum: u128::from(6 * count) });

        let mut bytes = Vec::new();
        book.encode(&book, &mut bytes);
        assert!(BookRow::decode(&book, &bytes).is_ok_and(|it| it == (book, &[][..])));
        assert_ne!(book.leaf(), BookRow { carried: Turnover::default(), ..book }.leaf());
    }

    #[test]
    fn rules_3_keep_their_results_and_a_small_count_is_not_carried() {
        assert_eq!(sent_in_all(RulesVersion::V3, (1 << 39) + 5).0.count, 10);
        assert_eq!(sent_in_all(RulesVersion::V4, 7).1.carried, Turnover::default());
    }
}
