"""The other ids under which a connector or a file sends an instruction.

A call claims those ids before it pays. That finds what the other ways have sent, and stops any
release of theirs that comes later. Rust's `Subject` makes the same claims.
"""

import re
import uuid
from collections.abc import Callable, Sequence
from datetime import datetime
from typing import TYPE_CHECKING, NamedTuple

from . import errors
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
from .since import since_time

if TYPE_CHECKING:
    from .client import Client

Payments = Sequence[tuple[str | uuid.UUID, Operation]]
Results = list[Decision | errors.KestrelError]

# A call with more aliases does not read each of its own ids first.
SHORT_CALL_MAX = 32
CLAIMS_PER_BATCH = 1024
HASH_CLIENT = 2**53 - 6
PAYMENT = "transaction\0"
UUID = re.compile(r"[0-9a-f]{32}|[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}", re.IGNORECASE)


class _Alias(NamedTuple):
    """Another id of the payment that is at this position in its batch, and is sent under `own`."""

    at: int
    id: str
    prefix: str
    own: str | uuid.UUID

    @property
    def is_common(self) -> bool:
        """Whether it is the one id that a connector claims for the text of a return or a notice."""
        return _name(self.own) is not None and self.id == _common(self.own, self.prefix)

    @property
    def claim(self) -> Transfer:
        tag = payment_id_of(self.prefix)[:13]
        return Transfer(0, 0, 0, f"alias {uuid.UUID(str(self.own))} {tag}")


def is_claim(recorded: Recorded) -> bool:
    """Whether it only takes its id for an instruction that is sent under another."""
    it = recorded.operation
    if not isinstance(it, Transfer) or (it.payer, it.amount) != (0, 0):
        return False
    return it.reference.startswith(("alias ", "uetr "))


def client_of(payments: Payments) -> int:
    """Under client 0, a hash that states its currency would pass for an earlier release's row."""
    stated = (id for id, operation in payments if isinstance(operation, InCurrency))
    return HASH_CLIENT if any(uuid.UUID(str(id)).version == 8 for id in stated) else 0


def barred(
    client: "Client",
    payments: Payments,
    since: int | datetime | None,
    send: Callable[[Payments], Results],
) -> dict[int, errors.KestrelError]:
    """Why some of the payments must not be sent, by their positions."""
    listed = [
        _Alias(at, alias, prefix, id)
        for at, (id, operation) in enumerate(payments)
        if (prefix := _prefix(operation))
        for alias in _aliases(id, prefix)
    ]
    # A notice moves no money, so a long batch of them is not worth four claims for each UUID.
    if len(listed) > SHORT_CALL_MAX:
        listed = [it for it in listed if _name(it.own) or not it.prefix.startswith("notice")]
    if not listed:
        return {}
    try:
        token = since_time(client, since).token if isinstance(since, datetime) else since
        found, unclaimed = _look_up(client, listed, token)
        # Whoever loses the common id must not take the winner's own.
        _claim([it for it in unclaimed if it.is_common], send, found)
        _claim([it for it in unclaimed if not it.is_common and it.at not in found], send, found)
        # The ledger answers a used id by its first use, whatever has become of its aliases.
        return {
            at: error
            for at, error in found.items()
            if not isinstance(error, errors.Conflict | errors.TooOld)
            or not _is_retained(client, payments[at][0])
        }
    except errors.KestrelError as error:
        return {it.at: error for it in listed}


def _claim(
    aliases: list[_Alias],
    send: Callable[[Payments], Results],
    found: dict[int, errors.KestrelError],
) -> None:
    """Makes the claims, and adds to `found` why any has failed."""
    for start in range(0, len(aliases), CLAIMS_PER_BATCH):
        batch = aliases[start : start + CLAIMS_PER_BATCH]
        for it, result in zip(batch, send([(it.id, it.claim) for it in batch]), strict=True):
            if isinstance(result, errors.Conflict):
                found[it.at] = taken(it.own)
            elif isinstance(result, errors.KestrelError):
                found.setdefault(it.at, result)


def _look_up(
    client: "Client", listed: list[_Alias], since: int | None
) -> tuple[dict[int, errors.KestrelError], list[_Alias]]:
    """The conflicts that lookups show, and the aliases that must still be claimed."""
    if len(listed) <= SHORT_CALL_MAX:
        # The ledger answers a used id by its first use. If that is another way's claim, these
        # would bar that way too.
        used = {it for it in {it.own for it in listed} if _is_retained(client, it)}
        return {}, [it for it in listed if it.own not in used]
    found, unclaimed = dict[int, errors.KestrelError](), list[_Alias]()
    for nth, it in enumerate(listed):
        try:
            recorded = client._recorded(it.id, "session" if nth else "linearizable", since)
        except errors.TooOld:
            # Only the ledger's table of ids can tell.
            recorded = None
        # Claims count towards the member's rate, so only a repeat looks up all of a long batch.
        if recorded is None and nth == 0:
            return found, listed
        if recorded is None:
            unclaimed.append(it)
        elif recorded.operation != it.claim:
            found[it.at] = taken(it.own)
    return found, unclaimed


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


def _name(id: str | uuid.UUID) -> str | None:
    """The text that the id was made from. The hash of a UUID is a new id, as for a second try."""
    return id.name if isinstance(id, NamedId) and not UUID.fullmatch(id.name) else None


def _common(id: str | uuid.UUID, prefix: str) -> str:
    return payment_id_of(prefix + str(uuid.UUID(str(id))))


def _aliases(id: str | uuid.UUID, prefix: str) -> list[str]:
    if (name := _name(id)) is not None:
        return [payment_id_of(prefix + name)] + [_common(id, prefix)] * (prefix != PAYMENT)
    if prefix == PAYMENT:
        return []
    own = uuid.UUID(str(id))
    spellings = [own.hex, own.hex.upper(), str(own), str(own).upper()]
    return [payment_id_of(prefix + it) for it in dict.fromkeys(spellings)]


def _is_retained(client: "Client", id: str | uuid.UUID) -> bool:
    try:
        return client._recorded(id, "session") is not None
    except errors.TooOld:
        return False
