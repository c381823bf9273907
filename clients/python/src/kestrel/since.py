"""How old a payment id can be.

A gateway of release 0.3.0 ignores a time. So a time is checked here too, and its height goes with
it.
"""

import time
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, NamedTuple

from . import errors
from .v1 import ledger_pb2

if TYPE_CHECKING:
    from .client import Client

# A time from a clock that is a little fast waits for the ledger's date, for at most this long.
WAIT_S_MAX = 30.0
PAUSE_S_MIN = 0.1
# A time that is this far ahead of both the ledger and this machine's clock is an error.
LEAD_S_MAX = 5.0
# A ledger whose date is in doubt is looked at this often.
RECHECK_S = 0.5


class Since(NamedTuple):
    """The fields in which a request names a point before the first attempt at its ids."""

    token: int | None = None
    time_us: int | None = None


NO_SINCE = Since()


def since_time(client: "Client", since: datetime) -> Since:
    """That time, once the ledger has reached it."""
    if since.utcoffset() is None:
        raise ValueError("`since` needs a time zone")
    since_us = max((since - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1), 0)
    _wait_for_date(client, since_us)
    return Since(_height_before(client, since_us), since_us)


def _height_before(client: "Client", since_us: int) -> int:
    """The height just below the retained history, if that history begins before that time.

    Otherwise it is zero. That rules nothing out, but an id that is retained still gets its outcome.
    """
    tried = 1
    while (floor := _floor(client)) > tried:
        try:
            return floor - 1 if _date_us(client, floor) < since_us else 0
        except errors.TooOld:
            tried = floor
    return 0


def _wait_for_date(client: "Client", since_us: int) -> None:
    """A time rules out older history only if no attempt that names it gets an earlier date."""
    begun, waited_s = time.monotonic(), 0.0
    while _date_us(client) < since_us:
        client.member_details(freshness="linearizable")  # This has an idle ledger make a block.
        if (lead_us := since_us - _date_us(client)) <= 0:
            return
        pause_s = max(lead_us / 1e6, PAUSE_S_MIN)
        if waited_s + pause_s > min(WAIT_S_MAX, client._deadline_s):
            if _is_in_the_future(client, since_us):
                raise errors.Invalid(
                    "`since` is in the ledger's future: give a time from before the first attempt"
                )
            pause_s = RECHECK_S
            if time.monotonic() - begun + pause_s > client._deadline_s:
                raise errors.Unknown(
                    "the ledger's date is behind this machine's clock, and has not reached "
                    "`since`. The operator may have yet to confirm the date: "
                    "send the same again later"
                )
        waited_s += pause_s
        time.sleep(pause_s)


def _is_in_the_future(client: "Client", since_us: int) -> bool:
    """Whether a time that the ledger has not reached is too far ahead, and its date not in doubt.

    This machine's clock may be the cause, so a gateway is asked too. It refuses a search since
    then if it knows the date.
    """
    if since_us / 1e6 > time.time() + LEAD_S_MAX:
        return True
    search = ledger_pb2.FindPaymentsRequest(payment_id="f" * 32, since_time_us=since_us)
    try:
        reply = ledger_pb2.FindPaymentsResponse
        client._read("Ledger/FindPayments", search, reply, waits_for_archive=False)
    except errors.KestrelError as error:
        return isinstance(error, errors.Invalid)
    return False


def _floor(client: "Client") -> int:
    request = ledger_pb2.FeedRequest(from_earliest=True)
    return client._read("Ledger/ReadFeed", request, ledger_pb2.FeedPage).next.height


def _date_us(client: "Client", height: int | None = None) -> int:
    request = ledger_pb2.GetHeaderRequest(height=height)
    return client._read("Ledger/GetHeader", request, ledger_pb2.GetHeaderResponse).header.time_us
