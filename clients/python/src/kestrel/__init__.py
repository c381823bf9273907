"""The Python client of Kestrel.

A request ends in one of three ways. A `Decision` is final: settled, or refused with a reason.
`Conflict` is final too: the number belongs to another operation, and so is `Retired`. After any
other `KestrelError` the outcome is not known, and the only safe thing to do is to send the same
operation under the same number again.
"""

from .client import Client, Feed, Freshness
from .errors import (
    Conflict,
    Forbidden,
    Forked,
    Invalid,
    InvalidProof,
    KestrelError,
    LogbookError,
    NotFound,
    Recovered,
    Retired,
    Suspended,
    TooOld,
    Unauthenticated,
    Unknown,
)
from .events import Event, FeedPage
from .fact import Administered, Fact, Held, PartlyHidden, Payment, Refused, Released, Settled, Unpaid
from .logbook import Logbook
from .model import (
    Account,
    BalancePage,
    Confirm,
    Credit,
    Decision,
    Entry,
    FeedEntry,
    Hold,
    Limits,
    Linked,
    LogEntry,
    Member,
    OpenHold,
    Operation,
    Place,
    Position,
    Recorded,
    Release,
    Statement,
    Transfer,
)
from .profile import Profile, Replica
from .proof import BalanceProof, Receipt

__all__ = [
    "Account",
    "Administered",
    "BalancePage",
    "BalanceProof",
    "Client",
    "Confirm",
    "Conflict",
    "Credit",
    "Decision",
    "Entry",
    "Event",
    "Fact",
    "Feed",
    "FeedEntry",
    "FeedPage",
    "Forbidden",
    "Forked",
    "Freshness",
    "Held",
    "Hold",
    "Invalid",
    "InvalidProof",
    "KestrelError",
    "Limits",
    "Linked",
    "LogEntry",
    "Logbook",
    "LogbookError",
    "Member",
    "NotFound",
    "OpenHold",
    "Operation",
    "PartlyHidden",
    "Payment",
    "Place",
    "Position",
    "Profile",
    "Receipt",
    "Recorded",
    "Recovered",
    "Refused",
    "Release",
    "Released",
    "Replica",
    "Retired",
    "Settled",
    "Statement",
    "Suspended",
    "TooOld",
    "Transfer",
    "Unauthenticated",
    "Unknown",
    "Unpaid",
]
