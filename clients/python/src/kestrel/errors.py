"""Every way in which a call can end without the ledger's decision. A refusal is a decision."""


class KestrelError(Exception):
    """The base of all the others."""


class Unknown(KestrelError):
    """The deadline passed, or a recovery overtook the call.

    A request may yet settle: send it again under the same number.
    """


class Conflict(KestrelError):
    """The number was already used for a different operation. This one was not applied under it."""


class TooOld(KestrelError):
    """The data, or any use of the number, is past retention. A request may have settled."""


class Unauthenticated(KestrelError):
    """The key is unknown or revoked. This says nothing of earlier attempts under the number."""


class Suspended(KestrelError):
    """The operator has suspended the member. This says nothing of earlier attempts."""


class Retired(KestrelError):
    """The operator has retired the client number.

    Said of one request, this is final: nothing was or will be applied under its number, so it may
    be sent anew under another client number. From `next_seq` it says nothing of any request.
    """


class Forbidden(KestrelError):
    """The key may not do this, or not alone. This says nothing of earlier attempts."""


class NotFound(KestrelError):
    """There is no such thing, or it is another member's."""


class Invalid(KestrelError):
    """The call is malformed. This says nothing of earlier attempts under the number."""


class Recovered(KestrelError):
    """The request named a timeline that a recovery or a restore has ended.

    It may have settled before that, even in this very call, so look the number up.
    """


class Forked(KestrelError):
    """The cluster lacks blocks that were final, or this is the older of two ledgers.

    Payments that were acknowledged may be missing: stop, and tell the operator.
    """


class InvalidProof(KestrelError):
    """A receipt or a proof of a balance does not hold against the profile's keys."""


class LogbookError(KestrelError):
    """Going on with this logbook could pay twice."""


LASTING: dict[str, type[KestrelError]] = {
    "invalid": Invalid,
    "unauthenticated": Unauthenticated,
    "forbidden": Forbidden,
    "not_found": NotFound,
    "too_old": TooOld,
    "suspended": Suspended,
    "retired": Retired,
    "recovered": Recovered,
    "forked": Forked,
}
"""The problems that no retry would cure, by their codes."""


class UncheckedToken(UserWarning):
    """The client's own token was past retention at a read, as after a long idle time.

    The read went on, but nothing shows that the ledger still has all that the client saw. So
    compare the balances with your own records.
    """
