"""The ledger's returns and stated currencies, as docs/rules.md and docs/returns.md describe them."""

from collections import Counter

from .contract import payer, pb
from .model import Movement, require
from .offers import LedgerWithOffers


def payment_of(it: pb.Return) -> tuple[str, int, int]:
    """The id, the paying account and the paid one of what is returned."""
    return it.payment_id, it.transfer.to, payer(it.transfer)


class LedgerWithReturns(LedgerWithOffers):
    """For payments that are retained and under 90 days old, and fewer returns than any limit."""

    def __init__(self) -> None:
        super().__init__()
        self.unreturned: Counter[tuple[str, int | None, int | None]] = Counter()
        self.paid_at: dict[tuple[str, int | None, int | None], int] = {}

    def apply(self, member: int, request: pb.Request) -> tuple[int, list[Movement]]:
        if request.currency:
            body = getattr(request, request.WhichOneof("operation"))
            own = self._own(member, payer(getattr(body, "transfer", body)))
            if own and own.currency != request.currency:
                self.event = None
                return pb.REFUSAL_WRONG_CURRENCY, []
        refusal, movements = super().apply(member, request)
        if (id := request.payment_id or request.accept.payment_id) and not request.HasField("return_payment"):
            for moved in movements:
                self.unreturned[id, moved.payer, moved.payee] += moved.amount
                self.paid_at[id, moved.payer, moved.payee] = self.height
        return refusal, movements

    def has_payment(self, it: pb.Return) -> bool:
        return payment_of(it) in self.unreturned and bool(self._own(it.payer, it.transfer.to))

    def return_payment(self, member: int, it: pb.Return) -> list[Movement]:
        t = it.transfer
        require(t.amount > self.is_trial(self.height), "zero_amount")
        require(payer(t) != t.to, "same_account")
        self._own_accounts_agree(member, t)
        name = payment_of(it)
        require(self.has_payment(it), "unknown_payment")
        require(t.amount <= self.unreturned[name], "exceeds_payment")
        movements: list[Movement] = self.transfer(member, t)
        self.unreturned[name] -= t.amount
        return movements
