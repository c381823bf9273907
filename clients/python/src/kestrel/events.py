"""Events: what becomes of a reservation of money."""

import functools
import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import date
from itertools import accumulate, pairwise

from .errors import KestrelError
from .model import (
    FeedEntry,
    Notice,
    Place,
    Transfer,
    feed_entry,
    hyphenated,
    read_notice,
    read_transfer,
)
from .v1 import ledger_pb2, operation_pb2


@dataclass(frozen=True)
class Event:
    """A change to a reservation, or a withdrawal, with the `transfer` that it is about.

    `kind` is `offered`, `accepted`, `rejected`, `expired` or `cancelled` for an offer, which
    `payment_id` names. It is `hold_expired` for the hold that `hold` names, or `withdrawn`.
    `payer` and `payee` are members. Only `offered` has a lifetime and the transfer's details,
    and only `rejected` a reason.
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
class FeedNotice:
    """A notice that the member `sender` gave under `id`. Its payment is between the two members."""

    place: Place
    time_us: int
    sender: int
    id: str
    notice: Notice


@dataclass(frozen=True)
class DayClose:
    """The end of a business day, which follows all else of the block at `height`."""

    height: int
    time_us: int
    number: int
    date: date


@dataclass(frozen=True)
class FeedPage:
    """All that a feed holds between two cursors. Each list is in the order of the log."""

    entries: list[FeedEntry]
    events: list[Event]
    notices: list[FeedNotice] = field(default_factory=list, kw_only=True)
    closes: list[DayClose] = field(default_factory=list, kw_only=True)


@dataclass(frozen=True)
class FoundPayments(FeedPage):
    """What a feed shows of some payments. More may lie below `truncated_before`."""

    truncated_before: int | None = None


@functools.cache
def _kind(number: int) -> str:
    """Never takes a kind that it does not know for another."""
    known = operation_pb2.EventKind.DESCRIPTOR.values_by_number.get(number)
    if not known or not number:
        raise KestrelError(f"event kind {number} is unknown")
    return str(known.name).removeprefix("EVENT_KIND_").lower()


def event(wire: operation_pb2.Event, place: Place, time_us: int, details: bytes = b"") -> Event:
    return Event(
        place,
        time_us,
        _kind(wire.kind),
        wire.payer,
        read_transfer(wire.transfer, details),
        wire.currency,
        hold=wire.hold if wire.HasField("hold") else None,
        payee=wire.payee if wire.HasField("payee") else None,
        payment_id=wire.payment_id,
        lifetime_ms=wire.lifetime_ms or None,
        reason=wire.reason or None,
    )


def _split(data: bytes, lengths: Iterable[int]) -> Iterator[bytes]:
    return (data[start:end] for start, end in pairwise(accumulate(lengths, initial=0)))


def _events_of(it: ledger_pb2.EventColumns) -> Iterator[Event]:
    blocks = zip(it.heights, it.time_us, it.counts, strict=True)
    rows = zip(
        [(height, time_us) for height, time_us, count in blocks for _ in range(count)],
        it.index,
        map(_kind, it.kinds),
        it.payer,
        it.payee,
        getattr(it, "from"),
        it.to,
        it.amount,
        it.reference_lengths,
        strict=True,
    )
    currencies, references, digits = it.currencies, it.references.encode(), it.payment_ids.hex()
    lifetimes, reasons, start = iter(it.lifetime_ms), iter(re.findall("....", it.reasons)), 0
    details = _split(it.details, it.details_lengths)
    for nth, (block, index, kind, payer, payee, source, to, amount, length) in enumerate(rows):
        reference = references[start : start + length].decode()
        own = next(details, b"") if kind == "offered" else b""
        yield Event(
            Place(block[0], index),
            block[1],
            kind,
            payer,
            Transfer(source, to, amount, reference, own),
            currencies[3 * nth : 3 * nth + 3],
            payee=payee,
            payment_id=hyphenated(digits[32 * nth : 32 * nth + 32]),
            lifetime_ms=next(lifetimes) if kind == "offered" else None,
            reason=next(reasons) if kind == "rejected" else None,
        )
        start += length


def feed_page(page: ledger_pb2.FeedPage) -> FeedPage:
    events = [
        event(it.event, Place(it.height, it.index), it.time_us, it.details) for it in page.events
    ]
    events += _events_of(page.event_columns)
    notices = [
        FeedNotice(
            Place(it.height, it.index),
            it.time_us,
            getattr(it, "from"),
            it.id,
            read_notice(it.notice, it.details),
        )
        for it in page.notices
    ]
    closes = [
        DayClose(it.height, it.time_us, it.number, date.fromisoformat(it.date))
        for it in page.closes
    ]
    return FeedPage(
        [feed_entry(entry) for entry in page.entries], events, notices=notices, closes=closes
    )
