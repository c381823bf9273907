"""The random stories of `test_forgetting`, with refusals and with files of release 0.1.0."""

import os
from collections import Counter
from pathlib import Path
from typing import Any

import pytest
from forgetful import Entry
from test_forgetting import Story, submit_all
from test_old_logbooks import old_file

from kestrel import (
    Decision,
    KestrelError,
    Logbook,
    LogbookError,
    Retired,
    TooOld,
    Unknown,
    payment_id_of,
)
from kestrel.v1.operation_pb2 import Request

NAMES = "abcdefgh"
NAME_OF = {payment_id_of(f"logbook 7 {name}"): name for name in NAMES}


def name_paid_by(request: Request) -> str | None:
    """A binding and a filler pay none. Release 0.1.0 numbered the names in order."""
    if not request.transfer.amount:
        return None
    return NAME_OF[request.payment_id] if request.payment_id else NAMES[request.seq - 1]


def outcomes(name: str, log: list[Entry]) -> set[tuple[int, str | None]]:
    return {(at, it.refusal) for at, it in enumerate(log, 1) if name_paid_by(it.request) == name}


def old_payments(log: list[Entry]) -> set[str]:
    return {name for it in log if not it.request.payment_id and (name := name_paid_by(it.request))}


class Holder:
    """One file's view of the ledger. It fails if the file sends a name that it saw refused."""

    def __init__(self, ledger: Any) -> None:
        self.ledger, self.refused = ledger, set[str]()

    def __getattr__(self, name: str) -> Any:
        return getattr(self.ledger, name)

    def _send(self, client: int, requests: list[Request], *rest: int) -> Any:
        assert self.refused.isdisjoint(map(name_paid_by, requests)), "a refused name is sent again"
        return self.ledger._send(client, requests, *rest)


class StoryWithRefusals(Story):
    def __init__(self, home: Path, seed: int, copies: int, is_old: bool) -> None:
        super().__init__(home, seed, copies)
        self.holders = {path: Holder(self.ledger) for path in self.paths}
        if is_old:
            self.begin_with_old_files()
        self.is_old, self.has_late_payment, self.was_retired = is_old, False, False

    def begin_with_old_files(self) -> None:
        """All names were bound, and some payments are on their way. A copy may lack names."""
        count = self.random.randint(1, 4)
        text, log = old_file(NAMES[:count])
        for entry in log:
            self.ledger.sent.append((entry.request, 0, 0, 0))
            if not name_paid_by(entry.request) or self.random.random() < 0.7:
                self.ledger.log.append(entry)
        self.note(self.ledger.log)
        self.paths[0].write_text(text)
        for path in self.paths[1:]:
            path.write_text(old_file(NAMES[: self.random.randint(1, count)])[0])

    def interrupt(self) -> None:
        self.ledger.refuses = self.random.random() < 0.3
        self.was_retired |= self.ledger.is_retired
        super().interrupt()

    def note(self, log: list[Entry]) -> None:
        if log == self.logs[-1]:
            return
        names = [name for it in log if (name := name_paid_by(it.request))]
        twice = {name for name in names if names.count(name) > 1}
        assert not twice, "a name is decided twice"
        if old_payments(log) - old_payments(self.logs[-1]):
            self.has_late_payment = True
        self.logs.append(list(log))

    def overwrite(self, path: Path, source: Path | None) -> None:
        super().overwrite(path, source)
        self.holders[path].refused = set(self.holders[source].refused if source else ())

    def pay(self, path: Path, names: list[str]) -> None:
        self.busy.add(path)
        before = len(self.logs) - 1
        holder: Any = self.holders[path]
        ends: list[Any]
        try:
            if path not in self.open:
                self.open[path] = Logbook(holder, 7, path)
            ends = submit_all(self.open[path], names)
        except KestrelError as error:
            ends = [error] * len(names)
        self.busy.remove(path)
        for name, end in zip(names, ends, strict=True):
            self.judge(name, end, [outcomes(name, log) for log in self.logs[before:]])
            is_refusal = isinstance(end, Decision) and not end.settled
            self.ends["refusal" if is_refusal else type(end).__name__] += 1
            if is_refusal:
                holder.refused.add(name)

    def judge(self, name: str, end: Any, during: list[set[tuple[int, str | None]]]) -> None:
        if isinstance(end, Decision) and end.settled:
            assert {(end.place.height, None)} in during, "it is told of a payment that is not there"
        elif isinstance(end, Decision):
            told = {(end.place.height, end.refusal)}
            assert any(outcomes(name, log) == told for log in self.logs), "it was never refused"
            assert any(all(refusal for _, refusal in it) for it in during), "it has been paid"
        elif isinstance(end, Retired):
            assert set() in during, "that is a licence to pay it again"
        elif isinstance(end, LogbookError) and "release 0.1.0" in str(end):
            assert any(name in old_payments(log) for log in self.logs) and self.ledger.timeline
        elif isinstance(end, LogbookError):
            assert "retired" in str(end) or self.may_be_a_copy(), "a sole holder is refused"
        else:
            assert isinstance(end, TooOld | Unknown)

    def may_be_a_copy(self) -> bool:
        """An old payment that no conversion has seen needs its binding, on the first timeline."""
        is_unseen = self.has_late_payment or (self.is_old and self.was_retired)
        has_forgotten = self.ledger.timeline > 0 or self.ledger.expired > 0
        return len(self.paths) > 1 or (is_unseen and has_forgotten)


@pytest.mark.parametrize("is_old", [False, True], ids=["new", "old"])
@pytest.mark.parametrize("copies", [1, 2, 3])
def test_no_story_sends_a_refused_name_again_or_pays_an_old_one_twice(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, copies: int, is_old: bool
) -> None:
    monkeypatch.setattr(os, "fsync", lambda _: None)
    ends = Counter[str]()
    for seed in range(500):
        story = StoryWithRefusals(tmp_path, seed, copies, is_old)
        story.run()
        ends += story.ends
    assert set(ends) == {"Decision", "refusal", "Retired", "LogbookError", "TooOld", "Unknown"}
    assert min(ends["Decision"], ends["refusal"]) > 500
