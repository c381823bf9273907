"""Nothing that one caller does, or that happens to it, breaks the client for the others."""

import itertools
import math
import queue
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

import pytest
from cluster import FUNDS, PATIENCE_S, Dev

from kestrel import Transfer, Unknown

PAY = Transfer(101, 201, 1)


def is_interrupted(call: Callable[[], object], nth: int) -> bool:
    """Interrupts `call` as it enters its `nth` function, which is where signal handlers run."""
    entries = itertools.count()

    def trace(*_: object) -> None:
        if next(entries) == nth:
            raise KeyboardInterrupt

    sys.settrace(trace)
    try:
        call()
    except KeyboardInterrupt:
        pass
    finally:
        sys.settrace(None)
    # A destructor swallows the exception, so only the count tells.
    return next(entries) > nth


def on_another_thread(call: Callable[[], object]) -> object:
    results = queue.SimpleQueue[object]()
    threading.Thread(target=lambda: results.put(call()), daemon=True).start()
    return results.get(timeout=PATIENCE_S)


def test_an_interrupt_anywhere_in_a_call_holds_up_no_other(cluster: Dev) -> None:
    bank = cluster.client(1)
    calls = [lambda: bank.balance(101), lambda: bank.submit(7, 1, PAY)]
    for call in calls:
        for nth in itertools.count():
            was_interrupted = is_interrupted(call, nth)
            assert all(on_another_thread(other) for other in calls)
            if not was_interrupted:
                break
        assert nth > 1
    bank.close()


@pytest.mark.parametrize("number", [-5, 2**64, "20", None])
def test_a_bad_client_number_fails_its_own_call_and_sends_nothing(
    cluster: Dev, number: Any
) -> None:
    with cluster.client(1) as bank:
        for seq in 1, 2:  # Before it has connected, and after.
            with pytest.raises((TypeError, ValueError)):
                bank.submit(number, seq, PAY)
            assert not bank._driver._outbox.batches
            assert bank.submit(7, seq, PAY).settled
        assert bank.balance(101).balance == FUNDS - 2


@pytest.mark.parametrize("deadline_s", [math.inf, 1e30])
def test_a_call_may_have_no_deadline(cluster: Dev, deadline_s: float) -> None:
    with cluster.client(1, deadline_s) as bank:
        assert bank.submit(7, 1, PAY).settled
        assert bank.balance(101).balance == FUNDS - 1
    with pytest.raises(ValueError):
        cluster.client(1, math.nan)


def test_a_quiet_feed_advances_under_a_deadline_of_less_than_a_second(cluster: Dev) -> None:
    with cluster.client(2) as other, cluster.client(1, deadline_s=0.9) as hasty:
        feed = hasty.feed(other.feed().cursor)
        elsewhere = other.submit(7, 1, Transfer(201, 202, 1)).place
        give_up_at = time.monotonic() + PATIENCE_S
        while feed.cursor <= elsewhere:
            try:
                assert feed.next() == []
            except Unknown:
                assert time.monotonic() < give_up_at
