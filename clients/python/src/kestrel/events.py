"""Events: what becomes of a reservation of money."""

from dataclasses import dataclass

from .errors import KestrelError
from .model import FeedEntry, Place, Transfer, feed_entry, read_transfer
from .v1 import ledger_pb2, operation_pb2


@dataclass(frozen=True)
class Event:
    """A change to a reservation, or a withdrawal, with the `transfer` that it is about.

    `kind` is `offered`, `accepted`, `rejected`, `expired` or `cancelled` for an offer, which
    `payment_id` names. It is `hold_expired` for the hold that `hold` names, or `withdrawn`.
    `payer` and `payee` are members. Only `offered` has a lifetime, and only `rejected` a reason.
    """

    place: Place
    time_us: int
    kind: str
    payer: int
    transfer: Transfer
    currency: str
    hold: int | None = None
    payee: int | None = None
    payment_id: str = ""
    lifetime_ms: int | None = None
    reason: str | None = None


@dataclass(frozen=True)
class FeedPage:
    """All that a feed holds between two cursors. Each list is in the order of the log."""

    entries: list[FeedEntry]
    events: list[Event]


@dataclass(frozen=True)
class FoundPayments(FeedPage):
    """What a feed shows of some payments. History below `truncated_before` is past retention."""

    truncated_before: int | None = None


def event(wire: operation_pb2.Event, place: Place, time_us: int) -> Event:
    """Never takes a kind that it does not know for another."""
    known = operation_pb2.EventKind.DESCRIPTOR.values_by_number.get(wire.kind)
    if not known or not wire.kind:
        raise KestrelError(f"event kind {wire.kind} is unknown")
    return Event(
        place,
        time_us,
        known.name.removeprefix("EVENT_KIND_").lower(),
        wire.payer,
        read_transfer(wire.transfer),
        wire.currency,
        hold=wire.hold if wire.HasField("hold") else None,
        payee=wire.payee if wire.HasField("payee") else None,
        payment_id=wire.payment_id,
        lifetime_ms=wire.lifetime_ms or None,
        reason=wire.reason or None,
    )


def feed_page(page: ledger_pb2.FeedPage) -> FeedPage:
    events = [event(it.event, Place(it.height, it.index), it.time_us) for it in page.events]
    return FeedPage([feed_entry(entry) for entry in page.entries], events)
