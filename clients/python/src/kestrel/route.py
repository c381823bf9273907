"""Which replica a call goes to, and when it moves to another.

There is no thread here. Pings are sent in passing by the calls themselves, so an idle client
costs nothing.
"""

import threading
import time
from collections import deque
from dataclasses import dataclass, field
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from . import errors
from .profile import Profile
from .v1 import ledger_pb2

M = TypeVar("M", bound=Message)

# A replica that has taken this long over a call is pinged, which shows whether it is still there.
DOUBT_AFTER_S = 0.15
# How long it has to answer that ping, beyond twice its round trip.
PATIENCE_S = 0.15
# A replica that answers pings but not the call is left after this long.
ATTEMPT_MAX_S = 8.0
# How often replicas are measured while calls are being made: those that failed, and the others.
RECHECK_S, SURVEY_S = 1.0, 60.0
# A round trip is the least of this many pings. The first also pays for the connection.
SAMPLES = 3
ROUND_PAUSE_S = 0.05
# A member that is over a limit may be told to wait for hours, but the operator can raise that.
HOLD_MAX_S = 1.0

LASTING: dict[str, type[errors.KestrelError]] = {
    "invalid": errors.Invalid,
    "unauthenticated": errors.Unauthenticated,
    "forbidden": errors.Forbidden,
    "not_found": errors.NotFound,
    "too_old": errors.TooOld,
    "suspended": errors.Suspended,
    "retired": errors.Retired,
}
NOT_SERVING = "catching up, stopping, or cut off from a majority"


@dataclass
class Link:
    """The connection to one replica, and what is known of it."""

    id: int
    channel: grpc.Channel
    trouble: str | None = "still connecting"
    round_trips: deque[float] = field(default_factory=lambda: deque(maxlen=SAMPLES))
    survey_at: float = 0.0

    def round_trip(self) -> float:
        return min(self.round_trips.copy(), default=0.0)

    def start(
        self, method: str, request: Message, reply: type[M], timeout: float, key: str | None = None
    ) -> "grpc._CallFuture[M]":
        call: grpc.UnaryUnaryMultiCallable[Message, M] = self.channel.unary_unary(
            f"/kestrel.v1.{method}", type(request).SerializeToString, reply.FromString
        )
        return call.future(request, timeout, (("authorization", f"Bearer {key}"),) if key else None)

    def ping(self, timeout: float, key: str) -> "grpc._CallFuture[ledger_pb2.PingResponse]":
        """A ping needs no key, but without one the connection shares the budget of strangers."""
        request = ledger_pb2.PingRequest()
        return self.start("Ledger/Ping", request, ledger_pb2.PingResponse, timeout, key)

    def fail(self, trouble: str) -> None:
        self.trouble, self.survey_at = trouble, time.monotonic() + RECHECK_S


def _trouble(ping: "grpc._CallFuture[ledger_pb2.PingResponse]") -> str | None:
    """Waits for a ping, and says what it shows to be wrong."""
    if ping.code() == grpc.StatusCode.OK:
        return None if ping.result().serving else NOT_SERVING
    return "silent" if ping.code() == grpc.StatusCode.DEADLINE_EXCEEDED else "unreachable"


class Route:
    """The links to all replicas of a cluster."""

    def __init__(self, profile: Profile, key: str, certificate: str | None = None) -> None:
        own = certificate.encode() if certificate else None
        credentials = grpc.ssl_channel_credentials(profile.ca_certificate.encode(), own, own)
        self._key, self._links = key, list[Link]()
        self._changed = threading.Condition()
        self._closed = False
        # Nothing is sent before this, because a gateway asked for the wait.
        self._held_until, self._held_for = 0.0, ""
        for id, replica in enumerate(profile.replicas):
            options: list[tuple[str, int | str]] = [
                ("grpc.ssl_target_name_override", f"replica-{id}.kestrel"),
                ("grpc.max_receive_message_length", 16 << 20),
                ("grpc.initial_reconnect_backoff_ms", 100),
                ("grpc.max_reconnect_backoff_ms", 1000),
            ]
            self._links.append(Link(id, grpc.secure_channel(replica.address, credentials, options)))
        self._survey()

    def close(self) -> None:
        with self._changed:
            self._closed = True
        for link in self._links:
            link.channel.close()

    def current(self) -> int | None:
        """The replica that the next call would go to."""
        return next((link.id for link in self._usable()), None)

    def _usable(self) -> list[Link]:
        return sorted((link for link in self._links if not link.trouble), key=Link.round_trip)

    def _survey(self) -> None:
        with self._changed:
            for link in self._links:
                if link.survey_at <= time.monotonic():
                    link.survey_at = time.monotonic() + SURVEY_S
                    self._measure(link, SAMPLES)

    def _measure(self, link: Link, pings: int) -> None:
        """Holds the lock, so that no ping starts on a closed channel."""
        if self._closed:
            return
        sent, ping = time.monotonic(), link.ping(ATTEMPT_MAX_S, self._key)

        def answered(_: object) -> None:
            elapsed = time.monotonic() - sent
            with self._changed:
                if trouble := _trouble(ping):
                    link.fail(trouble)
                else:
                    link.round_trips.append(elapsed)
                    link.trouble = None
                    if pings > 1:
                        self._measure(link, pings - 1)
                self._changed.notify_all()

        ping.add_done_callback(answered)

    def call(
        self, method: str, request: Message, reply: type[M], deadline: float, avoid: set[int]
    ) -> M:
        """Repeats a call that is safe to repeat, on one replica after another, until `deadline`.

        Replicas in `avoid` are asked last. The one that answers is added to it.
        """
        obstacle = "no replica is serving"
        while (left := deadline - time.monotonic()) > 0:
            if (hold := self._held_until - time.monotonic()) > 0:
                obstacle = f"this member is held back: {self._held_for}"
                time.sleep(min(hold, left))
            elif link := self._pick(avoid):
                attempt = link.start(method, request, reply, min(left, ATTEMPT_MAX_S), self._key)
                obstacle = f"replica {link.id} has not answered"
                avoid.add(link.id)
                if not self._watch_over(link, attempt):
                    attempt.cancel()
                elif attempt.code() == grpc.StatusCode.OK:
                    return attempt.result()
                elif attempt.code() != grpc.StatusCode.DEADLINE_EXCEEDED:
                    obstacle = f"replica {link.id} said: {attempt.details()}"
                    self._heed(link, attempt, avoid)
        troubles = [f"replica {link.id}: {link.trouble}" for link in self._links if link.trouble]
        raise errors.Unknown("; ".join([f"not yet known: {obstacle}", *troubles]))

    def _pick(self, avoid: set[int]) -> Link | None:
        """The nearest usable replica that is not to be avoided, or else a short pause."""
        with self._changed:
            self._survey()
            link = next((link for link in self._usable() if link.id not in avoid), None)
            if not link:
                avoid.clear()
                self._changed.wait(ROUND_PAUSE_S)
            return link

    def _watch_over(self, link: Link, attempt: "grpc._CallFuture[M]") -> bool:
        """Waits for `attempt` to end. False if its replica stops serving or falls silent first."""
        while True:
            try:
                attempt.exception(DOUBT_AFTER_S)
                return True
            except grpc.FutureTimeoutError:
                trouble = _trouble(link.ping(PATIENCE_S + 2 * link.round_trip(), self._key))
            if trouble and not attempt.done():
                link.fail(trouble)
                return False

    def _heed(self, link: Link, failed: grpc.Call, avoid: set[int]) -> None:
        """Raises what no retry would mend, and notes the rest."""
        metadata = {key: str(value) for key, value in failed.trailing_metadata() or ()}
        problem = metadata.get("kestrel-problem")
        if problem in LASTING:
            raise LASTING[problem](failed.details())
        if problem is None and failed.code() == grpc.StatusCode.OUT_OF_RANGE:
            # The transport turns a message away for its size before Kestrel sees it.
            raise errors.Invalid(f"send fewer requests at once: {failed.details()}")
        if problem == "overloaded":
            wait_s = min(max(int(metadata.get("retry-after-ms", 0)), 2) / 1000, HOLD_MAX_S)
            self._held_for = str(failed.details())
            self._held_until = max(self._held_until, time.monotonic() + wait_s)
            avoid.discard(link.id)
        elif problem in (None, "catching_up", "draining"):
            link.fail(NOT_SERVING if problem else "unreachable")
