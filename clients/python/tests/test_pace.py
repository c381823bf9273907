"""The pacer against a scripted gateway. A pause ends only when the test says so."""

import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from cluster import PATIENCE_S

from kestrel import Invalid, pace
from kestrel.v1.ledger_pb2 import SubmitBatchResponse
from kestrel.v1.operation_pb2 import Answer, Request

MALFORMED = 13


class Gateway:
    """Answers each request with its own number as the height."""

    def __init__(self, send_interval_us: int, monkeypatch: pytest.MonkeyPatch) -> None:
        self.pacer, self.send_interval_us = pace.Pacer(), send_interval_us
        self.batches: list[list[int]] = []
        self.pauses_s: list[float] = []
        self.resume = threading.Event()
        monkeypatch.setattr(pace, "time", self)

    def monotonic(self) -> float:
        return 0.0

    def sleep(self, seconds: float) -> None:
        self.pauses_s.append(seconds)
        assert self.resume.wait(PATIENCE_S)

    def send(self, requests: Sequence[Request]) -> SubmitBatchResponse:
        self.batches.append([request.seq for request in requests])
        if MALFORMED in self.batches[-1]:
            raise Invalid("malformed")
        answers = [Answer(height=request.seq) for request in requests]
        return SubmitBatchResponse(answers=answers, send_interval_us=self.send_interval_us)

    def submit(self, client: int, *seqs: int) -> list[int]:
        answers = self.pacer.submit(client, [Request(seq=seq) for seq in seqs], self.send)
        return [answer.height for answer in answers]

    def submit_in_one_pause(self, *calls: tuple[int, ...]) -> list[Future[list[int]]]:
        def waiting() -> set[int]:
            drafts = list(self.pacer._drafts.values())
            return {request.seq for draft in drafts for request in draft.requests}

        with ThreadPoolExecutor(len(calls)) as threads:
            results = []
            for call in calls:
                results.append(threads.submit(self.submit, *call))
                while call[-1] not in waiting() and not results[-1].done():
                    time.sleep(0.001)
            self.resume.set()
        return results


def test_nothing_waits_unless_the_gateway_asks(monkeypatch: pytest.MonkeyPatch) -> None:
    gateway = Gateway(0, monkeypatch)
    assert (gateway.submit(1, 1), gateway.submit(1, 2, 3)) == ([1], [2, 3])
    assert (gateway.batches, gateway.pauses_s) == ([[1], [2, 3]], [])


def test_a_pause_gathers_each_client_numbers_requests(monkeypatch: pytest.MonkeyPatch) -> None:
    gateway = Gateway(20_000, monkeypatch)
    gateway.submit(1, 1)
    full = tuple(range(100, 1124))
    results = gateway.submit_in_one_pause((1, 2), (2, 7), (1, 3, 4), (1, *full))
    assert [result.result() for result in results] == [[2], [7], [3, 4], list(full)]
    assert sorted(gateway.batches) == [[1], [2, 3, 4], [7], list(full)]
    assert gateway.pauses_s == [0.02] * 3


def test_a_malformed_request_fails_only_its_own_call(monkeypatch: pytest.MonkeyPatch) -> None:
    gateway = Gateway(20_000, monkeypatch)
    gateway.submit(1, 1)
    sound, malformed = gateway.submit_in_one_pause((1, 2), (1, MALFORMED))
    assert sound.result() == [2] and isinstance(malformed.exception(), Invalid)
    assert gateway.batches[1] == [2, MALFORMED]
