"""The part of a `Client` that reads listings and business days."""

import datetime
from abc import ABC, abstractmethod
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from . import days, model
from .days import DayStatement, TrialBalance
from .driver import M
from .errors import KestrelError
from .freshness import Freshness
from .model import Account, OpenHold, Position, Transfer
from .presence import DirectoryEntry
from .v1 import day_pb2, ledger_pb2, listing_pb2


@dataclass(frozen=True)
class ListedMember:
    """A member at one final `height`, with its position by currency."""

    id: int
    name: str
    suspended: bool
    positions: dict[str, Position]
    height: int


@dataclass(frozen=True)
class OpenOffer:
    """An offer of the member `payer` that awaits the answer of the member `payee`."""

    payer: int
    payment_id: str
    payee: int
    transfer: Transfer
    currency: str
    expires_us: int


class Reports(ABC):
    """A listing is whole once its iterator has ended without an error.

    Whatever exists all the while is in it exactly once. Only the operator may name a `member`
    other than itself.
    """

    def members(self, freshness: Freshness = "session") -> Iterator[ListedMember]:
        """Every member in the order of admission, for the operator."""
        request, reply = ledger_pb2.ListMembersRequest(), ledger_pb2.ListMembersResponse
        for page in self._pages(freshness, "Operator/ListMembers", request, reply):
            for it in page.members:
                yield ListedMember(it.id, it.name, it.suspended, model.positions(it), page.height)

    def directory(self, freshness: Freshness = "session") -> Iterator[DirectoryEntry]:
        """Every member in the order of admission, as any other sees it."""
        request, reply = listing_pb2.ListDirectoryRequest(), listing_pb2.ListDirectoryResponse
        for page in self._pages(freshness, "Ledger/ListDirectory", request, reply):
            for it in page.members:
                bic, account = it.bic or None, it.account or None
                yield DirectoryEntry(
                    it.member, it.name, bic, it.signed_off, it.offers_only, account
                )

    def accounts(
        self, member: int | None = None, freshness: Freshness = "session"
    ) -> Iterator[Account]:
        """The member's accounts, in the order in which they were opened."""
        request, reply = (
            listing_pb2.ListAccountsRequest(member=member),
            listing_pb2.ListAccountsResponse,
        )
        for page in self._pages(freshness, "Ledger/ListAccounts", request, reply):
            yield from (model.account(it, page.height) for it in page.accounts)

    def holds(
        self, member: int | None = None, freshness: Freshness = "session"
    ) -> Iterator[OpenHold]:
        """The member's open holds. The first to expire comes first."""
        request, reply = listing_pb2.ListHoldsRequest(member=member), listing_pb2.ListHoldsResponse
        for page in self._pages(freshness, "Ledger/ListHolds", request, reply):
            for it in page.holds:
                yield OpenHold(it.id, model.read_transfer(it.transfer), it.expires_us, page.height)

    def offers(
        self, member: int | None = None, freshness: Freshness = "session"
    ) -> Iterator[OpenOffer]:
        """The open offers that the member has made or may answer. A feed tells of them sooner."""
        request, reply = (
            listing_pb2.ListOffersRequest(member=member),
            listing_pb2.ListOffersResponse,
        )
        for page in self._pages(freshness, "Ledger/ListOffers", request, reply):
            for it in page.offers:
                transfer = model.read_transfer(it.transfer)
                yield OpenOffer(
                    it.payer, it.payment_id, it.payee, transfer, it.currency, it.expires_us
                )

    def day_statement(
        self,
        date: datetime.date | str | None = None,
        member: int | None = None,
        freshness: Freshness = "session",
    ) -> DayStatement:
        """The member's statement of the closed day of this date, or else of the unfinished day.

        A date under which no day was closed is `NotFound`.
        """
        request = day_pb2.GetDayStatementRequest(
            date=None if date is None else str(date), member=member
        )
        reply = day_pb2.GetDayStatementResponse
        return days.statement(self._fetch(freshness, "Ledger/GetDayStatement", request, reply))

    def trial_balance(
        self, date: datetime.date | str | None = None, freshness: Freshness = "session"
    ) -> TrialBalance:
        """All positions in the closed day of this date, or else in the last, for the operator."""
        request = day_pb2.GetTrialBalanceRequest(date=None if date is None else str(date))
        method, reply = "Operator/GetTrialBalance", day_pb2.GetTrialBalanceResponse
        whole = page = self._fetch(freshness, method, request, reply)
        while page.HasField("next"):
            request = day_pb2.GetTrialBalanceRequest(date=whole.day.date, cursor=page.next)
            page = self._fetch("session", method, request, reply)
            if page.day != whole.day:
                raise KestrelError("a recovery has replaced the day: read it again")
            whole.positions.extend(page.positions)
        return days.trial_balance(whole)

    def _pages(
        self, freshness: Freshness, method: str, request: Any, reply: type[M]
    ) -> Iterator[M]:
        while True:
            page: Any = self._fetch(freshness, method, request, reply)
            yield page
            if not page.HasField("next"):
                return
            request.cursor, freshness = page.next, "session"

    @abstractmethod
    def _fetch(self, freshness: Freshness, method: str, request: Any, reply: type[M]) -> M:
        """Gives `request` its token, makes the call, and notes the height of the reply."""
