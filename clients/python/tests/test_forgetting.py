"""A logbook beside a ledger that forgets: past retention, or in a recovery."""

import contextlib
import os
from collections import Counter
from pathlib import Path
from random import Random
from typing import Any

import pytest
from forgetful import PAY, Ledger

from kestrel import (
    Decision,
    KestrelError,
    Logbook,
    LogbookError,
    Recovered,
    Retired,
    TooOld,
    Unknown,
    payment_id_of,
)


def two_holders(home: Path) -> tuple[Any, Logbook, Logbook]:
    ledger: Any = Ledger()
    active = Logbook(ledger, 7, home / "active")
    (home / "standby").write_bytes((home / "active").read_bytes())
    return ledger, active, Logbook(ledger, 7, home / "standby")


def submit_all(logbook: Logbook, names: list[str]) -> list[Any]:
    """Submits again whatever is reported as recovered, like a program that replaces nothing."""
    ends = logbook.submit_many((name, PAY) for name in names)
    lost = [name for name, end in zip(names, ends, strict=True) if isinstance(end, Recovered)]
    again = iter(submit_all(logbook, lost) if lost else ())
    return [next(again) if isinstance(end, Recovered) else end for end in ends]


class Story:
    """Copies of a logbook pay a few names with equal transfers, amid faults."""

    def __init__(self, home: Path, seed: int, copies: int) -> None:
        self.random, self.paths = Random(seed), [home / f"{seed}-{it}" for it in range(copies)]
        self.ledger: Any = Ledger()
        self.ledger.meanwhile = self.interrupt
        self.open, self.busy = dict[Path, Logbook](), set[Path]()
        # Every log that there has been, and so all that a recovery or a restore may bring back.
        self.logs: list[list[Any]] = [[]]
        self.ends = Counter[str]()

    def run(self) -> None:
        try:
            for _ in range(30):
                self.step()
        finally:
            for logbook in self.open.values():
                logbook.close()
            for path in self.paths:
                path.unlink(missing_ok=True)

    def interrupt(self) -> None:
        self.note(self.ledger.log)
        if self.random.random() < 0.2:
            self.step()
        if self.random.random() < 0.03:
            raise Unknown

    def note(self, log: list[Any]) -> None:
        ids = [it.request.payment_id for it in log]
        assert len(ids) == len(set(ids)), "a name is paid twice"
        if log != self.logs[-1]:
            self.logs.append(list(log))

    def step(self) -> None:
        ledger, random, luck = self.ledger, self.random, self.random.random()
        idle = [it for it in self.paths if it not in self.busy]
        if luck < 0.1:
            ledger.expire()
        elif luck < 0.2:
            self.recover()
        elif luck < 0.22:
            ledger.is_retired = True
        elif luck < 0.3 and ledger.sent:
            ledger.execute(*random.choice(ledger.sent))
        elif idle and luck < 0.45:
            path, source = random.choice(idle), random.choice(self.paths)
            if logbook := self.open.pop(path, None):
                logbook.close()
            if luck < 0.36 and source != path:
                self.overwrite(path, source if source.exists() and luck < 0.35 else None)
        elif idle:
            self.pay(random.choice(idle), random.sample("abcdefgh", random.randint(1, 3)))
        self.note(ledger.log)

    def overwrite(self, path: Path, source: Path | None) -> None:
        path.write_bytes(source.read_bytes() if source else b"")

    def recover(self) -> None:
        """It keeps a part of any log, or a deposed leader's, which holds other attempts."""
        ledger, random = self.ledger, self.random
        if random.random() < 0.5:
            kept = random.choice(self.logs)
            kept = kept[: random.randint(0, len(kept))]
        else:
            del ledger.log[random.randint(ledger.expired, len(ledger.log)) :]
            for attempt in random.sample(ledger.sent, min(len(ledger.sent), 5)):
                ledger.execute(*attempt)
            kept = ledger.log
        ledger.recover(kept)
        ledger.is_retired &= random.random() < 0.3

    def pay(self, path: Path, names: list[str]) -> None:
        self.busy.add(path)
        before = len(self.logs) - 1
        ends: list[Any]
        try:
            if path not in self.open:
                self.open[path] = Logbook(self.ledger, 7, path)
            ends = submit_all(self.open[path], names)
        except KestrelError as error:
            ends = [error] * len(names)
        self.busy.remove(path)
        for name, end in zip(names, ends, strict=True):
            self.ends[type(end).__name__] += 1
            id = payment_id_of(f"logbook 7 {name}")
            heights = [
                {at for at, it in enumerate(log, 1) if it.request.payment_id == id}
                for log in self.logs[before:]
            ]
            if isinstance(end, Decision):
                assert {end.place.height} in heights, "it is told of another name's payment"
            elif isinstance(end, Retired):
                assert set() in heights, "that is a licence to pay it again"
            elif isinstance(end, LogbookError):
                assert len(self.paths) > 1 or "retired" in str(end), "a sole holder is refused"
            elif isinstance(end, TooOld):
                assert len(self.logs) > 1, "nothing can be past retention"
            else:
                assert isinstance(end, Unknown)


@pytest.mark.parametrize("copies", [1, 2, 3])
def test_no_story_pays_a_name_twice_tells_a_false_answer_or_stops_a_sole_holder(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, copies: int
) -> None:
    monkeypatch.setattr(os, "fsync", lambda _: None)
    ends = Counter[str]()
    for seed in range(1500):
        story = Story(tmp_path, seed, copies)
        story.run()
        ends += story.ends
    assert set(ends) == {"Decision", "Retired", "LogbookError", "TooOld", "Unknown"}
    assert ends.most_common(1)[0][0] in ("Decision", "LogbookError") and ends["Decision"] > 10_000


@pytest.mark.parametrize("is_reopened", [False, True])
@pytest.mark.parametrize("is_past_retention", [False, True])
def test_only_the_copy_that_went_on_after_a_recovery_goes_on(
    tmp_path: Path, is_past_retention: bool, is_reopened: bool
) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        active.submit("lost", PAY)
        ledger.recover([])
        standby.submit("invoice", PAY)
        if is_past_retention:
            ledger.expire()
        for name in "invoice", "lost", "new":
            with pytest.raises(LogbookError, match="copy that was last in use"):
                if is_reopened:
                    active.close()
                    Logbook(ledger, 7, tmp_path / "active")
                active.submit(name, PAY)
        assert standby.submit("next", PAY).settled
    assert len(ledger.log) == 2


def test_past_retention_a_sole_holder_goes_on_after_each_loss(tmp_path: Path) -> None:
    ledger: Any = Ledger()
    for n in range(3):
        with Logbook(ledger, 7, tmp_path / "logbook") as logbook:
            if n > 0:
                with pytest.raises(Recovered):
                    logbook.submit(f"lost {n - 1}", PAY)
            assert logbook.submit(f"lost {n - 1}", PAY).settled
            ledger.expire()
            logbook.submit(f"lost {n}", PAY)
        ledger.recover(ledger.log[:-1])


@pytest.mark.parametrize("step", range(3))
def test_a_call_that_a_recovery_overtakes_is_made_again(tmp_path: Path, step: int) -> None:
    ledger, active, standby = two_holders(tmp_path)
    steps = iter(range(100))
    with active, standby:
        active.submit("a", PAY)
        ledger.meanwhile = lambda: next(steps) == step and ledger.recover([])
        assert active.submit("b", PAY).settled
    assert len(ledger.log) == (step < 2)


def test_a_refused_name_stays_refused_after_a_recovery_has_lost_that(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        ledger.refuses = True
        refusal = active.submit("a", PAY)
    ledger.refuses = False
    ledger.recover([])
    with Logbook(ledger, 7, tmp_path / "active") as active:
        assert [active.submit("a", PAY) for _ in range(2)] == [refusal] * 2 and not refusal.settled
    assert [(it.request.seq, it.request.transfer.amount) for it in ledger.log] == [(1, 0)]


def test_a_retirement_does_not_hide_that_a_copy_has_paid_a_refused_name(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        ledger.refuses = True
        active.submit_many((name, PAY) for name in "ab")
        ledger.refuses = False
        ledger.recover([])
        assert standby.submit("b", PAY).settled
        ledger.is_retired = True
        with pytest.raises(LogbookError, match="may have been made"):
            active.submit("b", PAY)


def test_past_retention_a_retired_logbook_opens_with_two_reads_and_outlasts_that(
    tmp_path: Path,
) -> None:
    ledger: Any = Ledger()
    with Logbook(ledger, 7, tmp_path / "logbook") as logbook:
        logbook.submit_many((str(name), PAY) for name in range(50))
    ledger.expire()
    ledger.is_retired, ledger.reads = True, 0
    Logbook(ledger, 7, tmp_path / "logbook").close()
    assert ledger.reads == 2
    ledger.recover(ledger.log)
    ledger.is_retired = False
    with Logbook(ledger, 7, tmp_path / "logbook") as logbook:
        assert logbook.submit("next", PAY).settled


def test_a_logbook_gives_out_no_numbers(tmp_path: Path) -> None:
    _, active, standby = two_holders(tmp_path)
    with active, standby, pytest.raises(LogbookError, match="gives out no numbers"):
        assert [it for it in dir(active) if it[0] != "_"] == [
            "close",
            "seq",
            "submit",
            "submit_many",
        ]
        active.seq("invoice")


def test_a_bad_last_line_is_dropped_only_if_the_ledger_never_saw_it(tmp_path: Path) -> None:
    ledger: Any = Ledger()
    path = tmp_path / "logbook"
    with Logbook(ledger, 7, path) as logbook:
        logbook.submit("a", PAY)
    whole = path.read_bytes()
    path.write_bytes(whole[:-1] + b"\v")
    with pytest.raises(LogbookError):
        Logbook(ledger, 7, path)
    assert path.read_bytes() == whole[:-1] + b"\v"

    # A power cut kept only the second of two sectors.
    path.write_bytes(whole + bytes(13) + b"voice-18\n12345678 > invoice-19\n")
    for _ in range(2):
        with Logbook(ledger, 7, path) as logbook:
            logbook.submit_many((name, PAY) for name in "ab")
    assert [it.request.seq for it in ledger.log] == [1, 2]


def test_a_signal_handler_may_close_a_logbook_in_the_middle_of_a_write(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    ledger: Any = Ledger()
    logbook = Logbook(ledger, 7, tmp_path / "logbook")
    monkeypatch.setattr(os, "fsync", lambda _: logbook.close())
    with pytest.raises(LogbookError, match="closed"):
        logbook.submit("a", PAY)


@pytest.mark.parametrize("syncs", [0, 1], ids=["name", "refusal"])
def test_a_failed_sync_stops_the_logbook(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, syncs: int
) -> None:
    def sync(_: int) -> None:
        if next(count) == syncs:
            raise OSError("the disk has failed")

    (ledger, active, standby), count = two_holders(tmp_path), iter(range(100))
    with contextlib.closing(active), standby:
        ledger.refuses = True
        monkeypatch.setattr(os, "fsync", sync)
        with pytest.raises(OSError, match="the disk has failed"):
            active.submit("a", PAY)
        with pytest.raises(LogbookError, match="a write has failed"):
            active.submit("a", PAY)
    assert len(ledger.log) == syncs


def test_a_payment_names_the_timeline_and_the_height_of_its_check(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        active.submit_many((name, PAY) for name in "ab")
        ledger.recover(ledger.log)
        active.submit("c", PAY)
    assert ledger.sent[-1][1:] == (1, 2, 2)


def test_a_retired_logbook_takes_no_new_name_and_its_old_copy_does_not_open(tmp_path: Path) -> None:
    ledger: Any = Ledger()
    with Logbook(ledger, 7, path := tmp_path / "logbook") as logbook:
        logbook.submit("a", PAY)
        (tmp_path / "copy").write_bytes(path.read_bytes())
        logbook.submit("b", PAY)
    ledger.is_retired = True
    with Logbook(ledger, 7, path) as logbook, pytest.raises(LogbookError, match="no new name"):
        logbook.submit("c", PAY)
    with pytest.raises(LogbookError, match="old copy"):
        Logbook(ledger, 7, tmp_path / "copy")
