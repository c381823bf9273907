"""A logbook beside a ledger that forgets: past retention, or in a recovery."""

import os
from pathlib import Path
from typing import Any

import pytest

from kestrel import Conflict, Logbook, LogbookError, TooOld, Transfer
from kestrel.logbook import BINDINGS
from kestrel.v1.ledger_pb2 import GetClientResponse, SeqRange

PAY = Transfer(101, 201, 5)


class Ledger:
    """The numbers of one client. `None` stands for a request that is past retention."""

    member = 1

    def __init__(self) -> None:
        self.requests = dict[int, Transfer | None]()

    def submit(self, client: int, seq: int, operation: Transfer) -> None:
        first = self.requests.setdefault(seq, operation)
        if first != operation:
            raise Conflict() if first else TooOld()

    def _used(self, client: int) -> GetClientResponse:
        return GetClientResponse(used=[SeqRange(first=it, last=it) for it in sorted(self.requests)])


def two_holders(home: Path) -> tuple[Any, Logbook, Logbook]:
    ledger: Any = Ledger()
    active = Logbook(ledger, 7, home / "active")
    (home / "standby").write_bytes((home / "active").read_bytes())
    return ledger, active, Logbook(ledger, 7, home / "standby")


def test_past_retention_only_the_copy_that_won_opens(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby, pytest.raises(LogbookError):
        active.submit("a", PAY)
        standby.submit("b", PAY)
    ledger.requests = dict.fromkeys(ledger.requests)
    with pytest.raises(LogbookError, match="copy"):
        Logbook(ledger, 7, tmp_path / "standby")
    with Logbook(ledger, 7, tmp_path / "active") as active:
        assert active.seq("b") == 2


def test_a_bad_last_line_is_dropped_only_if_the_ledger_never_bound_it(tmp_path: Path) -> None:
    ledger: Any = Ledger()
    path = tmp_path / "logbook"
    with Logbook(ledger, 7, path) as logbook:
        logbook.submit("a", PAY)
    whole = path.read_bytes()
    path.write_bytes(whole[:-1] + b"\v")
    with pytest.raises(LogbookError):
        Logbook(ledger, 7, path)
    assert path.read_bytes() == whole[:-1] + b"\v"

    # A power cut kept only the second of a line's two sectors.
    path.write_bytes(whole + bytes(13) + b"voice-18\n")
    for _ in range(2):
        with Logbook(ledger, 7, path) as logbook:
            assert [logbook.seq(name) for name in "ab"] == [1, 2]


def test_a_new_logbook_takes_both_its_ranges_when_it_opens(tmp_path: Path) -> None:
    ledger: Any = Ledger()
    with Logbook(ledger, 7, tmp_path / "logbook"):
        assert set(ledger.requests) == {0, BINDINGS}


@pytest.mark.xfail(strict=True, reason="W3: a recovery forgets which copy had won")
def test_a_holder_that_stays_open_through_a_recovery_shares_no_number(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        active.submit("a", PAY)
        ledger.requests = kept
        standby.submit("b", PAY)
        with pytest.raises(LogbookError):
            active.submit("a", PAY)


def test_a_signal_handler_may_close_a_logbook_in_the_middle_of_a_write(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    ledger: Any = Ledger()
    logbook = Logbook(ledger, 7, tmp_path / "logbook")
    monkeypatch.setattr(os, "fsync", lambda _: logbook.close())
    with pytest.raises(LogbookError, match="closed"):
        logbook.seq("a")
