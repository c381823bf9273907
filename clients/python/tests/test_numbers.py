"""What is not an integer is never sent as one."""

from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest.mock import Mock, patch

import pytest

from kestrel import Client, Confirm, Hold, Linked, Logbook, Place, Release, Transfer

PAY = Transfer(101, 201, 5)

CALLS: list[Callable[[Client, Any], object]] = [
    lambda bank, it: bank.submit(it, 1, PAY),
    lambda bank, it: bank.submit(7, it, PAY),
    lambda bank, it: bank.submit_batch(7, [(1, PAY), (it, PAY)]),
    lambda bank, it: bank.submit(7, 1, Transfer(it, 201, 5)),
    lambda bank, it: bank.submit(7, 1, Transfer(101, it, 5)),
    lambda bank, it: bank.submit(7, 1, Transfer(101, 201, it)),
    lambda bank, it: bank.submit(7, 1, Linked((PAY, Transfer(101, 201, it)))),
    lambda bank, it: bank.submit(7, 1, Hold(it, PAY, 1000)),
    lambda bank, it: bank.submit(7, 1, Hold(1, PAY, it)),
    lambda bank, it: bank.submit(7, 1, Confirm(it, PAY)),
    lambda bank, it: bank.submit(7, 1, Release(it)),
    lambda bank, it: bank.status(it, 1),
    lambda bank, it: bank.status(7, it),
    lambda bank, it: bank.next_seq(it),
    lambda bank, it: bank.balance(it),
    lambda bank, it: bank.balance_proof(it),
    lambda bank, it: bank.hold(it),
    lambda bank, it: bank.receipt(Place(it, 0)),
    lambda bank, it: bank.receipt(Place(1, it)),
    lambda bank, it: bank.feed(Place(it, 0)).next(),
    lambda bank, it: bank.feed(Place(1, it)).next(),
    lambda bank, it: next(bank.statement(it)),
    lambda bank, it: next(bank.log(it)),
    lambda bank, it: Logbook(bank, it, "logbook"),
]


@pytest.mark.parametrize("value", [None, True, 1.0, "1"])
@pytest.mark.parametrize("call", CALLS)
def test_a_call_with_no_integer_raises_before_anything_is_sent_or_written(
    call: Callable[[Client, Any], object],
    value: object,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.chdir(tmp_path)
    sent = Mock(side_effect=AssertionError("it was sent"))
    with patch("kestrel.client.Driver", return_value=Mock(read=sent, submit=sent)):
        bank = Client(Mock(), "kestrel_1_1_" + "0" * 64)
    with pytest.raises(TypeError):
        call(bank, value)
    assert not list(tmp_path.iterdir())
