//! The date and business days, to and from the wire.

use kestrel_types::{
    Amount, Balance, ClosedDay, DateStatus, Day, DayPosition, DayStatement, Height, MemberId,
    PositionTotals, Settlement, SettlementModel, Timestamp, Turnover,
};

use crate::{Invalid, business_date, currency, operation::text, pb};

const INCOMPLETE: Invalid = Invalid("a part of the day's statement is missing");

impl From<DateStatus> for pb::DateStatus {
    fn from(DateStatus { ledger, clocks, is_known }: DateStatus) -> Self {
        Self { ledger_us: ledger.0, clocks_us: clocks.map(|date| date.0), is_known }
    }
}

/// The settlement model that has this number on the wire.
pub fn settlement_model(number: i32) -> Result<SettlementModel, Invalid> {
    match pb::SettlementModel::try_from(number) {
        Ok(pb::SettlementModel::Prefunded) => Ok(SettlementModel::Prefunded),
        Ok(pb::SettlementModel::Net) => Ok(SettlementModel::Net),
        _ => Err(Invalid("a settlement `model` is prefunded or net")),
    }
}

impl From<&Settlement> for pb::RecordSettlement {
    fn from(it: &Settlement) -> Self {
        Self {
            member: it.member.0,
            currency: it.currency.to_string(),
            date: it.date.to_string(),
            amount: it.amount.0,
            reference: it.reference.to_string(),
        }
    }
}

impl TryFrom<pb::RecordSettlement> for Settlement {
    type Error = Invalid;

    fn try_from(it: pb::RecordSettlement) -> Result<Self, Invalid> {
        Ok(Self {
            member: MemberId(it.member),
            currency: currency(&it.currency)?,
            date: business_date(&it.date)?,
            amount: Balance(it.amount),
            reference: text(it.reference)?,
        })
    }
}

impl From<Day> for pb::Day {
    fn from(day: Day) -> Self {
        Self {
            number: day.number,
            interim: day.date.is_none(),
            date: day.date.map(|it| it.to_string()),
            previous_date: day.previous_date.map(|it| it.to_string()),
            from_height: day.from_height.0,
            to_height: day.to_height.0,
            time_us: day.time.0,
        }
    }
}

fn day(day: Option<pb::Day>) -> Result<Day, Invalid> {
    let day = day.ok_or(INCOMPLETE)?;
    Ok(Day {
        number: day.number,
        date: day.date.as_deref().map(business_date).transpose()?,
        previous_date: day.previous_date.as_deref().map(business_date).transpose()?,
        from_height: Height(day.from_height),
        to_height: Height(day.to_height),
        time: Timestamp(day.time_us),
    })
}

impl From<PositionTotals> for pb::PositionTotals {
    fn from(it: PositionTotals) -> Self {
        Self { balance: it.balance.0, net_debit: it.net_debit.0 }
    }
}

fn totals(it: Option<pb::PositionTotals>) -> Result<PositionTotals, Invalid> {
    let it = it.ok_or(INCOMPLETE)?;
    Ok(PositionTotals { balance: Balance(it.balance), net_debit: Balance(it.net_debit) })
}

impl From<Turnover> for pb::Turnover {
    fn from(Turnover { count, sum }: Turnover) -> Self {
        Self { count, sum: sum.to_string() }
    }
}

fn turnover(it: Option<pb::Turnover>) -> Result<Turnover, Invalid> {
    let pb::Turnover { count, sum } = it.ok_or(INCOMPLETE)?;
    Ok(Turnover { count, sum: sum.parse().map_err(|_| Invalid("a `sum` is decimal digits"))? })
}

impl From<&DayPosition> for pb::DayPosition {
    fn from(it: &DayPosition) -> Self {
        Self {
            member: it.member.0,
            currency: it.currency.to_string(),
            opening: Some(it.opening.into()),
            sent: Some(it.sent.into()),
            received: Some(it.received.into()),
            issued: it.issued.0,
            withdrawn: it.withdrawn.0,
            settled: it.settled.0,
            closing: Some(it.closing.into()),
            held: it.held.0,
        }
    }
}

fn position(it: pb::DayPosition) -> Result<DayPosition, Invalid> {
    Ok(DayPosition {
        member: MemberId(it.member),
        currency: currency(&it.currency)?,
        opening: totals(it.opening)?,
        sent: turnover(it.sent)?,
        received: turnover(it.received)?,
        issued: Amount(it.issued),
        withdrawn: Amount(it.withdrawn),
        settled: Balance(it.settled),
        closing: totals(it.closing)?,
        held: Amount(it.held),
    })
}

impl pb::GetDayStatementResponse {
    /// A statement that was read at this height.
    pub fn new(statement: &DayStatement, height: Height) -> Self {
        let positions = statement.positions.iter().map(Into::into).collect();
        Self { day: Some(statement.day.into()), positions, height: height.0 }
    }
}

impl TryFrom<pb::GetDayStatementResponse> for DayStatement {
    type Error = Invalid;

    fn try_from(it: pb::GetDayStatementResponse) -> Result<Self, Invalid> {
        let positions = it.positions.into_iter().map(position).collect::<Result<_, _>>()?;
        Ok(Self { day: day(it.day)?, positions })
    }
}

impl pb::GetTrialBalanceResponse {
    /// The page that has up to `count_max` positions after the first `skip`, read at this height.
    pub fn page(closed: &ClosedDay, skip: usize, count_max: usize, height: Height) -> Self {
        let totals = closed.totals().into_iter().map(|(currency, it)| pb::DayTotals {
            currency: currency.to_string(),
            money: it.money.0,
            opening_balance: it.opening_balance.0,
            sent: Some(it.sent.into()),
            received: Some(it.received.into()),
            issued: it.issued.0,
            withdrawn: it.withdrawn.0,
            closing_balance: it.closing_balance.0,
        });
        let (count, end) = (closed.positions.len(), skip.saturating_add(count_max));
        Self {
            day: Some(closed.day.into()),
            totals: totals.collect(),
            positions: closed.positions.iter().take(end).skip(skip).map(Into::into).collect(),
            position_count: count as u64,
            next: (end < count).then_some(end as u64),
            height: height.0,
        }
    }
}

/// The message must have the positions of all pages.
impl TryFrom<pb::GetTrialBalanceResponse> for ClosedDay {
    type Error = Invalid;

    fn try_from(it: pb::GetTrialBalanceResponse) -> Result<Self, Invalid> {
        if it.positions.len() as u64 != it.position_count {
            return Err(INCOMPLETE);
        }
        let money = it.totals.iter().map(|it| Ok((currency(&it.currency)?, Amount(it.money))));
        Ok(Self {
            day: day(it.day)?,
            positions: it.positions.into_iter().map(position).collect::<Result<_, _>>()?,
            money: money.collect::<Result<_, Invalid>>()?,
        })
    }
}
