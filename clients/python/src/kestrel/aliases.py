"""The other ids under which a connector or a file sends an instruction.

Those ways claim this client's id before they pay, but releases before 0.5.0 did not. So a call
looks its aliases up, which leaves nothing in the ledger. It claims them where that would be slow,
or where the other way cannot claim this client's id. Rust's `Subject` makes the same claims.
"""

import re
import uuid
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

from . import errors
from .freshness import Freshness
from .model import (
    NOTICE_KINDS,
    Decision,
    InCurrency,
    Linked,
    NamedId,
    Notice,
    Offer,
    Operation,
    Recorded,
    Return,
    Transfer,
    payment_id_of,
)

if TYPE_CHECKING:
    from .client import Client

Payments = Sequence[tuple[str | uuid.UUID, Operation]]
Results = list[Decision | errors.KestrelError]

# A call with more aliases claims them, which takes one trip for each batch.
LOOKED_UP_MAX = 32
CLAIMS_PER_BATCH = 1024
PAYMENT = "transaction\0"
UUID = re.compile(r"[0-9a-f]{32}|[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}", re.IGNORECASE)


def is_claim(recorded: Recorded) -> bool:
    """Whether it only takes its id for an instruction that is sent under another."""
    it = recorded.operation
    if not isinstance(it, Transfer) or (it.payer, it.amount) != (0, 0):
        return False
    return it.reference.startswith(("alias ", "uetr "))


def barred(
    client: "Client", payments: Payments, send: Callable[[Payments], Results]
) -> dict[int, errors.KestrelError]:
    """Why some of the payments must not be sent, by their positions."""
    listed = [
        (at, alias, prefix)
        for at, (id, operation) in enumerate(payments)
        if (prefix := _prefix(operation))
        for alias in _aliases(id, prefix)
    ]
    is_few = len(listed) <= LOOKED_UP_MAX
    sought, claims = list[tuple[int, str]](), list[tuple[int, str, Transfer]]()
    for at, alias, prefix in listed:
        id, moves_money = payments[at][0], not prefix.startswith("notice")
        is_unclaimed = isinstance(id, NamedId) and (prefix != PAYMENT or _is_uuid(id.name))
        if moves_money and (is_unclaimed or not is_few):
            reference = f"alias {uuid.UUID(str(id))} {payment_id_of(prefix)[:13]}"
            claims.append((at, alias, Transfer(0, 0, 0, reference)))
        elif is_few:
            sought.append((at, alias))

    found = dict[int, errors.KestrelError]()
    try:
        for start in range(0, len(claims), CLAIMS_PER_BATCH):
            batch = claims[start : start + CLAIMS_PER_BATCH]
            for (at, _, _), result in zip(batch, send([it[1:] for it in batch]), strict=True):
                if isinstance(result, errors.Conflict):
                    found[at] = taken(payments[at][0])
                elif isinstance(result, errors.KestrelError):
                    found.setdefault(at, result)
        for nth, (at, alias) in enumerate(sought):
            if _is_retained(client, alias, "session" if nth else "linearizable"):
                found[at] = taken(payments[at][0])
        # The ledger answers a used id by its first use, whatever has become of its aliases.
        return {
            at: error
            for at, error in found.items()
            if not isinstance(error, errors.Conflict | errors.TooOld)
            or not _is_retained(client, payments[at][0], "session")
        }
    except errors.KestrelError as error:
        return {at: error for at, _, _ in listed}


def taken(id: str | uuid.UUID) -> errors.Conflict:
    """The error for an id whose instruction has gone another way."""
    return errors.Conflict(f"payment {id} was sent by a connector or a file, under another id")


def _prefix(operation: Operation) -> str | None:
    """What a message hashes before the name, if it could hold this operation."""
    match operation:
        case InCurrency(_, inner):
            return _prefix(inner)
        case Transfer() | Linked() | Offer():
            return PAYMENT
        case Return(payment_id=of):
            return f"return\0{uuid.UUID(str(of))}\0"
        case Notice(payment_id=of, kind="recall" | "recall_refusal" as kind):
            return f"notice\0{NOTICE_KINDS.index(kind) + 1}\0{uuid.UUID(str(of))}\0"
    return None


def _aliases(id: str | uuid.UUID, prefix: str) -> list[str]:
    if not isinstance(id, NamedId) and prefix == PAYMENT:
        return []
    name = id.name if isinstance(id, NamedId) else str(uuid.UUID(str(id)))
    if not _is_uuid(name):
        return [payment_id_of(prefix + name)]
    parsed = uuid.UUID(name)
    if prefix == PAYMENT:
        return [str(parsed)]
    spellings = [name, parsed.hex, parsed.hex.upper(), str(parsed), str(parsed).upper()]
    return [payment_id_of(prefix + it) for it in dict.fromkeys(spellings)]


def _is_uuid(name: str) -> bool:
    return bool(UUID.fullmatch(name) and name.strip("0-"))


def _is_retained(client: "Client", id: str | uuid.UUID, freshness: Freshness) -> bool:
    try:
        return client._recorded(id, freshness) is not None
    except errors.TooOld:
        # The payment's own `since` says whether older history matters.
        return False
