"""The ledger's offers, as docs/rules.md and docs/offers.md describe them."""

from typing import NamedTuple

from .contract import payer, pb
from .model import CAN_BE_PAID, CAN_PAY, Ledger, Movement, require

LIFETIME_MS_MAX = 3_600_000
REFUSAL_OF = {
    pb.EVENT_KIND_ACCEPTED: pb.REFUSAL_OFFER_ACCEPTED,
    pb.EVENT_KIND_REJECTED: pb.REFUSAL_OFFER_REJECTED,
    pb.EVENT_KIND_EXPIRED: pb.REFUSAL_OFFER_EXPIRED,
    pb.EVENT_KIND_CANCELLED: pb.REFUSAL_OFFER_CANCELLED,
}
Name = tuple[int, str, int]  # the payer, the id and the payee


class Offer(NamedTuple):
    ends_us: int
    height: int
    transfer: pb.Transfer


def answered(member: int, request: pb.Request) -> Name | None:
    """The offer that a member's request answers, if it is an answer."""
    kind = request.WhichOneof("operation")
    answer = getattr(request, kind) if kind in ("accept", "reject") else None
    return answer and (answer.payer, answer.payment_id, member)


def refusal_for(request: pb.Request, end: pb.Event) -> int:
    """What an answer is told of an offer that has ended so: nothing, if it asked for that very end."""
    asked = pb.EVENT_KIND_ACCEPTED if request.HasField("accept") else pb.EVENT_KIND_REJECTED
    return 0 if (asked, request.reject.reason) == (end.kind, end.reason) else REFUSAL_OF[end.kind]


class LedgerWithOffers(Ledger):
    """For fewer offers than any limit, of members that were admitted in the order of their ids."""

    def __init__(self) -> None:
        super().__init__()
        self.offers: dict[Name, Offer] = {}

    def begin(self, height: int, time_us: int, elapsed_us: int) -> None:
        super().begin(height, time_us, elapsed_us)
        due = sorted((it.ends_us, it.height, name) for name, it in self.offers.items() if it.ends_us <= self.elapsed_us)
        self.expired += [self._end_offer(name, pb.EVENT_KIND_EXPIRED) for *_, name in due]
        self._commit()

    def apply(self, member: int, request: pb.Request) -> tuple[int, list[Movement]]:
        if not (name := answered(member, request)):
            return super().apply(member, request)
        t, movements = self.offers[name].transfer, []
        is_suspended = name[0] and self["limits", name[0]].suspended
        can_pay = self["account", payer(t)].state in CAN_PAY and not is_suspended
        if request.HasField("reject"):
            self.event = self._end_offer(name, pb.EVENT_KIND_REJECTED)
            self.event.reason = request.reject.reason
        elif can_pay and self["account", t.to].state in CAN_BE_PAID:
            self.event, movements = self._end_offer(name, pb.EVENT_KIND_ACCEPTED), self._pay(t)
        else:
            self.event = self._end_offer(name, pb.EVENT_KIND_CANCELLED)
        self._commit()
        return refusal_for(request, self.event), movements

    def offer(self, member: int, offer: pb.Offer) -> None:
        require(self.payment_id, "invalid_offer")
        require(1 <= offer.lifetime_ms <= LIFETIME_MS_MAX, "invalid_lifetime")
        self._affordable(member, t := offer.transfer, reserves=True)
        self._payable(t)
        self._shift(payer(t), t.to, held=t.amount)
        name = (member, self.payment_id, self["account", t.to].owner)
        self.offers[name] = Offer(self.elapsed_us + offer.lifetime_ms * 1_000, self.height, t)
        self.event = self._event_of(name, pb.EVENT_KIND_OFFERED, t)
        self.event.lifetime_ms = offer.lifetime_ms

    def _end_offer(self, name: Name, kind: int) -> pb.Event:
        t = self.offers.pop(name).transfer
        self._shift(payer(t), t.to, held=-t.amount)
        return self._event_of(name, kind, t)

    def _event_of(self, name: Name, kind: int, t: pb.Transfer) -> pb.Event:
        currency = self["account", t.to].currency
        return pb.Event(kind=kind, payer=name[0], payment_id=name[1], payee=name[2], transfer=t, currency=currency)
