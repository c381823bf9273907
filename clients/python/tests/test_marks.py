"""What a review of the logbook's marks and stars found: journal/reviews/review-of-the-marks.md."""

import contextlib
import os
import socket
import threading
from pathlib import Path
from typing import Any

import pytest
from test_forgetting import PAY, Ledger, two_holders

from kestrel import Decision, Logbook, LogbookError, Recorded, Retired, TooOld, Transfer, Unknown
from kestrel.keepalive import probe_connections_to
from kestrel.logbook import BINDINGS, BINDINGS_CHECKED, _mark_of
from kestrel.v1.ledger_pb2 import GetClientResponse


class RetiringLedger(Ledger):
    is_retired, lookups = False, 0

    def submit(self, client: int, seq: int, operation: Transfer) -> Decision:
        if self.is_retired and seq not in self.requests:
            raise Retired
        return super().submit(client, seq, operation)

    def status(self, client: int, seq: int, freshness: str) -> Recorded | None:
        self.lookups += 1
        if self.is_retired and seq not in self.requests:
            raise Retired
        return super().status(client, seq, freshness)

    def _used(self, client: int) -> GetClientResponse:
        if self.is_retired:
            height = len(self.requests) - 1
            return GetClientResponse(retired=True, height=height, timeline=self.timeline)
        return super()._used(client)


def opens(ledger: Any, path: Path) -> bool:
    with contextlib.suppress(LogbookError), Logbook(ledger, 7, path):
        return True
    return False


def idle_past_retention(path: Path, names: int = 1) -> Any:
    ledger: Any = RetiringLedger()
    with Logbook(ledger, 7, path) as logbook:
        for name in range(names):
            logbook.submit(str(name), PAY)
    ledger.requests = dict.fromkeys(ledger.requests)
    return ledger


def time_out() -> None:
    raise Unknown


def test_past_retention_a_file_that_a_new_one_replaced_pays_nothing_twice(tmp_path: Path) -> None:
    ledger: Any = Ledger()
    with Logbook(ledger, 7, tmp_path / "old") as old:
        old.submit("lost", PAY)
    ledger.recover({})
    with Logbook(ledger, 7, tmp_path / "new") as new:
        new.submit("invoice", PAY)
    ledger.requests = dict.fromkeys(ledger.requests)
    with contextlib.suppress(LogbookError, TooOld), Logbook(ledger, 7, tmp_path / "old") as old:
        old.submit("invoice", PAY)
    assert 2 not in ledger.requests, "the invoice is paid twice"


def test_a_payment_that_is_kept_without_its_mark_is_not_made_by_the_copy(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        standby.submit("lost", PAY)
        ledger.recover(kept)
        active.submit("invoice", PAY)
        # The leader was cut off, and only the payment reached it.
        ledger.recover(ledger.ordered_by_a_deposed_leader(kept, len(kept), [1]))
        with contextlib.suppress(LogbookError):
            standby.submit("invoice", PAY)
    assert not {1, 2} <= set(ledger.requests), "the invoice is paid twice"


def test_past_retention_a_retired_logbook_opens_with_a_few_reads(tmp_path: Path) -> None:
    """Each is linearizable, and they are made one after another."""
    ledger = idle_past_retention(tmp_path / "logbook", names=50)
    ledger.is_retired, ledger.lookups = True, 0
    assert opens(ledger, tmp_path / "logbook")
    assert ledger.lookups <= 2 * BINDINGS_CHECKED


def test_past_retention_a_logbook_opens_after_its_retirement_is_lost(tmp_path: Path) -> None:
    ledger = idle_past_retention(tmp_path / "logbook")
    ledger.is_retired = True
    assert opens(ledger, tmp_path / "logbook")
    ledger.recover(ledger.requests)
    ledger.is_retired = False
    assert opens(ledger, tmp_path / "logbook")


def test_past_retention_a_sole_holder_goes_on_if_its_mark_was_never_sent(tmp_path: Path) -> None:
    ledger = idle_past_retention(tmp_path / "logbook")
    ledger.recover(ledger.requests)
    ledger.before[_mark_of(b"cluster", 1)] = time_out
    with pytest.raises(Unknown):
        Logbook(ledger, 7, tmp_path / "logbook")
    ledger.recover(ledger.requests)
    assert opens(ledger, tmp_path / "logbook")


@pytest.mark.parametrize("is_retired", [False, True])
def test_a_star_from_after_a_mark_does_not_count_in_a_ledger_without_it(
    tmp_path: Path, is_retired: bool
) -> None:
    """A backup from before the recovery is restored. It has the binding that the recovery lost."""
    ledger, active, standby = two_holders(tmp_path, RetiringLedger)
    with active, standby:
        kept = dict(ledger.requests)
        standby.submit("invoice", PAY)
        backup = dict.fromkeys(ledger.requests)
        ledger.recover(kept)
        active._number_of("other")
        before_its_mark = (tmp_path / "active").read_bytes()
        active.submit("other", PAY)
    if is_retired:
        # This copy gets to see its binding only while it is shown no marks.
        (tmp_path / "active").write_bytes(before_its_mark)
        ledger.is_retired = True
        assert opens(ledger, tmp_path / "active")
        ledger.is_retired = False
    ledger.recover(backup)
    with contextlib.suppress(LogbookError), Logbook(ledger, 7, tmp_path / "active") as active:
        active.submit("invoice", PAY)
    assert 2 not in ledger.requests, "the invoice is paid twice"


def test_a_star_does_not_count_again_once_its_mark_is_lost(tmp_path: Path) -> None:
    """Both copies bind their first group before any mark, one of them with a deposed leader."""
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        ledger.before[BINDINGS + 1] = time_out
        with pytest.raises(Unknown):
            active.submit("other", PAY)
        deposed = kept | {BINDINGS + 1: Transfer(0, 0, 0, active._binding(1))}
        standby.submit("invoice", PAY)
        backup = dict.fromkeys(ledger.requests)
    # The second recovery loses the first one's mark.
    for _ in range(2):
        ledger.recover(deposed)
        Logbook(ledger, 7, tmp_path / "active").close()
    ledger.recover(backup)
    with contextlib.suppress(LogbookError), Logbook(ledger, 7, tmp_path / "active") as active:
        active.submit("invoice", PAY)
    assert 2 not in ledger.requests, "the invoice is paid twice"


def test_a_star_does_not_count_again_after_an_opening_that_is_repeated(tmp_path: Path) -> None:
    """As above, but the second mark times out once. The stamp that expects it is then trusted."""
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        ledger.before[BINDINGS + 1] = time_out
        with pytest.raises(Unknown):
            active.submit("other", PAY)
        deposed = kept | {BINDINGS + 1: Transfer(0, 0, 0, active._binding(1))}
        standby.submit("invoice", PAY)
        backup = dict.fromkeys(ledger.requests)
    ledger.recover(deposed)
    Logbook(ledger, 7, tmp_path / "active").close()
    ledger.recover(deposed)
    ledger.before[_mark_of(b"cluster", 2)] = time_out
    with pytest.raises(Unknown):
        Logbook(ledger, 7, tmp_path / "active")
    Logbook(ledger, 7, tmp_path / "active").close()
    ledger.recover(backup)
    with contextlib.suppress(LogbookError), Logbook(ledger, 7, tmp_path / "active") as active:
        active.submit("invoice", PAY)
    assert 2 not in ledger.requests, "the invoice is paid twice"


def test_a_call_on_a_closed_logbook_does_not_shut_its_file_out(tmp_path: Path) -> None:
    ledger = idle_past_retention(tmp_path / "logbook")
    logbook = Logbook(ledger, 7, tmp_path / "logbook")
    logbook.close()
    ledger.recover(ledger.requests)
    with pytest.raises((LogbookError, TooOld)):
        logbook.submit("0", PAY)
    assert opens(ledger, tmp_path / "logbook")


def test_the_late_answer_to_a_lost_binding_leaves_no_star_that_counts(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    kept, submit_in = dict(ledger.requests), ledger._submit_in
    is_bound, may_go_on = threading.Event(), threading.Event()

    def answer_late(timeline: int, client: int, seq: int, *rest: Any) -> Any:
        if threading.current_thread() is slow and is_bound.is_set():
            raise Unknown
        decision = submit_in(timeline, client, seq, *rest)
        if threading.current_thread() is slow and seq == BINDINGS + 1:
            is_bound.set()
            may_go_on.wait(60)
        return decision

    def pay() -> None:
        with contextlib.suppress(Unknown, LogbookError):
            active.submit("lost", PAY)

    def let_it_finish_and_time_out() -> None:
        may_go_on.set()
        slow.join()
        raise Unknown

    ledger._submit_in, slow = answer_late, threading.Thread(target=pay)
    with active, standby:
        slow.start()
        is_bound.wait(60)
        ledger.recover(kept)
        ledger.before[_mark_of(b"cluster", 1)] = let_it_finish_and_time_out
        with pytest.raises(Unknown):
            active.submit("lost", PAY)
        standby.submit("invoice", PAY)
    ledger.requests = dict.fromkeys(ledger.requests)
    with contextlib.suppress(LogbookError, TooOld), Logbook(ledger, 7, tmp_path / "active") as it:
        it.submit("invoice", PAY)
    assert 2 not in ledger.requests, "the invoice is paid twice"


def test_a_stalled_dial_leaves_other_sockets_alone_under_gevent(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    class AsInGevent(socket.socket):
        def __init__(self, **arguments: Any) -> None:
            super().__init__(**arguments)
            if self.fileno() == own.fileno():
                self.setblocking(False)

    with socket.socket() as own:
        monkeypatch.setattr(socket, "socket", AsInGevent)
        probe_connections_to("127.0.0.1:9")
        assert os.get_blocking(own.fileno())


def test_a_star_from_before_a_mark_vouches_for_no_payment(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        standby.submit("lost", PAY)
        ledger.recover(kept)
        active.submit("invoice", PAY)
        del ledger.requests[BINDINGS + 1]
        ledger.recover(ledger.requests)
    assert [opens(ledger, tmp_path / it) for it in ("standby", "active")] == [False, True]


def test_lost_stars_are_synced_away_before_the_stamp_is_written(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    ledger, active, standby = two_holders(tmp_path)
    path, synced = tmp_path / "active", list[bytes]()
    with active, standby:
        kept = dict(ledger.requests)
        active.submit("lost", PAY)
    ledger.recover(kept)
    heading = path.read_bytes().splitlines()[0]
    monkeypatch.setattr(os, "fsync", lambda _: synced.append(path.read_bytes()))
    assert opens(ledger, path)
    assert not synced[-1].startswith(heading)
    assert b"*" not in [it for it in synced if it.startswith(heading)][-1]


def test_past_retention_a_binding_names_the_height_of_the_check(tmp_path: Path) -> None:
    """The logbook has then seen no request, whose place could stand for that height."""
    ledger = idle_past_retention(tmp_path / "logbook")
    checked_at = ledger._used(7).height
    with Logbook(ledger, 7, tmp_path / "logbook") as logbook:
        logbook.submit("next", PAY)
    assert ledger.named[BINDINGS + 2] == checked_at > 0
