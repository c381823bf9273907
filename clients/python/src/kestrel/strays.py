"""Answers to offers of which a copy may still be on its way to the log.

No block records `unknown_offer`. If the offer is made later, such a copy ends it, so that refusal
would be false.
"""

from collections.abc import Iterable

from .v1.operation_pb2 import REFUSAL_UNKNOWN_OFFER, Answer, Request

# Beyond this many, every offer counts as having a stray answer.
OFFERS_MAX = 1 << 18
STRAY = "the offer has not been made so far, but an earlier attempt may still arrive after it is"


class Strays:
    """The offers that those answers name, each until it is known to have ended."""

    def __init__(self) -> None:
        self._offers: set[tuple[int, str]] = set()
        self._has_overflowed = False

    def note(self, requests: Iterable[Request]) -> None:
        """A copy of each of these requests may yet be ordered."""
        for offer in filter(None, map(_offer_of, requests)):
            self._has_overflowed |= len(self._offers) >= OFFERS_MAX
            if not self._has_overflowed:
                self._offers.add(offer)

    def confirm(self, request: Request, answer: Answer) -> bool:
        """Whether no stray copy could overturn `answer`."""
        if answer.refusal == REFUSAL_UNKNOWN_OFFER:
            return not self._has_overflowed and _offer_of(request) not in self._offers
        if self._offers and answer.height and (offer := _offer_of(request)):
            self._offers.discard(offer)
        return True


def _offer_of(request: Request) -> tuple[int, str] | None:
    kind = request.WhichOneof("operation")
    if kind not in ("accept", "reject"):
        return None
    answer = request.accept if kind == "accept" else request.reject
    return answer.payer, answer.payment_id.lower()
