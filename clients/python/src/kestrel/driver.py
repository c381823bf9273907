"""Runs the `Route` and the `Outbox` over gRPC, and makes reads on the route's connections.

One lock guards both. Whichever thread changes them also does what follows from that: a caller, a
stream's reader, or the one that keeps time. The main thread never does: see interrupts.py.
"""

import queue
import random
import threading
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from typing import Literal, TypeAlias, TypeVar

import grpc
from google.protobuf.message import Message

from . import archive, errors
from .continuity import Continuity
from .directory import Directory
from .grace import Grace, RecentGrace
from .interrupts import Deadline, shielded
from .keepalive import PROBE_INTERVAL_S, probe_connections_to
from .outbox import Batch, End, Outbox, Sign, in_batches
from .profile import Profile
from .route import CONNECTING, HANG_UP_MIN_S, NOT_SERVING, Action, Replica, Route, Stream
from .since import NO_SINCE, Since
from .v1.ledger_pb2 import GetHandoversRequest, GetHandoversResponse, SubmitRequest, SubmitResponse
from .v1.operation_pb2 import Request

M = TypeVar("M", bound=Message)
Responses: TypeAlias = "grpc._CallIterator[SubmitResponse]"

# How often time is looked at while a batch is unanswered, and otherwise.
TICK_S, IDLE_TICK_S = 0.005, 0.1
# A replica that has taken this long over a read is pinged, which shows whether it is still there.
DOUBT_AFTER_S = 0.25
# A replica that answers pings but not the read is left after this long, or after the read's grace.
ATTEMPT_MAX_S = 8.0
# The pause once every usable replica has been asked for a read.
ROUND_PAUSE_S = 0.05
# How often a caller that waits for a batch looks at its deadline, which an interrupt cuts short.
DEADLINE_TICK_S = 0.05
# A member that is over a limit may be told to wait for hours, but the operator can raise that.
RETRY_AFTER_MAX_S = 1.0
# A new client's reads wait this long for its first connection to an observer.
FIRST_CONNECTION_MAX_S = 1.0
# How long a replica that may be failing is asked for handovers.
ASKING_MAX_S = 2.0


class Link:
    """One connection to one replica, with its `Submit` stream."""

    def __init__(self, name: str, address: str, tls: grpc.ChannelCredentials, key: str) -> None:
        options: list[tuple[str, int | str]] = [
            ("grpc.ssl_target_name_override", name),
            ("grpc.max_receive_message_length", 16 << 20),
            # Or gRPC would keep a backoff of its own from one link to the next.
            ("grpc.use_local_subchannel_pool", 1),
        ]
        self._channel = grpc.secure_channel(address, tls, options)
        self._metadata = (("authorization", f"Bearer {key}"),)
        self._open()

    def _open(self) -> None:
        self.unsent = queue.SimpleQueue[SubmitRequest | None]()
        self.responses = self._channel.stream_stream(
            "/kestrel.v1.Ledger/Submit", SubmitRequest.SerializeToString, SubmitResponse.FromString
        )(iter(self.unsent.get, None), metadata=self._metadata)

    def reopen(self) -> None:
        """Cancels the stream, and opens another on the same connection."""
        self.responses.cancel()
        self.unsent.put(None)
        self._open()

    def start(
        self, method: str, request: Message, reply: type[M], grace_s: float = 0.0
    ) -> "grpc._CallFuture[M]":
        call: grpc.UnaryUnaryMultiCallable[Message, M] = self._channel.unary_unary(
            f"/kestrel.v1.{method}", type(request).SerializeToString, reply.FromString
        )
        return call.future(request, max(ATTEMPT_MAX_S, grace_s), self._metadata)

    def answers_within(self, limit_s: float) -> bool:
        """Pings the replica. This uses up the stream."""
        timer = threading.Timer(limit_s, self.responses.cancel)
        timer.start()
        self.unsent.put(SubmitRequest())
        try:
            return next(self.responses, None) is not None
        except grpc.RpcError:
            return False
        finally:
            timer.cancel()

    def close(self) -> None:
        self.unsent.put(None)
        self._channel.close()


class Driver:
    """The links to the voters of one cluster, or to its observers."""

    def __init__(
        self,
        profile: Profile,
        key: str,
        certificate: str | None,
        continuity: Continuity | None = None,
        sign: Sign | None = None,
        *,
        asks: Literal["voters", "observers", "observers first"] = "voters",
        directory: Directory | None = None,
    ) -> None:
        self._continuity = continuity or Continuity()
        for timeline in profile.timeline_ids():
            self._continuity.enter(timeline)
        own = certificate.encode() if certificate else None
        self._tls = grpc.ssl_channel_credentials(profile.ca_certificate.encode(), own, own)
        self.directory, self._key = directory or Directory(profile), key
        self._asks_observers = asks == "observers"
        # The epoch that it has followed, and the address of each replica that it asks.
        self._epoch, self._addresses = 0, dict[int, str]()
        self._asking: threading.Thread | None = None
        self._started = time.monotonic()
        self._route = Route(self._started, 0, random.SystemRandom().random())
        self._observers: Driver | None = None
        if asks == "observers first" and profile.observers:
            self._observers = Driver(
                profile,
                key,
                certificate,
                self._continuity,
                asks="observers",
                directory=self.directory,
            )
        self._outbox, self._links = Outbox(self._continuity.ended, sign), dict[int, Link]()
        # What the replicas said that turned the key away, and have not accepted it since.
        self._denials = dict[int, str]()
        self._recent_grace = defaultdict[str, RecentGrace](RecentGrace)
        self._is_closed = False
        self._lock = threading.RLock()
        self._got_busy = threading.Condition(self._lock)
        self._got_gateway = threading.Condition(self._lock)
        self._follow()
        threading.Thread(target=self._keep_time, daemon=True).start()

    def close(self) -> None:
        shielded(lambda _: self._close(), 0)

    def _close(self) -> None:
        if self._observers:
            self._observers._close()
        with self._lock:
            self._is_closed = True
            for id in list(self._links):
                self._links.pop(id).close()
            self._advance()

    def gateway(self) -> int | None:
        gateway = self._route.gateway
        return gateway.id if gateway else None

    def observer(self) -> int | None:
        return self._observers.gateway() if self._observers else None

    def _address(self, replica: Replica) -> str:
        return self._addresses[replica.id]

    def _follow(self) -> None:
        """Gives up the replicas that are no longer to be asked, and takes on the new ones."""
        profile = self.directory.profile
        asked = dict(profile.observers) if self._asks_observers else profile.voters()
        addresses = {id: replica.address for id, replica in asked.items()}
        for replica in list(self._route.replicas):
            if addresses.get(replica.id) != self._address(replica):
                if replica.id in self._links:
                    self._hang_up(replica)
                self._route.remove(time.monotonic(), replica)
                self._denials.pop(replica.id, None)
        for id in sorted(addresses.keys() - {replica.id for replica in self._route.replicas}):
            self._route.add(id)
        self._epoch, self._addresses = profile.epoch, addresses

    def _ask_for_handovers(self, link: Link) -> None:
        def ask(request: GetHandoversRequest) -> GetHandoversResponse:
            call = link.start("Ledger/GetHandovers", request, GetHandoversResponse)
            return call.result(ASKING_MAX_S)

        # The link may have been closed meanwhile. Any later response gives another occasion.
        failures = grpc.RpcError, grpc.FutureTimeoutError, grpc.FutureCancelledError, ValueError
        with suppress(*failures, errors.InvalidProof):
            self.directory.learn(ask)

    def submit(
        self,
        client: int,
        requests: Sequence[Request],
        deadline_s: float,
        timeline: int | None = None,
        after_height: int = 0,
        since: Since = NO_SINCE,
        batch_size: int | None = None,
    ) -> list[End]:
        """Sends requests until each has an end: as one batch, or as several of `batch_size`.

        Over 512 KiB of details take several too.
        Each batch has `deadline_s` from the end of the one before, as if they were sent in turn.
        """
        parts = in_batches(requests, batch_size or len(requests))
        return shielded(
            lambda whole: self._submit(
                client, parts, timeline, after_height, since, whole, deadline_s
            ),
            deadline_s * len(parts),
        )

    def _submit(
        self,
        client: int,
        parts: Sequence[Sequence[Request]],
        timeline: int | None,
        after_height: int,
        since: Since,
        whole: Deadline,
        each_s: float,
    ) -> list[End]:
        batches = list[Batch]()
        try:
            for part in parts:
                # Signing many batches under the lock would hide the gateway's keep-alives.
                signature = self._outbox.sign_ahead(timeline, client, part) if batches else None
                with self._lock:
                    if not self._outbox.batches:
                        self._got_busy.notify()
                    batches.append(self._outbox.add(client, part, timeline, after_height, since))
                    batches[-1].first_signature = signature
                    self._advance()
            for batch in batches:
                own = Deadline(each_s)
                while (left_s := min(own.left_s(), whole.left_s())) and not batch.is_done.is_set():
                    batch.is_done.wait(min(left_s, DEADLINE_TICK_S))
                if not batch.is_done.is_set():
                    break
        finally:
            if not all(batch.is_done.is_set() for batch in batches):
                with self._lock:
                    for batch in batches:
                        self._outbox.fail(batch, self._unknown(batch.obstacle))
        pairs = zip(batches, parts, strict=True)
        return [batch.ends[index] for batch, part in pairs for index in range(len(part))]

    def read(
        self,
        method: str,
        request: Message,
        reply: type[M],
        deadline_s: float,
        waits_for_archive: bool = True,
    ) -> M:
        """Makes a call that changes nothing, on one replica after another until the deadline.

        When all that are connected have failed it, it has the route connect to one more.
        """
        has_observers = self._observers and self._observers._route.replicas
        is_old = waits_for_archive and has_observers and method in archive.METHODS
        read = self._read_back if is_old else self._read
        return shielded(lambda deadline: read(method, request, reply, deadline), deadline_s)

    def _read_back(self, method: str, request: Message, reply: type[M], deadline: Deadline) -> M:
        """Makes a read that may reach into the archive, of which a voter knows nothing."""
        assert self._observers
        search = archive.Search(request, len(self._observers._route.replicas))
        try:
            response = self._read(method, request, reply, deadline, search)
            if search.is_final or not archive.stops_short(request, response):
                return response
        except errors.TooOld:
            if search.is_final:
                raise
        search.grace = Grace(time.monotonic(), self._observers._recent_grace[method])
        while deadline.left_s() and not self._is_closed:
            time.sleep(min(archive.PAUSE_S, deadline.left_s()))
            found = self._observers._ask_each(method, request, reply, deadline, search)
            if found is not None:
                return found
        troubles = self._observers._troubles()
        raise errors.Unknown("; ".join([f"not yet known: {archive.OBSTACLE}", *troubles]))

    def _read(
        self,
        method: str,
        request: Message,
        reply: type[M],
        deadline: Deadline,
        search: archive.Search | None = None,
    ) -> M:
        asked, obstacle, met_overload = set[int](), "no replica has answered", False
        grace = Grace(time.monotonic(), self._recent_grace[method])
        while deadline.left_s():
            if self._observers and not asked:
                response = self._observers._ask_each(method, request, reply, deadline, search)
                if response is not None:
                    return response
            with self._lock:
                if error := self._hopeless():
                    raise error
                replica = next((it for it in self._route.usable() if it.id not in asked), None)
                # Under overload waiting may help, and more connections would only add to it.
                if replica or not met_overload:
                    self._route.keep(time.monotonic(), len(asked) + 1)
                if not replica:
                    asked, met_overload = set(), False
                    self._got_gateway.wait(ROUND_PAUSE_S)
                    continue
                asked.add(replica.id)
                timeline = self._continuity.timeline
                attempt = self._links[replica.id].start(method, request, reply, grace.seconds())
            if not self._watch_over(replica, attempt, deadline, grace):
                attempt.cancel()
            elif attempt.code() == grpc.StatusCode.OK:
                self._continuity.observe(timeline, _token(attempt))
                return attempt.result()
            else:
                obstacle = f"replica {replica.id} said: {attempt.details()}"
                met_overload |= _problem(attempt) == "overloaded"
                time.sleep(min(_retry_after(attempt), deadline.left_s()))
        raise self._unknown(obstacle)

    def _ask_each(
        self,
        method: str,
        request: Message,
        reply: type[M],
        deadline: Deadline,
        search: archive.Search | None,
    ) -> M | None:
        """Asks each observer that serves, the nearest first. None leaves the call to the voters."""
        route, asked = self._route, set(search.asked if search else ())

        def is_known() -> bool:
            return bool(route.gateway) or all(it.trouble != CONNECTING for it in route.replicas)

        while deadline.left_s():
            with self._lock:
                patience_s = self._started + FIRST_CONNECTION_MAX_S - time.monotonic()
                self._got_gateway.wait_for(is_known, min(max(patience_s, 0), deadline.left_s()))
                route.keep(time.monotonic(), len(asked) + 1)
                replica = next((it for it in route.usable() if it.id not in asked), None)
                if not replica or self._is_closed:
                    break
                asked.add(replica.id)
                timeline = self._continuity.timeline
                # Any number of observers may hang, so none gets a grace while a voter may answer.
                grace = (search and search.grace) or Grace(time.monotonic(), RecentGrace())
                attempt = self._links[replica.id].start(method, request, reply, grace.seconds())
            if not self._watch_over(replica, attempt, deadline, grace):
                attempt.cancel()
            elif search and search.passes_over(replica.id, attempt, _problem(attempt)):
                continue
            elif attempt.code() == grpc.StatusCode.OK:
                self._continuity.observe(timeline, _token(attempt))
                return attempt.result()
            elif _problem(attempt) == "not_voter":
                break
            else:
                time.sleep(min(_retry_after(attempt), deadline.left_s()))
        return None

    def _watch_over(
        self, replica: Replica, attempt: "grpc._CallFuture[M]", deadline: Deadline, grace: Grace
    ) -> bool:
        """Waits for `attempt` to end. False if its replica is given up first, or time is."""
        begun, grace_s = time.monotonic(), grace.seconds()
        with self._lock:
            replica.reads_in_grace += bool(grace_s)
        try:
            has_ended = self._wait_for(replica, attempt, deadline, begun + grace_s)
        finally:
            with self._lock:
                replica.reads_in_grace -= bool(grace_s)
        now = time.monotonic()
        if has_ended and attempt.code() == grpc.StatusCode.OK:
            grace.on_answered(now, now - begun)
        elif now - begun >= DOUBT_AFTER_S:
            has_spoken = replica.trouble == NOT_SERVING or (has_ended and _problem(attempt))
            if not has_spoken:
                grace.on_lost()
        return has_ended

    def _wait_for(
        self, replica: Replica, attempt: "grpc._CallFuture[M]", deadline: Deadline, grace_end: float
    ) -> bool:
        doubt_at = time.monotonic() + DOUBT_AFTER_S
        while True:
            try:
                attempt.exception(ROUND_PAUSE_S)
                return True
            except grpc.FutureCancelledError:
                return False
            except grpc.FutureTimeoutError:
                with self._lock:
                    now = time.monotonic()
                    # A closed link has ended the attempt, although gRPC may not have said so yet.
                    may_answer = replica.stream is Stream.OPEN and replica.trouble != NOT_SERVING
                    has_grace = now < grace_end and may_answer
                    is_gone = not replica.is_usable() and not has_grace
                    if self._is_closed or is_gone or deadline.at <= now:
                        return False
                    if doubt_at <= now and not replica.owes():
                        doubt_at = now + DOUBT_AFTER_S
                        self._send(now, replica, SubmitRequest())

    def _troubles(self) -> list[str]:
        return [f"replica {it.id}: {it.trouble}" for it in self._route.replicas if it.trouble]

    def _unknown(self, obstacle: str) -> errors.Unknown:
        obstacle = obstacle if self._route.gateway else "no replica is serving"
        return errors.Unknown("; ".join([f"not yet known: {obstacle}", *self._troubles()]))

    def _hopeless(self) -> errors.KestrelError | None:
        """The error for every call, if there is one."""
        if self._is_closed:
            return errors.Unknown("not yet known: the client was closed")
        if self._denials and not self._route.gateway:
            return errors.Unauthenticated(next(iter(self._denials.values())))
        return None

    def _keep_time(self) -> None:
        with self._lock:
            while not self._is_closed:
                self._advance()
                self._got_busy.wait(TICK_S if self._outbox.batches else IDLE_TICK_S)

    def _listen(self, replica: Replica, link: Link, responses: Responses) -> None:
        """Reads one stream to its end. What comes after the route has given it up is ignored."""

        def is_kept() -> bool:
            return self._links.get(replica.id) is link and link.responses is responses

        trouble, denial = "it ended the stream", None
        try:
            responses.initial_metadata()
            with self._lock:
                if is_kept() and replica.stream is Stream.OPENING:
                    self._route.opened(time.monotonic(), replica)
                    link.unsent.put(SubmitRequest())
            for response in responses:
                with self._lock:
                    if is_kept():
                        self._on_response(replica, response)
        except grpc.RpcError:
            trouble = "unreachable"
            if _problem(responses):
                trouble = str(responses.details())
                denial = trouble if _problem(responses) == "unauthenticated" else None
                # One that takes no stream may know that it is no longer a voter.
                if not denial and not replica.is_usable():
                    self._ask_for_handovers(link)
        finally:
            with self._lock:
                if is_kept():
                    self._hang_up(replica)
                    replica.close(time.monotonic(), trouble)
                    self._denials |= {replica.id: denial} if denial else {}
                    self._advance()

    def _on_response(self, replica: Replica, response: SubmitResponse) -> None:
        now = time.monotonic()
        self._denials.clear()
        if response.epoch > self._epoch and not (self._asking and self._asking.is_alive()):
            link = self._links[replica.id]
            self._asking = threading.Thread(
                target=self._ask_for_handovers, args=[link], daemon=True
            )
            self._asking.start()
        response.not_serving |= self.directory.profile.has_ended(response.epoch, response.timeline)
        # A new voter that has yet to hear of its epoch would refuse payments, as an observer.
        if response.epoch < self._epoch and not self._asks_observers:
            response.not_serving |= replica.id not in self.directory.profile.voters(response.epoch)
        self._route.heard(now, replica, response)
        self._continuity.note_serving(replica.id, not response.not_serving)
        if not response.not_serving:
            self._continuity.enter(response.timeline)
        self._continuity.observe(response.timeline, response.token)
        for reply in response.replies:
            self._outbox.on_reply(now, replica, reply, response.timeline)
        self._advance()

    def _advance(self) -> None:
        """Does all that is due."""
        now, route, outbox = time.monotonic(), self._route, self._outbox
        had_gateway = route.gateway is not None
        if self._epoch != self.directory.profile.epoch:
            self._follow()
        route.oldest_sent_at = outbox.oldest_sent_at(route.gateway)
        for replica, action in [] if self._is_closed else route.poll(now):
            self._act(replica, action)
        if error := self._hopeless():
            for batch in list(outbox.batches.values()):
                outbox.fail(batch, error)
        timeline = self._continuity.timeline
        while route.gateway and (message := outbox.next_message(now, route.gateway, timeline)):
            self._send(now, route.gateway, message)
        if route.gateway and not had_gateway:
            self._got_gateway.notify_all()

    def _act(self, replica: Replica, action: Action) -> None:
        match action:
            case Action.DIAL:
                self._adopt(replica, self._dial(replica))
            case Action.PING:
                self._links[replica.id].unsent.put(SubmitRequest())
            case Action.REOPEN:
                self._end_stream(replica)
                self._links[replica.id].reopen()
                self._links[replica.id].unsent.put(SubmitRequest())
                self._start_listening(replica)
            case Action.HANG_UP:
                self._hang_up(replica)

    def _dial(self, replica: Replica) -> Link:
        name = self.directory.profile.server_name(replica.id, self._key)
        return Link(name, self._address(replica), self._tls, self._key)

    def _adopt(self, replica: Replica, link: Link) -> None:
        self._links[replica.id] = link
        self._start_listening(replica)
        arguments = (replica, link, self._address(replica))
        threading.Thread(target=self._watch_dial, args=arguments, daemon=True).start()

    def _watch_dial(self, replica: Replica, link: Link, address: str) -> None:
        """It looks again and again, since the socket may not be connected yet."""
        while True:
            time.sleep(PROBE_INTERVAL_S)
            with self._lock:
                if not self._is_slow(replica, link):
                    return
            if not probe_connections_to(address):
                self._dial_beside(replica, link)

    def _is_slow(self, replica: Replica, link: Link) -> bool:
        # The time-out stays long until the first pong.
        is_slow = replica.stream is Stream.OPENING or replica.hang_up_after_s > HANG_UP_MIN_S
        return self._links.get(replica.id) is link and is_slow

    def _dial_beside(self, replica: Replica, link: Link) -> None:
        """Tests a long dial that no keep-alive can reach, as through a proxy.

        A later one takes its place only if it is answered first, so a slow replica loses no time.
        """
        with self._lock:
            is_long = replica.hang_up_after_s > 2 * HANG_UP_MIN_S
            if self._route.gateway or not is_long or not self._is_slow(replica, link):
                return
            second = self._dial(replica)
        is_answered = second.answers_within(HANG_UP_MIN_S)
        with self._lock:
            if is_answered and self._is_slow(replica, link):
                self._hang_up(replica)
                replica.close(time.monotonic(), "timed out")
                # It is kept, since the next dial might fare no better than the first.
                replica.stream = Stream.OPENING
                second.reopen()
                self._adopt(replica, second)
                self._advance()
                return
        second.close()

    def _start_listening(self, replica: Replica) -> None:
        link = self._links[replica.id]
        arguments = (replica, link, link.responses)
        threading.Thread(target=self._listen, args=arguments, daemon=True).start()

    def _end_stream(self, replica: Replica) -> None:
        self._outbox.recall(replica)
        self._continuity.note_serving(replica.id, False)

    def _hang_up(self, replica: Replica) -> None:
        self._end_stream(replica)
        self._links.pop(replica.id).close()

    def _send(self, now: float, replica: Replica, message: SubmitRequest) -> None:
        warming = self._route.sent(now, len(message.batches), message.ByteSize())
        self._links[replica.id].unsent.put(message)
        if warming:
            spare, padding_bytes = warming
            self._links[spare.id].unsent.put(SubmitRequest(padding=bytes(padding_bytes)))


def _metadata(ended: grpc.Call, name: str) -> str | None:
    return next((str(value) for key, value in ended.trailing_metadata() or () if key == name), None)


def _token(call: grpc.Call) -> int:
    return next((int(it) for key, it in call.initial_metadata() or () if key == "kestrel-token"), 0)


def _problem(ended: grpc.Call) -> str | None:
    return _metadata(ended, "kestrel-problem")


def _retry_after(failed: grpc.Call) -> float:
    """How long to wait after a failed read. Raises what no retry would cure."""
    problem = _problem(failed)
    if problem in errors.LASTING:
        raise errors.LASTING[problem](failed.details())
    wait_ms = _metadata(failed, "retry-after-ms") if problem == "overloaded" else None
    return min(int(wait_ms or 0) / 1e3, RETRY_AFTER_MAX_S)
