"""Batches from their submission to their answers. No IO: time is passed in, in seconds.

These are the rules for sending and retrying, from the comment on `Submit` in ledger.proto.
"""

import itertools
import math
import threading
from collections.abc import Callable, Container, Iterable, Sequence
from dataclasses import dataclass, field

from . import errors
from .route import Replica
from .since import NO_SINCE, Since
from .v1 import ledger_pb2, operation_pb2, problem_pb2
from .v1.operation_pb2 import Answer, BatchSignature, Request, Verdict
from .warmth import FIRST_FLIGHT_BYTES

MESSAGE_BYTES_MAX = 2 << 20
# The most bytes of details in one batch, and in one message.
BATCH_DETAILS_BYTES_MAX = 512 << 10
# Each so many bytes of details count as one more transfer against the credit.
TRANSFER_BYTES = 256
# More than a batch's id, its client number, its timeline, its signature and its framing take.
BATCH_OVERHEAD_BYTES = 128
# Retries, or so many requests, wait at most this long, whatever interval the gateway asks for.
AMPLE_REQUESTS, ORDINARY_INTERVAL_MAX_S = 256, 0.03
OVERTAKEN = (
    "not yet known: the cluster has been recovered, and may have forgotten a refusal. "
    "Send the request again only if you have not replaced it"
)
NO_OFFER = (
    "not yet known: no such offer to this member is open, or has ended in the retained history. "
    "If one is made, an attempt that is still on its way may end it"
)
SECOND_LEDGER = "the replica serves a timeline from before the last recovery"
NO_DETAILS = "notices and details need rules 4, and this replica runs a release without them"
NO_DEADLINES = "an offer's deadline needs rules 5, and replica {} runs a release without them"
# The pause before such an offer is tried at another replica.
NO_DEADLINES_PAUSE_S = 0.1
DENIALS = (operation_pb2.VERDICT_FORGED, operation_pb2.VERDICT_NOT_PERMITTED)

End = Answer | errors.KestrelError
# Signs a timeline, a client number and requests.
Sign = Callable[[int, int, Iterable[Request]], BatchSignature | None]


@dataclass(eq=False)
class Batch:
    """One call's requests. It shrinks as they get their ends."""

    client: int
    # Those that have no end yet, by their index in the call.
    requests: dict[int, Request]
    # The only timeline in which they may be applied, if the caller has named one.
    timeline: int | None = None
    # The block that a log must hold before it takes them.
    after_height: int = 0
    # A point before any earlier use of their payment ids.
    since: Since = NO_SINCE
    ends: dict[int, End] = field(default_factory=dict)
    is_done: threading.Event = field(default_factory=threading.Event)
    # The timeline of its first send. A recovery may forget a number, so every copy names this one.
    sent_in: int | None = None
    # The signature for its first send, if that was made ahead.
    first_signature: BatchSignature | None = None
    id: int = 0
    transfers: int = 0
    size_bytes: int = 0
    details_bytes: int = 0
    has_notice: bool = False
    has_deadline: bool = False
    # The replica that is expected to answer it.
    held_by: Replica | None = None
    # When it may be sent again. None until it has been sent.
    retry_at: float | None = None
    # Whether an earlier attempt may have been recorded, or may yet be.
    is_repeat: bool = False
    # Why it has no answer yet, for people.
    obstacle: str = "it has not been sent"


class Outbox:
    """The batches that have no answer yet."""

    def __init__(self, ended_timelines: Container[int] = (), sign: Sign | None = None) -> None:
        self._sign = sign
        self._ended_timelines = ended_timelines
        self.batches: dict[int, Batch] = {}
        self._ids, self._sent_at = itertools.count(), -math.inf
        # Whether the last message was closed for its size, so that the next need not wait.
        self._is_cut_short = False
        # Batches whose callers gave up. Their replicas still count them against the credit.
        self._given_up: dict[int, Batch] = {}

    def add(
        self,
        client: int,
        requests: Sequence[Request],
        timeline: int | None = None,
        after_height: int = 0,
        since: Since = NO_SINCE,
    ) -> Batch:
        batch = Batch(client, dict(enumerate(requests)), timeline, after_height, since)
        self._insert(batch)
        # It would end the stream, and with it the calls of other threads.
        if batch.size_bytes > MESSAGE_BYTES_MAX:
            self.fail(batch, errors.Invalid("a batch holds at most 2 MiB"))
        elif batch.details_bytes > BATCH_DETAILS_BYTES_MAX:
            self.fail(batch, errors.Invalid("a batch holds at most 512 KiB of details"))
        return batch

    def _insert(self, batch: Batch) -> None:
        requests = batch.requests.values()
        batch.id = next(self._ids)
        batch.transfers = sum(max(len(request.linked.transfers), 1) for request in requests)
        details = [len(request.details) for request in requests if request.HasField("details")]
        batch.details_bytes = sum(details)
        batch.has_notice = any(request.HasField("notify") for request in requests)
        batch.has_deadline = any(request.offer.HasField("deadline_us") for request in requests)
        batch.transfers += sum(length // TRANSFER_BYTES for length in details)
        batch.size_bytes = (
            BATCH_OVERHEAD_BYTES
            + ledger_pb2.Batch(
                requests=requests,
                timeline=batch.timeline,
                after_height=batch.after_height,
                since=batch.since.token,
                since_time_us=batch.since.time_us,
            ).ByteSize()
        )
        self.batches[batch.id] = batch

    def fail(self, batch: Batch, error: errors.KestrelError) -> None:
        """Ends what is left of a batch with `error`."""
        if self.batches.pop(batch.id, None):
            batch.ends |= dict.fromkeys(batch.requests, error)
            batch.is_done.set()
            if batch.held_by:
                self._given_up[batch.id] = batch

    def recall(self, replica: Replica) -> None:
        """The stream to `replica` has ended, so the batches on it must be sent again."""
        self._given_up = {id: it for id, it in self._given_up.items() if it.held_by is not replica}
        for batch in self.batches.values():
            if batch.held_by is replica:
                batch.held_by = None
                batch.is_repeat = True

    def oldest_sent_at(self, replica: Replica | None) -> float:
        """When the oldest batch was sent, if `replica` holds it. Otherwise infinity."""
        oldest = next(iter(self.batches.values()), None)
        is_held = oldest and replica and oldest.held_by is replica
        return oldest.retry_at if is_held and oldest and oldest.retry_at is not None else math.inf

    def next_message(
        self, now: float, gateway: Replica, timeline: int = 0
    ) -> ledger_pb2.SubmitRequest | None:
        """All that the gateway's credit and send interval allow, and that fits in one message.

        A new batch that names no timeline is bound to `timeline`. The message is short, since no
        batch is answered before all of its message has arrived.
        """
        interval_s, self._is_cut_short = 0 if self._is_cut_short else gateway.send_interval_s, False
        if now < self._sent_at + min(interval_s, ORDINARY_INTERVAL_MAX_S):
            return None
        begun = [batch for batch in self.batches.values() if batch.retry_at is not None]
        due = [it for it in begun if not it.held_by and (it.retry_at or 0) <= now]
        new = [batch for batch in self.batches.values() if batch.retry_at is None]
        is_small = not due and sum(len(it.requests) for it in new) < AMPLE_REQUESTS
        if is_small and now < self._sent_at + interval_s:
            return None
        given_up = sum(it.transfers for it in self._given_up.values() if it.held_by is gateway)
        held = given_up + sum(batch.transfers for batch in begun if batch.held_by is gateway)
        # What waits for its retry counts too, or each refusal would make room for the next.
        unanswered = given_up + sum(batch.transfers for batch in begun)
        message, room = ledger_pb2.SubmitRequest(), MESSAGE_BYTES_MAX
        details_room = BATCH_DETAILS_BYTES_MAX
        for batch in due + new:
            is_new = batch.retry_at is None
            if (unanswered if is_new else held) >= gateway.credit or batch.size_bytes > room:
                break
            if batch.has_deadline and gateway.takes_deadlines is None:
                break
            if batch.details_bytes or batch.has_notice:
                if gateway.takes_details is None or batch.details_bytes > details_room:
                    break
                if not gateway.takes_details:
                    is_open = batch.is_repeat
                    self.fail(batch, (_repeat_failed if is_open else errors.Invalid)(NO_DETAILS))
                    continue
                details_room -= batch.details_bytes
            if is_new:
                unanswered += batch.transfers
                batch.sent_in = timeline if batch.timeline is None else batch.timeline
                batch.obstacle = f"replica {gateway.id} has not answered"
            # Release 0.4.0 would make the offer and drop its deadline.
            if batch.has_deadline and not gateway.takes_deadlines:
                batch.retry_at = now + NO_DEADLINES_PAUSE_S
                batch.obstacle = NO_DEADLINES.format(gateway.id)
                gateway.begin_probation(now)
                continue
            try:
                signature = self._signature(batch)
            except Exception as error:
                # Whatever is wrong with one caller's batch must not stop the thread that sends all.
                self.fail(batch, errors.Invalid(f"the batch cannot be signed: {error}"))
                continue
            held, room = held + batch.transfers, room - batch.size_bytes
            batch.held_by, batch.retry_at, self._sent_at = gateway, now, now
            message.batches.add(
                id=batch.id,
                client=batch.client,
                requests=batch.requests.values(),
                timeline=batch.sent_in,
                after_height=batch.after_height,
                since=batch.since.token,
                since_time_us=batch.since.time_us,
                signature=signature,
            )
            if MESSAGE_BYTES_MAX - room >= FIRST_FLIGHT_BYTES:
                self._is_cut_short = True
                break
        return message if message.batches else None

    def sign_ahead(
        self, timeline: int | None, client: int, requests: Sequence[Request]
    ) -> BatchSignature | None:
        """A `first_signature`, if one can be made yet. Any thread may call this."""
        if self._sign is None or timeline is None:
            return None
        try:
            return self._sign(timeline, client, requests)
        except Exception:
            # The batch fails for the same reason when its turn comes.
            return None

    def _signature(self, batch: Batch) -> BatchSignature | None:
        ahead, batch.first_signature = batch.first_signature, None
        if ahead is not None:
            return ahead
        if self._sign is None or batch.sent_in is None:
            return None
        return self._sign(batch.sent_in, batch.client, batch.requests.values())

    def on_reply(
        self, now: float, replica: Replica, reply: ledger_pb2.BatchReply, timeline: int = 0
    ) -> None:
        """Takes a reply from a gateway in `timeline`. The batch's caller may have given up."""
        self._given_up.pop(reply.id, None)
        if not (batch := self.batches.get(reply.id)):
            return
        batch.held_by = None
        if reply.answers:
            again = reply.retry.requests or range(len(reply.answers) * reply.HasField("retry"))
            self._take_answers(batch, reply.answers, set(again))
        elif not reply.HasField("retry") and batch.sent_in != timeline:
            is_fork = timeline in self._ended_timelines
            return self.fail(batch, _outside(batch, is_fork, reply.problem.detail))
        elif not reply.HasField("retry"):
            code = problem_pb2.ProblemCode.Name(reply.problem.code)
            error = errors.LASTING.get(code.removeprefix("PROBLEM_CODE_").lower(), errors.Unknown)
            if batch.is_repeat and error in (errors.Invalid, errors.Forbidden):
                return self.fail(batch, _repeat_failed(reply.problem.detail))
            return self.fail(batch, error(reply.problem.detail))
        else:
            batch.obstacle = f"replica {replica.id} said: {reply.problem.detail}"
        batch.retry_at = now + reply.retry.after_ms / 1e3

    def _take_answers(self, batch: Batch, answers: Sequence[Answer], again: set[int]) -> None:
        del self.batches[batch.id]
        for position, (index, answer) in enumerate(zip(list(batch.requests), answers, strict=True)):
            if answer.refusal == operation_pb2.REFUSAL_UNKNOWN_OFFER:
                del batch.requests[index]
                batch.ends[index] = errors.Unknown(NO_OFFER)
            elif position in again:
                batch.obstacle = (
                    f"number {batch.requests[index].seq}: {Verdict.Name(answer.verdict)}"
                )
            else:
                del batch.requests[index]
                is_open = batch.is_repeat and answer.verdict in DENIALS
                batch.ends[index] = (
                    _repeat_failed(Verdict.Name(answer.verdict)) if is_open else answer
                )
        if batch.requests:
            batch.is_repeat = True
            self._insert(batch)
        else:
            batch.is_done.set()


def in_batches(requests: Sequence[Request], size: int) -> list[Sequence[Request]]:
    """Cuts them into as few batches of at most `size` as their details allow."""
    starts, room = list[int](), 0
    for nth, request in enumerate(requests):
        length = len(request.details)
        if not starts or nth - starts[-1] == size or length > room:
            starts.append(nth)
            room = BATCH_DETAILS_BYTES_MAX
        room -= length
    return [requests[start:end] for start, end in itertools.pairwise([*starts, len(requests)])]


def _repeat_failed(why: str) -> errors.Unknown:
    return errors.Unknown(
        "not yet known: an earlier attempt may have been recorded, "
        f"although the last was turned away ({why})"
    )


def _outside(batch: Batch, is_fork: bool, detail: str) -> errors.KestrelError:
    """The end of a batch of another timeline. Only its caller can tell if it is still wanted."""
    if batch.timeline is not None:
        return errors.Recovered(detail)
    if is_fork:
        return errors.Forked(SECOND_LEDGER)
    return errors.Unknown(OVERTAKEN)
