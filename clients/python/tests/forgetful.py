"""A stand-in for a client, whose ledger forgets: past retention, or in a recovery."""

import uuid
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from kestrel import Conflict, Decision, Place, Recorded, Recovered, Retired, TooOld, Transfer, model
from kestrel.v1.ledger_pb2 import GetClientResponse
from kestrel.v1.operation_pb2 import Request

PAY = Transfer(101, 201, 5)


class Entry(NamedTuple):
    request: Request
    refusal: str | None = None


class Ledger:
    """The requests of one client number. Each block holds one."""

    member = 1

    def __init__(self) -> None:
        self.log = list[Entry]()
        # So many blocks are past retention.
        self.expired = self.timeline = self.reads = 0
        self.is_retired = self.refuses = False
        # What happens before each call, and while its answer is on its way.
        self.meanwhile: Callable[[], None] = lambda: None
        # Every attempt, since a late copy of any may be ordered again.
        self.sent = list[tuple[Request, int, int, int]]()

    def recover(self, kept: Sequence[Entry]) -> None:
        self.log, self.timeline = list(kept), self.timeline + 1
        self.expired = min(self.expired, len(kept))

    def expire(self) -> None:
        self.expired = len(self.log)

    def execute(self, request: Request, timeline: int, after_height: int, since: int) -> Any:
        if timeline != self.timeline or after_height > len(self.log):
            return Recovered()
        same_id = [
            at
            for at, it in enumerate(self.log)
            if it.request.payment_id == request.payment_id != ""
        ]
        same_seq = [at for at, it in enumerate(self.log) if it.request.seq == request.seq]
        for at in (at for at in same_id + same_seq if at >= self.expired):
            first = self._recorded(at)
            is_same = first.operation == model.operation(request) and request.payment_id in (
                "",
                first.payment_id,
            )
            return first.decision if is_same else Conflict()
        if (
            same_seq
            or (request.payment_id and since < self.expired)
            or (self.is_retired and self.expired)
        ):
            return TooOld()
        if self.is_retired:
            return Retired()
        self.log.append(Entry(request, "insufficient_funds" if self.refuses else None))
        return self._recorded(len(self.log) - 1).decision

    def _recorded(self, at: int) -> Recorded:
        request, refusal = self.log[at]
        decision = Decision(Place(at + 1, 0), refusal)
        return Recorded(
            7, request.seq, model.operation(request), decision, request.payment_id or None
        )

    _deadline_s = 30.0

    @property
    def _continuity(self) -> "Ledger":
        """A logbook reads only its `timeline`."""
        return self

    def _send(
        self,
        client: int,
        requests: Sequence[Request],
        timeline: int,
        after_height: int,
        since: int,
        batch_size: int | None = None,
    ) -> list[Any]:
        attempts = [(it, timeline, after_height, since) for it in requests]
        self.sent += attempts
        self.meanwhile()
        ends = [self.execute(*it) for it in attempts]
        self.meanwhile()
        return ends

    def status(self, client: int, seq: int, freshness: str) -> Recorded | None:
        self.meanwhile()
        self.reads += 1
        at = next((at for at, it in enumerate(self.log) if it.request.seq == seq), None)
        if at is None and self.is_retired:
            raise TooOld() if self.expired else Retired()
        if at is not None and at < self.expired:
            raise TooOld
        return None if at is None else self._recorded(at)

    def _used(self, client: int) -> GetClientResponse:
        self.reads += 1
        reply = GetClientResponse(
            height=len(self.log), timeline=self.timeline, retired=self.is_retired
        )
        requests = [] if self.is_retired else [it.request for it in self.log]
        for it in sorted(requests, key=lambda it: it.seq):
            if not reply.used or reply.used[-1].last + 1 != it.seq:
                reply.used.add(first=it.seq)
            term = (uuid.UUID(it.payment_id).int >> 64) * (2 * it.seq + 1) if it.payment_id else 0
            reply.used[-1].last, reply.used[-1].id_sum = (
                it.seq,
                (reply.used[-1].id_sum + term) % 2**64,
            )
        self.meanwhile()
        return reply
