"""When a batch may leave, and which others it shares its call with.

A call costs a gateway far more than a request in it, so one that is busy with many members asks
them to pause between calls. What threads submit during such a pause leaves together at its end.
There is no thread here: whoever began a draft sends it, and the others wait for their part.
"""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field

from . import errors
from .v1.ledger_pb2 import SubmitBatchResponse
from .v1.operation_pb2 import Answer, Request

PACE_MAX_S = 0.25
BATCH_REQUESTS_MAX = 1024

Send = Callable[[Sequence[Request]], SubmitBatchResponse]


@dataclass
class Draft:
    """Requests of one client number that are to leave in one call."""

    requests: list[Request] = field(default_factory=list)
    answers: Future[Sequence[Answer]] = field(default_factory=Future)


class Pacer:
    """Keeps to the pause that the last response asked for."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._pause_s, self._sent_at = 0.0, 0.0
        # By client number, those that still take requests.
        self._drafts: dict[int, Draft] = {}

    def submit(self, client: int, requests: Sequence[Request], send: Send) -> Sequence[Answer]:
        """The answers to one or more `requests`, which stay in order and in one batch."""
        with self._lock:
            draft = self._drafts.get(client)
            if not draft or len(draft.requests) + len(requests) > BATCH_REQUESTS_MAX:
                draft = self._drafts[client] = Draft()
            first, due = len(draft.requests), self._sent_at + self._pause_s
            draft.requests += requests
        if first == 0:
            self._send(client, draft, due, send)
        try:
            return draft.answers.result()[first : first + len(requests)]
        except errors.Invalid:
            # Nothing was recorded, and the fault may lie with another thread's requests.
            if len(draft.requests) == len(requests):
                raise
            return send(requests).answers

    def _send(self, client: int, draft: Draft, due: float, send: Send) -> None:
        try:
            try:
                if (wait := due - time.monotonic()) > 0:
                    time.sleep(wait)
            finally:
                self._seal(client, draft)
            response = send(draft.requests)
        except errors.KestrelError as error:
            draft.answers.set_exception(error)
        except BaseException:
            draft.answers.set_exception(errors.Unknown("not yet known: its sender was interrupted"))
            raise
        else:
            self._pause_s = min(response.send_interval_us / 1e6, PACE_MAX_S)
            draft.answers.set_result(response.answers)

    def _seal(self, client: int, draft: Draft) -> None:
        with self._lock:
            self._sent_at = time.monotonic()
            if self._drafts.get(client) is draft:
                del self._drafts[client]
