"""What a receipt proves: what was final at one place in the log, and nothing of any other request.

A request that is "settled" may have paid nothing, and a receipt may hide part of a link, so each of
those is a class of its own. Only `Settled` has `payments`.
"""

from dataclasses import dataclass

from .events import Event
from .model import Notice, Transfer, Withdraw
from .v1 import operation_pb2


@dataclass(frozen=True)
class Payment:
    """A transfer with the currency of its amount, which is in minor units."""

    transfer: Transfer
    currency: str


@dataclass(frozen=True)
class Settled:
    """These payments were made, and the request made no other."""

    payments: tuple[Payment, ...]


@dataclass(frozen=True)
class PartlyHidden:
    """A link settled, and `hidden` of its transfers are not shown.

    A hidden transfer may take money out of any account of the sender's, even one that a shown
    transfer paid. Whoever holds a receipt can hide more of it.
    """

    shown: tuple[Payment, ...]
    hidden: int


@dataclass(frozen=True)
class Held:
    """Money was reserved, and none was paid. The hold may have ended at any time since."""

    id: int
    at_most: Payment
    lifetime_ms: int


@dataclass(frozen=True)
class Released:
    """A hold was ended, and nothing was paid."""

    id: int


@dataclass(frozen=True)
class Administered:
    """The operator's command took effect. An issue or an overdraft comes with its currency."""

    command: operation_pb2.Admin
    currency: str | None


@dataclass(frozen=True)
class Refused:
    """The request changed nothing. The same payment may have been made under another number."""

    refusal: str


@dataclass(frozen=True)
class Unpaid:
    """A reservation ended, and nothing was paid. The event's `kind` says how."""

    event: Event


@dataclass(frozen=True)
class Withdrawn:
    """This money left the ledger."""

    withdrawal: Withdraw
    currency: str


@dataclass(frozen=True)
class Offered:
    """Money was offered, and none was paid. The offer may have ended in any way since."""

    payment: Payment
    lifetime_ms: int


@dataclass(frozen=True)
class Notified:
    """The sender gave this notice, and nothing was paid."""

    notice: Notice


Fact = (
    Settled
    | PartlyHidden
    | Held
    | Released
    | Administered
    | Refused
    | Unpaid
    | Withdrawn
    | Offered
    | Notified
)
