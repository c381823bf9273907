"""The ledger's business days, as docs/rules.md and docs/clearing.md describe them."""

import datetime
from math import inf
from typing import NamedTuple

from .contract import pb
from .model import Movement, Position, require
from .notices import LedgerWithNotices
from .offers import Name, Offer


class Tally(NamedTuple):
    """All that has ever moved for one member in one currency."""

    sent_count: int = 0
    sent: int = 0
    received_count: int = 0
    received: int = 0
    issued: int = 0
    withdrawn: int = 0
    settled: int = 0

    def totals(self) -> pb.PositionTotals:
        net = self.sent - self.received
        return pb.PositionTotals(balance=self.issued - self.withdrawn - net, net_debit=net - self.settled)


class LedgerWithDays(LedgerWithNotices):
    """For a ledger on which no day was closed before the check began."""

    def __init__(self) -> None:
        super().__init__()
        self.closes: list[tuple[str | None, int]] = [(None, 0)]  # each one's date and height
        self.ended_offers: list[tuple[Name, Offer, int]] = []

    def apply(self, member: int, request: pb.Request) -> tuple[int, list[Movement]]:
        refusal, movements = super().apply(member, request)
        for moved in movements:
            a, b = self["account", moved.payer], self["account", moved.payee]
            if not a:
                self._count(b.owner, b.currency, issued=moved.amount)
            elif not b:
                self._count(a.owner, a.currency, withdrawn=moved.amount)
            elif a.owner != b.owner:
                self._count(a.owner, a.currency, sent_count=1, sent=moved.amount)
                self._count(b.owner, b.currency, received_count=1, received=moved.amount)
        self._commit()
        return refusal, movements

    def _count(self, member: int, currency: str, **more: int) -> None:
        old = self["tally", member, currency] or Tally()
        self.draft["tally", member, currency] = old._replace(**{k: getattr(old, k) + v for k, v in more.items()})

    def _tally_at(self, height: int, member: int, currency: str) -> Tally:
        return self.at(height, "tally", member, currency) or Tally()

    def close_day(self, command: pb.CloseDay) -> None:
        date, height = self.closes[-1]
        today = datetime.datetime.fromtimestamp(self.time_us // 10**6, datetime.timezone(datetime.timedelta(hours=14)))
        require(command.date > (date or ""), "day_already_closed")
        require(command.date <= str(today.date()), "day_not_begun")
        require(height < self.height, "close_in_progress")
        self._may_close()
        self.closes.append((command.date, self.height))

    def _may_close(self) -> None:
        """Before rules 5, no position holds a close up."""

    def record_settlement(self, it: pb.RecordSettlement) -> None:
        require(it.amount, "zero_amount")
        require(self["member", it.member] is not None, "unknown_member")
        self._require_due(it)
        self._supply(it.currency, abs(it.amount))
        self._reduce_net_debit(it)

    def _require_due(self, it: pb.RecordSettlement) -> None:
        (date, height), whose = self.closes[-1], (it.member, it.currency)
        require(it.date == date, "not_last_close")
        require(height < self.height, "close_in_progress")
        require(self["settled", *whose] != date, "already_settled")
        due = self._tally_at(height, *whose).totals().net_debit
        require(min(due, 0) <= it.amount <= max(due, 0), "exceeds_position")

    def _reduce_net_debit(self, it: pb.RecordSettlement) -> None:
        whose = (it.member, it.currency)
        self._count(*whose, settled=it.amount)
        position = self["position", *whose]
        self.draft["position", *whose] = position._replace(net_debit=position.net_debit - it.amount)
        self.draft["settled", *whose] = it.date

    def day(self, date: str | None, height: int) -> pb.Day | None:
        """The closed day of this date, or else the unfinished one, as a read at `height` finds it. It has no time."""
        closes = [*(it for it in self.closes if it[1] <= height), (None, height)]
        number = next((n for n, it in enumerate(closes) if n and it[0] == date), 0)
        if not number:
            return None
        (previous, start), (_, end) = closes[number - 1 : number + 1]
        return pb.Day(
            number=number, interim=not date, date=date, previous_date=previous, from_height=start + 1, to_height=end
        )

    def day_position(self, day: pb.Day, member: int, currency: str) -> pb.DayPosition:
        before, after = (self._tally_at(height, member, currency) for height in (day.from_height - 1, day.to_height))
        during = Tally(*(new - old for old, new in zip(before, after, strict=True)))
        return pb.DayPosition(
            member=member,
            currency=currency,
            opening=before.totals(),
            sent=pb.Turnover(count=during.sent_count, sum=str(during.sent)),
            received=pb.Turnover(count=during.received_count, sum=str(during.received)),
            issued=during.issued,
            withdrawn=during.withdrawn,
            settled=during.settled,
            closing=after.totals(),
            held=(self.at(day.to_height, "position", member, currency) or Position()).held,
        )

    def _end_offer(self, name: Name, kind: int) -> pb.Event:
        self.ended_offers.append((name, self.offers[name], self.height))
        return super()._end_offer(name, kind)

    def offers_at(self, height: int, member: int) -> list[tuple[Name, pb.Transfer]]:
        """The offers of a member, or to it, that were open after this block."""
        every = [*self.ended_offers, *((name, it, inf) for name, it in self.offers.items())]
        own = ((name, it, end) for name, it, end in every if member in (name[0], name[2]))
        return sorted((name, it.transfer) for name, it, end in own if it.height <= height < end)
