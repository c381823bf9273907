//! Business days. The operator closes one through the log, and it ends with that block.

use std::{collections::BTreeMap, fmt, str::FromStr};

use jiff::{Span, civil};
use serde::{Deserialize, Serialize};

use crate::{Amount, Balance, Currency, Height, MemberId, Timestamp};

const UNIX_EPOCH: civil::Date = civil::date(1970, 1, 1);
const DAY_US: u128 = 86_400_000_000;
/// How far the earliest time zone is ahead of UTC.
const ZONE_LEAD_US: u128 = 14 * 3_600_000_000;

/// The name of a business day, in days since 1970-01-01. It is written as `2027-01-31`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BusinessDate(pub u32);

/// Text that is not a [`BusinessDate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", Self::ADVICE)]
pub struct InvalidDate;

impl InvalidDate {
    /// What the caller is told.
    pub const ADVICE: &str =
        "a `date` is a day of the calendar from 1970 on, written as 2027-01-31";
}

impl BusinessDate {
    /// Whether it has begun in the earliest time zone. It cannot be closed before that.
    pub fn has_begun(self, time: Timestamp) -> bool {
        u128::from(self.0) * DAY_US <= u128::from(time.0) + ZONE_LEAD_US
    }

    /// Whether it has begun in some time zone, but not yet in UTC.
    pub fn is_ahead_of_utc(self, time: Timestamp) -> bool {
        self.has_begun(time) && u128::from(self.0) * DAY_US > u128::from(time.0)
    }
}

impl FromStr for BusinessDate {
    type Err = InvalidDate;

    fn from_str(text: &str) -> Result<Self, InvalidDate> {
        // The parser would also take a time, and drop it.
        let date = text.parse().ok().filter(|date: &civil::Date| date.to_string() == text);
        let days = (date.ok_or(InvalidDate)? - UNIX_EPOCH).get_days();
        days.try_into().map(Self).map_err(|_| InvalidDate)
    }
}

impl fmt::Display for BusinessDate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match Span::new().try_days(self.0).and_then(|days| UNIX_EPOCH.checked_add(days)) {
            Ok(date) => date.fmt(f),
            Err(_) => write!(f, "day {}", self.0),
        }
    }
}

/// All that the state keeps of the days that are closed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastClose {
    /// How many there are.
    pub number: u64,
    /// The date of the last.
    pub date: Option<BusinessDate>,
    /// Its last block. Before the first close, that is the genesis or the migration.
    pub height: Height,
}

impl LastClose {
    /// The day that follows, as far as the block of this height and time.
    pub fn open_day(self, to_height: Height, time: Timestamp) -> Day {
        let (number, from_height) = (self.number + 1, self.height.next());
        Day { number, date: None, previous_date: self.date, from_height, to_height, time }
    }
}

/// Which blocks a business day has. Each block is in exactly one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Day {
    /// Its number and that of its statements. They count from 1, with no gap.
    pub number: u64,
    /// The date under which it was closed, or `None` while it is unfinished.
    pub date: Option<BusinessDate>,
    /// That of the day before, unless it is the first.
    pub previous_date: Option<BusinessDate>,
    /// Its first block.
    pub from_height: Height,
    /// Its last block, or the last so far.
    pub to_height: Height,
    /// The time of that block.
    pub time: Timestamp,
}

/// Where a member stands in one currency at one end of a day.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionTotals {
    /// The sum of its accounts' balances.
    pub balance: Balance,
    /// What it has paid other members, less what they have paid it, less its settlements.
    pub net_debit: Balance,
}

/// Some payments. Each transfer of a link is one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turnover {
    /// How many.
    pub count: u64,
    /// Their sum. The same money can go to and fro, so 64 bits need not hold it.
    pub sum: u128,
}

/// One member's day in one currency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayPosition {
    /// The member.
    pub member: MemberId,
    /// The currency.
    pub currency: Currency,
    /// Before the day's first block.
    pub opening: PositionTotals,
    /// Its payments to other members.
    pub sent: Turnover,
    /// Theirs to it.
    pub received: Turnover,
    /// What the operator issued to it, and what it paid in to settle a net currency.
    pub issued: Amount,
    /// What it took out of the ledger, and what it was paid to settle a net currency.
    pub withdrawn: Amount,
    /// The [settlement](Settlement::amount) of the day before, which was recorded during this one. In a prefunded
    /// currency it is the net debit that the last close cleared.
    pub settled: Balance,
    /// After the day's last block.
    pub closing: PositionTotals,
    /// What its holds and offers then reserved for other members.
    pub held: Amount,
}

/// What the block that closes a day records. Its header commits to this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedDay {
    /// The day.
    pub day: Day,
    /// Every member's, in the order in which the positions were created.
    pub positions: Vec<DayPosition>,
    /// For each currency, all that genesis and the operator have issued, less all that was withdrawn.
    pub money: Vec<(Currency, Amount)>,
}

/// What a member's feed says of a close.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DayClose {
    /// The day's last block.
    pub height: Height,
    /// The time of that block.
    pub time: Timestamp,
    /// See [`Day::number`].
    pub number: u64,
    /// The date under which the day was closed.
    pub date: BusinessDate,
}

/// The sums of all members' [`DayPosition`]s in one currency.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[expect(missing_docs, reason = "as in a position")]
pub struct DayTotals {
    /// See [`ClosedDay::money`]. The ledger counts it apart from the positions.
    pub money: Amount,
    pub opening_balance: Balance,
    pub sent: Turnover,
    pub received: Turnover,
    pub issued: Amount,
    pub withdrawn: Amount,
    pub closing_balance: Balance,
}

impl DayTotals {
    /// Whether the balances add up to the money, and all that was sent was received.
    pub fn is_balanced(&self) -> bool {
        let (opening, closing) =
            (i128::from(self.opening_balance.0), self.closing_balance.0.into());
        i128::from(self.money.0) == closing
            && opening + i128::from(self.issued.0) - i128::from(self.withdrawn.0) == closing
            && self.sent == self.received
    }

    /// Each whole sum fits, but a part of one need not.
    fn add(&mut self, it: &DayPosition) {
        for (total, part) in [(&mut self.sent, it.sent), (&mut self.received, it.received)] {
            total.count = total.count.wrapping_add(part.count);
            total.sum = total.sum.wrapping_add(part.sum);
        }
        self.opening_balance.0 = self.opening_balance.0.wrapping_add(it.opening.balance.0);
        self.closing_balance.0 = self.closing_balance.0.wrapping_add(it.closing.balance.0);
        self.issued.0 = self.issued.0.wrapping_add(it.issued.0);
        self.withdrawn.0 = self.withdrawn.0.wrapping_add(it.withdrawn.0);
    }
}

impl ClosedDay {
    /// The trial balance.
    pub fn totals(&self) -> BTreeMap<Currency, DayTotals> {
        let mut totals = BTreeMap::<_, DayTotals>::new();
        self.money
            .iter()
            .for_each(|(currency, money)| totals.entry(*currency).or_default().money = *money);
        self.positions.iter().for_each(|it| totals.entry(it.currency).or_default().add(it));
        totals
    }

    /// What one member may see of it.
    pub fn statement(&self, member: MemberId) -> DayStatement {
        let own = self.positions.iter().filter(|it| it.member == member);
        let mut positions = Vec::from_iter(own.copied());
        positions.sort_unstable_by_key(|it| it.currency);
        DayStatement { day: self.day, positions }
    }
}

/// One member's statement of a day.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DayStatement {
    /// The day. If it has no date it is unfinished, and its closing figures will change.
    pub day: Day,
    /// One for each of the member's currencies, in alphabetical order.
    pub positions: Vec<DayPosition>,
}

/// How a currency's payments become money outside the ledger. With both ways open, each could be paid out twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SettlementModel {
    /// A balance is money, which its member may withdraw. Nothing is settled, and each close clears the net debits.
    Prefunded,
    /// Net debits are settled elsewhere, which moves the balances. Until then a credit cannot be withdrawn.
    Net,
}

/// Text that is not a [`SettlementModel`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a settlement model is `prefunded` or `net`")]
pub struct InvalidSettlementModel;

impl SettlementModel {
    /// Its name.
    pub fn code(self) -> &'static str {
        match self {
            Self::Prefunded => "prefunded",
            Self::Net => "net",
        }
    }

    /// Its number in leaves and on the wire. Zero stands for none.
    pub fn number(self) -> u8 {
        self as u8 + 1
    }
}

impl FromStr for SettlementModel {
    type Err = InvalidSettlementModel;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        [Self::Prefunded, Self::Net]
            .into_iter()
            .find(|it| it.code() == text)
            .ok_or(InvalidSettlementModel)
    }
}

/// The record that a member's net position at a close was settled outside the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    /// The member.
    pub member: MemberId,
    /// The currency.
    pub currency: Currency,
    /// The last day that was closed. A position has at most one settlement for each day.
    pub date: BusinessDate,
    /// What the member paid, or below zero what it was paid. It is taken off the net debit.
    pub amount: Balance,
    /// Such as that of the central bank's transfer. At most [`TEXT_BYTES_MAX`](crate::TEXT_BYTES_MAX) bytes.
    pub reference: Box<str>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_plain_date_of_the_calendar_parses() {
        for (text, days) in [("1970-01-01", 0), ("2028-02-29", 21_243), ("9999-12-31", 2_932_896)] {
            assert_eq!(text.parse(), Ok(BusinessDate(days)));
            assert_eq!(BusinessDate(days).to_string(), text);
        }
        for text in ["", "1969-12-31", "2027-02-29", "20270131", "2027-1-31", "2027-01-31T23:00"] {
            assert_eq!(text.parse::<BusinessDate>(), Err(InvalidDate), "{text}");
        }
    }
}
