"""Two copies of a logbook that go by different evidence.

See journal/bugs/clients/M3-star-against-a-binding.md.

The standby's first binding was final and has its star. A recovery lost it, and kept the active
copy's from a deposed leader's log. Some replicas call that one too old, and others still answer.
"""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from test_forgetting import PAY, two_holders
from test_marks import RetiringLedger, idle_past_retention, opens, time_out

from kestrel import (
    FeedEntry,
    Logbook,
    LogbookError,
    Place,
    Recorded,
    Retired,
    TooOld,
    Transfer,
    Unknown,
)
from kestrel.logbook import BINDINGS, Line, _mark_of, _pledge_of


class UnevenLedger(RetiringLedger):
    is_too_old, pages = False, 0

    def feed(self, cursor: Place | None = None) -> SimpleNamespace:
        """Each page holds one request."""
        tag = self.timeline << 20

        def page() -> list[FeedEntry]:
            self.pages += 1
            assert feed.cursor.position == tag, "the cursor names another timeline"
            seq, operation = list(self.requests.items())[feed.cursor.height]
            if not operation or (self.is_too_old and seq == BINDINGS + 1):
                raise TooOld
            decision, feed.cursor = self._decision(seq), Place(feed.cursor.height + 1, tag)
            return [FeedEntry(decision.place, 0, Recorded(7, seq, operation, decision), [])]

        feed = SimpleNamespace(cursor=cursor or Place(len(self.requests), tag), next=page)
        return feed

    def status(self, client: int, seq: int, freshness: str) -> Recorded | None:
        if self.is_too_old and seq == BINDINGS + 1:
            raise TooOld
        return super().status(client, seq, freshness)

    @contextlib.contextmanager
    def saying(self, is_too_old: bool) -> Iterator[None]:
        before, self.is_too_old = self.is_too_old, is_too_old
        try:
            yield
        finally:
            self.is_too_old = before


class Copies:
    def __init__(self, home: Path) -> None:
        self.home, self.settled = home, list[str]()
        self.ledger, active, standby = two_holders(home, UnevenLedger)
        with active, standby:
            active._number_of("other")
            self.kept = self.ledger.requests | {BINDINGS + 1: Transfer(0, 0, 0, active._binding(1))}
            standby.submit("invoice", PAY)
        self.ledger.recover(self.kept)

    def pay(self, copy: str, name: str, is_too_old: bool) -> None:
        with (
            self.ledger.saying(is_too_old),
            contextlib.suppress(LogbookError, Unknown),
            Logbook(self.ledger, 7, self.home / copy) as logbook,
        ):
            assert logbook.submit(name, PAY).settled
            self.settled.append(name)

    def standby_pays(self) -> None:
        self.pay("standby", "invoice", is_too_old=True)

    def active_pays(self) -> None:
        self.pay("active", "other", is_too_old=False)


def test_a_binding_that_was_too_old_lets_no_second_copy_go_on(tmp_path: Path) -> None:
    copies = Copies(tmp_path)
    copies.standby_pays()
    copies.pay("active", "invoice", is_too_old=False)
    assert 2 not in copies.ledger.requests, "the invoice is paid twice"
    assert copies.settled == ["invoice"]


@pytest.mark.parametrize("is_standby_first", [False, True])
def test_a_copy_that_is_overtaken_on_its_way_to_the_mark_shares_no_number(
    tmp_path: Path, is_standby_first: bool
) -> None:
    copies = Copies(tmp_path)
    turns = [copies.standby_pays, copies.active_pays]
    slow, fast = turns if is_standby_first else reversed(turns)
    copies.ledger.before[_mark_of(b"cluster", 1)] = fast
    slow()
    assert copies.settled == ["invoice"], "two names are told the outcome of one payment"


def test_a_copy_that_is_overtaken_on_its_way_to_the_pledge_shares_no_number(tmp_path: Path) -> None:
    copies = Copies(tmp_path)
    submit_in = copies.ledger._submit_in

    def overtake(*arguments: Any) -> Any:
        copies.ledger._submit_in = submit_in
        copies.active_pays()
        return submit_in(*arguments)

    copies.ledger._submit_in = overtake
    copies.standby_pays()
    assert copies.settled == ["other"], "two names are told the outcome of one payment"


def test_a_stamp_that_expects_a_mark_does_not_take_the_other_copys_for_its_own(
    tmp_path: Path,
) -> None:
    """No answer is taken back here. The active copy has a star from after a mark that was lost."""
    copies = Copies(tmp_path)
    assert opens(copies.ledger, tmp_path / "active")
    copies.ledger.recover(copies.kept)
    copies.ledger.before[_mark_of(b"cluster", 2)] = time_out
    copies.active_pays()
    copies.standby_pays()
    copies.pay("active", "invoice", is_too_old=True)
    assert 2 not in copies.ledger.requests, "the invoice is paid twice"
    assert copies.settled == ["invoice"]


def test_a_sole_holder_pledges_a_group_once_and_only_after_a_loss(tmp_path: Path) -> None:
    ledger = idle_past_retention(tmp_path / "logbook")
    numbers, added = len(ledger.requests), []
    for _ in range(3):
        assert opens(ledger, tmp_path / "logbook")
        added.append(len(ledger.requests) - numbers)
        ledger.recover(dict.fromkeys(ledger.requests))
    assert added == [0, 2, 3]


def test_a_pledge_is_that_of_the_rust_client() -> None:
    assert _pledge_of(Line(1, "fedcba9876543210", 0)) == 0x0009_FDB9_7530_ECA9


def test_a_retirement_does_not_hide_the_other_copys_pledge(tmp_path: Path) -> None:
    copies = Copies(tmp_path)
    copies.standby_pays()
    copies.ledger.is_retired = True
    copies.active_pays()
    assert copies.settled == ["invoice"], "two names are told the outcome of one payment"


def retired_after_a_pledge(home: Path) -> Any:
    """The standby has paid `invoice` as number 1. In the other file that name has number 2."""
    ledger, active, standby = two_holders(home, UnevenLedger)
    with active, standby:
        active._number_of("other")
        active._number_of("invoice")
        kept = ledger.requests | {BINDINGS + 1: Transfer(0, 0, 0, active._binding(1))}
        active._number_of("unbound")
        standby.submit("invoice", PAY)
    ledger.recover(kept)
    with ledger.saying(is_too_old=True), Logbook(ledger, 7, home / "standby") as standby:
        assert standby.submit("invoice", PAY).settled
    ledger.is_retired = True
    return ledger


@pytest.mark.parametrize("recoveries", [0, 1])
@pytest.mark.parametrize(
    ("name", "operation"),
    [("other", PAY), ("other", Transfer(101, 201, 6)), ("invoice", PAY), ("unbound", PAY)],
    ids=["settled", "conflict", "retired", "retired-unbound"],
)
def test_a_retired_copy_is_told_nothing_behind_the_others_pledge(
    tmp_path: Path, name: str, operation: Transfer, recoveries: int
) -> None:
    ledger = retired_after_a_pledge(tmp_path)
    for _ in range(recoveries):
        ledger.recover(ledger.requests)
    with Logbook(ledger, 7, tmp_path / "active") as active:
        for _ in range(2):
            with pytest.raises(LogbookError, match="old copy"):
                active.submit(name, operation)


def test_a_retired_copy_is_told_nothing_if_the_feed_is_too_old(tmp_path: Path) -> None:
    ledger = retired_after_a_pledge(tmp_path)
    with Logbook(ledger, 7, tmp_path / "active") as active, ledger.saying(is_too_old=True):
        with pytest.raises(TooOld):
            active.submit("other", PAY)


def test_a_recovery_does_not_hide_the_pledge_from_the_feed(tmp_path: Path) -> None:
    ledger = retired_after_a_pledge(tmp_path)
    feed = ledger.feed

    def recover_first(cursor: Place | None = None) -> Any:
        if not cursor:
            others = {seq: PAY for seq in range(10, 20)}
            ledger.recover(dict(list(ledger.requests.items())[:3]) | others)
        return feed(cursor)

    ledger.feed = recover_first
    with Logbook(ledger, 7, tmp_path / "active") as active:
        with pytest.raises(LogbookError, match="a recovery came"):
            active.submit("other", PAY)


@pytest.mark.parametrize("recoveries", [0, 1, 2])
def test_a_retired_sole_holder_gets_its_answers(tmp_path: Path, recoveries: int) -> None:
    """After a recovery it pays behind a pledge of its own."""
    ledger: Any = UnevenLedger()
    with Logbook(ledger, 7, tmp_path / "logbook") as logbook:
        for name in "abc":
            logbook._number_of(name)
        first = logbook.submit("a", PAY)
        for _ in range(recoveries):
            ledger.recover(ledger.requests)
        with ledger.saying(is_too_old=True):
            second = logbook.submit("b", PAY)
    ledger.is_retired = True
    with Logbook(ledger, 7, tmp_path / "logbook") as logbook:
        pages = []
        for _ in range(2):
            assert [logbook.submit(name, PAY) for name in "ab"] == [first, second]
            with pytest.raises(Retired):
                logbook.submit("c", PAY)
            pages.append(ledger.pages)
    assert pages[0] == pages[1], "the feed is read twice"
    assert bool(pages[0]) == bool(recoveries)


def test_a_payment_that_is_kept_without_its_binding_is_not_called_retired(tmp_path: Path) -> None:
    ledger: Any = UnevenLedger()
    with Logbook(ledger, 7, tmp_path / "logbook") as logbook:
        kept = dict(ledger.requests)
        logbook.submit("invoice", PAY)
        ledger.recover(kept | {1: PAY})
        ledger.is_retired = True
        try:
            assert logbook.submit("invoice", PAY).settled
        except (LogbookError, Retired) as error:
            assert not isinstance(error, Retired), "that is a licence to pay it again"
