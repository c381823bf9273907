"""A default read includes all that its client was told, also before a restart."""

import contextlib
from collections.abc import Callable
from typing import Any
from unittest.mock import Mock, patch

import pytest

from kestrel import Client, Invalid, KestrelError, NotFound, Place, Transfer
from kestrel.v1 import ledger_pb2
from kestrel.v1 import operation_pb2 as wire

OLD, NEWEST = 3, 9
PAY = Transfer(101, 201, 1)


class LaggingReplica:
    """It is final up to `OLD`, and catches up only for a read that needs it to."""

    def __init__(self) -> None:
        self.newest = OLD
        self.answer = wire.Answer(verdict=wire.VERDICT_SETTLED, height=OLD)
        self.during_read: Callable[[], object] = lambda: None

    def submit(self, *_: object) -> list[wire.Answer]:
        return [self.answer]

    def read(self, method: str, request: Any, reply: Any, *_: object) -> Any:
        if method == "Ledger/GetHold":
            raise NotFound("no such hold")
        if method == "Ledger/ReadFeed":
            return reply(entries=[ledger_pb2.FeedEntry(height=OLD)])
        height = max(request.token, OLD) if request.HasField("token") else self.newest
        self.during_read()
        return reply(height=height)

    def client(self) -> Client:
        with patch("kestrel.client.Driver", return_value=Mock(read=self.read, submit=self.submit)):
            return Client(Mock(), "kestrel_1_1_" + "0" * 64)


def height_of_a_default_read(bank: Client) -> int:
    bank.status(7, 1)
    return bank.token


@pytest.mark.parametrize(
    "tell",
    [
        lambda bank: bank.submit(7, 1, PAY),
        lambda bank: bank.feed(Place(OLD, 0)).next(),
        lambda bank: bank.status(7, 1, OLD),
    ],
    ids=["a repeat", "a resumed feed", "a read at an old token"],
)
def test_an_old_height_does_not_end_a_new_clients_linearizable_reads(
    tell: Callable[[Client], object],
) -> None:
    replica = LaggingReplica()
    replica.newest, bank = NEWEST, replica.client()
    tell(bank)
    assert bank.token == OLD
    assert height_of_a_default_read(bank) == NEWEST
    replica.newest += 1
    assert height_of_a_default_read(bank) == NEWEST, "from now on the replica answers alone"


@pytest.mark.parametrize("verdict", [wire.VERDICT_CONFLICT, wire.VERDICT_RETIRED, None])
@pytest.mark.parametrize("is_during_a_read", [False, True])
def test_the_read_after_an_answer_without_a_height_is_linearizable(
    verdict: wire.Verdict | None, is_during_a_read: bool
) -> None:
    replica = LaggingReplica()
    bank = replica.client()

    def tell() -> None:
        replica.newest, replica.answer = NEWEST, wire.Answer(verdict=verdict)
        with contextlib.suppress(KestrelError):
            bank.submit(7, 1, PAY) if verdict else bank.hold(1)

    if is_during_a_read:
        replica.during_read = tell
    assert height_of_a_default_read(bank) == OLD
    if not is_during_a_read:
        tell()
    assert height_of_a_default_read(bank) == NEWEST


def test_a_token_that_is_lowered_covers_a_transfer_that_ended_during_the_read() -> None:
    replica, void, tokens = LaggingReplica(), 200, list[int]()
    read = replica.read

    def read_after_a_recovery(method: str, request: Any, *rest: Any) -> Any:
        if request.token > replica.newest:
            raise Invalid("no replica has reached that height")
        tokens.append(bank.token)
        return read(method, request, *rest)

    def pay() -> None:
        replica.during_read = lambda: None
        replica.newest = replica.answer.height = NEWEST
        bank.submit(7, 1, PAY)

    with patch.object(replica, "read", read_after_a_recovery):
        replica.newest, bank = void, replica.client()
    assert height_of_a_default_read(bank) == void
    tokens.clear()
    replica.newest, replica.during_read = OLD, pay
    assert height_of_a_default_read(bank) == NEWEST
    assert min(tokens) >= NEWEST, "another process could have missed the transfer"
