"""A feed's `EventColumns`, turned into the events that ledger.proto says they mean."""

import uuid
from io import BytesIO
from itertools import chain, repeat

from .contract import payer, pb, transfer


def expand(page: pb.FeedPage) -> pb.FeedPage:
    if not page.HasField("event_columns"):
        return page
    it = page.event_columns
    blocks = chain.from_iterable(map(repeat, zip(it.heights, it.time_us, strict=True), it.counts))
    lifetimes, lengths = iter(it.lifetime_ms), iter(it.details_lengths)
    references, reasons, details = map(BytesIO, (it.references.encode(), it.reasons.encode(), it.details))
    for n, ((height, time_us), kind) in enumerate(zip(blocks, it.kinds, strict=True)):
        reference = references.read(it.reference_lengths[n]).decode()
        event = pb.Event(
            kind=kind,
            payer=it.payer[n],
            payee=it.payee[n],
            transfer=transfer(payer(it)[n], it.to[n], it.amount[n], reference),
            currency=it.currencies[3 * n : 3 * n + 3],
            payment_id=str(uuid.UUID(bytes=it.payment_ids[16 * n : 16 * n + 16])),
        )
        own = b""
        if kind == pb.EVENT_KIND_OFFERED:
            event.lifetime_ms, own = next(lifetimes), details.read(next(lengths, 0))
        elif kind == pb.EVENT_KIND_REJECTED:
            event.reason = reasons.read(4).decode()
        page.events.add(height=height, index=it.index[n], time_us=time_us, event=event, details=own or None)
    page.ClearField("event_columns")
    return page
