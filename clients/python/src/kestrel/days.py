"""Business days: their statements and trial balances, and the operator's commands."""

import datetime
from dataclasses import dataclass
from typing import Literal

from .model import whole
from .v1 import day_pb2, operation_pb2


@dataclass(frozen=True)
class Day:
    """The blocks of a business day. It has no `date` until it is closed.

    `number` is that of its statements too. The numbers count from 1, with no gap.
    """

    number: int
    date: datetime.date | None
    previous_date: datetime.date | None
    from_height: int
    to_height: int
    time_us: int

    @property
    def interim(self) -> bool:
        """Whether the day is unfinished, so that its closing figures will change."""
        return self.date is None


@dataclass(frozen=True)
class PositionTotals:
    """The sum of a member's balances, and what it has paid the others, net of settlements."""

    balance: int
    net_debit: int


@dataclass(frozen=True)
class Turnover:
    """Payments between members. Each transfer of a link is one."""

    count: int
    sum: int


@dataclass(frozen=True)
class DayPosition:
    """One member's day in one currency.

    `settled` is the settlement of the day before, and `held` what was reserved for other members
    at the day's end.
    """

    member: int
    currency: str
    opening: PositionTotals
    sent: Turnover
    received: Turnover
    issued: int
    withdrawn: int
    settled: int
    closing: PositionTotals
    held: int


@dataclass(frozen=True)
class DayStatement:
    """One member's statement of a day, with its position by currency."""

    day: Day
    positions: dict[str, DayPosition]


@dataclass(frozen=True)
class DayTotals:
    """The sums of all positions. `money` is all that was ever issued, less what was withdrawn."""

    money: int
    opening_balance: int
    sent: Turnover
    received: Turnover
    issued: int
    withdrawn: int
    closing_balance: int


@dataclass(frozen=True)
class TrialBalance:
    """Every member's positions in a closed day, with their totals by currency."""

    day: Day
    totals: dict[str, DayTotals]
    positions: list[DayPosition]


def close_day(date: datetime.date | str, *, ahead_of_utc: bool = False) -> operation_pb2.Admin:
    """The command that ends the business day. A repeat is refused as `day_already_closed`.

    A date that has begun where you are, but not yet in UTC, is `Invalid` without `ahead_of_utc`.
    """
    close = operation_pb2.CloseDay(date=str(date), ahead_of_utc=ahead_of_utc or None)
    return operation_pb2.Admin(close_day=close)


def record_settlement(
    member: int, currency: str, date: datetime.date | str, amount: int, reference: str = ""
) -> operation_pb2.Admin:
    """With an `amount` of 0, the command that lets a net position carry over unpaid.

    It moves no balance, so any other amount is refused as `exceeds_position`: use `settle_net`.
    Only rules before 5 take that off the net debit, in a currency with no settlement model.
    """
    settlement = operation_pb2.RecordSettlement(
        member=whole(member),
        currency=currency,
        date=str(date),
        amount=whole(amount),
        reference=reference,
    )
    return operation_pb2.Admin(record_settlement=settlement)


def set_settlement_model(currency: str, model: Literal["prefunded", "net"]) -> operation_pb2.Admin:
    """The command that says how a currency is settled, from the open day on."""
    if model not in ("prefunded", "net"):
        raise ValueError('a settlement model is "prefunded" or "net"')
    choice = operation_pb2.SetSettlementModel(
        currency=currency, model=f"SETTLEMENT_MODEL_{model.upper()}"
    )
    return operation_pb2.Admin(set_settlement_model=choice)


def settle_net(
    member: int,
    currency: str,
    date: datetime.date | str,
    amount: int,
    reference: str = "",
    *,
    account: int,
) -> operation_pb2.Admin:
    """The command that takes `amount` off a member's net debit at the last close, into `account`.

    The amount is below zero for a member that was paid. A repeat is refused as `already_settled`.
    """
    settlement = record_settlement(member, currency, date, amount, reference).record_settlement
    command = operation_pb2.SettleNet(settlement=settlement, account=whole(account))
    return operation_pb2.Admin(settle_net=command)


def statement(wire: day_pb2.GetDayStatementResponse) -> DayStatement:
    return DayStatement(_day(wire.day), {it.currency: _position(it) for it in wire.positions})


def trial_balance(wire: day_pb2.GetTrialBalanceResponse) -> TrialBalance:
    totals = {
        it.currency: DayTotals(it.money, it.opening_balance, *_movements(it), it.closing_balance)
        for it in wire.totals
    }
    return TrialBalance(_day(wire.day), totals, [_position(it) for it in wire.positions])


def _day(it: day_pb2.Day) -> Day:
    date, previous = (
        datetime.date.fromisoformat(text) if text else None for text in (it.date, it.previous_date)
    )
    return Day(it.number, date, previous, it.from_height, it.to_height, it.time_us)


def _movements(it: day_pb2.DayPosition | day_pb2.DayTotals) -> tuple[Turnover, Turnover, int, int]:
    sent, received = (Turnover(one.count, int(one.sum)) for one in (it.sent, it.received))
    return sent, received, it.issued, it.withdrawn


def _position(it: day_pb2.DayPosition) -> DayPosition:
    opening, closing = (
        PositionTotals(end.balance, end.net_debit) for end in (it.opening, it.closing)
    )
    return DayPosition(
        it.member, it.currency, opening, *_movements(it), it.settled, closing, it.held
    )
