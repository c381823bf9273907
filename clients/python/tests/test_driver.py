"""The driver against scripted links, for orders of events that real replicas seldom produce."""

import math
import queue
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import grpc
import pytest
from cluster import PATIENCE_S

from kestrel import driver, profile
from kestrel.interrupts import Deadline
from kestrel.route import Action
from kestrel.v1.ledger_pb2 import BatchReply, SubmitRequest, SubmitResponse
from kestrel.v1.operation_pb2 import Answer, Request


class Responses(queue.SimpleQueue[SubmitResponse | None]):
    """Like gRPC's, it still yields what had arrived when it was cancelled. None ends it."""

    def initial_metadata(self) -> None:
        self.reader = threading.current_thread()

    def __iter__(self) -> Iterator[SubmitResponse]:
        return iter(self.get, None)


class Link:
    """A replica that answers pings, and leaves its batches to the test."""

    def __init__(self, *_: Any) -> None:
        self.unsent, self.batch_ids = self, list[int]()
        self.reopen()

    def put(self, message: SubmitRequest) -> None:
        self.batch_ids += [batch.id for batch in message.batches]
        if not message.batches:
            self.responses.put(SubmitResponse(credit=1, pong=0))

    def reopen(self) -> None:
        self.responses = Responses()

    def close(self) -> None:
        self.responses.put(None)


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.001)


def answer(id: int, height: int) -> SubmitResponse:
    return SubmitResponse(credit=1, replies=[BatchReply(id=id, answers=[Answer(height=height)])])


def test_neither_a_reply_on_a_cancelled_stream_nor_its_end_counts(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    link = Link()
    monkeypatch.setattr(driver, "Link", lambda *_: link)
    cluster = profile.Profile(b"", "", (profile.Replica("", b""),))
    with ThreadPoolExecutor(1) as thread, closing(driver.Driver(cluster, "", None)) as client:
        call = thread.submit(client.submit, 7, [Request(seq=1)], PATIENCE_S)
        until(lambda: link.batch_ids)
        cancelled = link.responses
        with client._lock:
            client._act(client._route.replicas[0], Action.REOPEN)
        until(lambda: len(link.batch_ids) == 2)

        cancelled.put(answer(link.batch_ids[0], height=5))
        cancelled.put(None)
        cancelled.reader.join(PATIENCE_S)
        assert client._links, "the link is kept for its new stream"

        link.responses.put(answer(link.batch_ids[1], height=6))
        assert call.result() == [Answer(height=6)]


def test_a_read_in_its_grace_leaves_a_replica_whose_link_has_just_closed(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(driver, "Link", Link)
    monkeypatch.setattr(driver, "DOUBT_AFTER_S", 0)
    cluster = profile.Profile(b"", "", (profile.Replica("", b""),))
    with closing(driver.Driver(cluster, "", None)) as client:
        [replica] = client._route.replicas
        until(replica.is_usable)

        class Attempt:
            """The link closes between the end of a wait and the reader's next look."""

            def exception(self, _: float) -> None:
                client._hang_up(replica)
                replica.close(time.monotonic(), "unreachable")
                raise grpc.FutureTimeoutError

        attempt: Any = Attempt()
        # The lock keeps the driver from dialling again meanwhile.
        with client._lock:
            assert not client._wait_for(replica, attempt, Deadline(PATIENCE_S), math.inf)
