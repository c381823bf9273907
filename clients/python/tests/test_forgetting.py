"""A logbook beside a ledger that forgets: past retention, or in a recovery."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from kestrel import (
    Conflict,
    Decision,
    Logbook,
    LogbookError,
    Place,
    Profile,
    Recorded,
    Recovered,
    Retired,
    TooOld,
    Transfer,
    Unknown,
)
from kestrel.logbook import BINDINGS, _mark_of
from kestrel.v1.ledger_pb2 import GetClientResponse, SeqRange

PAY = Transfer(101, 201, 5)


class Ledger:
    """The numbers of one client. `None` stands for a request that is past retention."""

    member, _profile = 1, Profile(b"cluster", "", ())

    def __init__(self) -> None:
        self.requests = dict[int, Transfer | None]()
        # What happens while the next request under a number is on its way.
        self.before = dict[int, Callable[[], None]]()
        # The height that each number's request named. A request's own is its place in `requests`.
        self.named = dict[int, int]()
        self.timeline = 0

    def submit(self, client: int, seq: int, operation: Transfer) -> Decision:
        self.before.pop(seq, lambda: None)()
        first = self.requests.setdefault(seq, operation)
        if first != operation:
            raise Conflict() if first else TooOld()
        return self._decision(seq)

    def status(self, client: int, seq: int, freshness: str) -> Recorded | None:
        if seq not in self.requests:
            return None
        if not (first := self.requests[seq]):
            raise TooOld()
        return Recorded(client, seq, first, self._decision(seq))

    def _decision(self, seq: int) -> Decision:
        return Decision(Place(list(self.requests).index(seq), 0))

    def ordered_by_a_deposed_leader(
        self, log: dict[int, Transfer | None], final: int, seqs: list[int]
    ) -> dict[int, Transfer | None]:
        """Its `log`, of which so many requests are `final`, once these have reached it too."""
        return log | {seq: self.requests[seq] for seq in seqs if self.named[seq] < final}

    def recover(self, kept: dict[int, Transfer | None]) -> None:
        self.requests, self.timeline = dict(kept), self.timeline + 1

    def _submit_in(
        self, timeline: int, client: int, seq: int, operation: Transfer, after_height: int = 0
    ) -> Decision:
        self.before.pop(seq, lambda: None)()
        if timeline < self.timeline:
            raise Recovered
        assert after_height < len(self.requests), "no replica would ever take it"
        self.named[seq] = after_height
        return self.submit(client, seq, operation)

    def _used(self, client: int) -> GetClientResponse:
        used = [SeqRange(first=it, last=it) for it in sorted(self.requests)]
        height = max(len(self.requests) - 1, 0)
        return GetClientResponse(used=used, height=height, timeline=self.timeline)


def two_holders(home: Path, kind: type[Ledger] = Ledger) -> tuple[Any, Logbook, Logbook]:
    ledger: Any = kind()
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
        assert active._bind("b")[0] == 2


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
            assert [logbook._bind(name)[0] for name in "ab"] == [1, 2]


def test_a_new_logbook_takes_both_its_ranges_when_it_opens(tmp_path: Path) -> None:
    ledger: Any = Ledger()
    with Logbook(ledger, 7, tmp_path / "logbook"):
        assert set(ledger.requests) == {0, BINDINGS}


def test_a_holder_that_stays_open_through_a_recovery_shares_no_number(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        active.submit("a", PAY)
        ledger.recover(kept)
        standby.submit("b", PAY)
        with pytest.raises(LogbookError):
            active.submit("a", PAY)


@pytest.mark.parametrize("on_its_way", [BINDINGS + 2, 2])
def test_a_recovery_in_the_middle_of_a_call_gives_no_answer_of_the_other_copy(
    tmp_path: Path, on_its_way: int
) -> None:
    ledger, active, standby = two_holders(tmp_path)
    kept = dict(ledger.requests)

    def recover() -> None:
        ledger.recover(kept)
        standby.submit("b", PAY)

    with active, standby:
        active.submit("a", PAY)
        ledger.before[on_its_way] = recover
        with pytest.raises(LogbookError):
            active.submit("c", PAY)
    assert 2 not in ledger.requests
    with pytest.raises(LogbookError):
        Logbook(ledger, 7, tmp_path / "active")


@pytest.mark.parametrize("on_its_way", [BINDINGS + 2, 2])
def test_a_payment_that_outlives_its_binding_is_not_made_by_the_copy_too(
    tmp_path: Path, on_its_way: int
) -> None:
    ledger, active, standby = two_holders(tmp_path)
    kept = dict(ledger.requests)

    def recover() -> None:
        ledger.recover(kept)
        standby.submit("c", PAY)

    with active, standby:
        active.submit("a", PAY)
        ledger.before[on_its_way] = recover
        with pytest.raises(LogbookError):
            active.submit("c", PAY)
        assert list(ledger.requests.values()).count(PAY) == 1
        assert standby.submit("d", PAY).settled


def test_a_payment_that_the_application_sends_itself_is_not_made_by_the_copy_too(
    tmp_path: Path,
) -> None:
    ledger, active, standby = two_holders(tmp_path)
    kept = dict(ledger.requests)

    def recover() -> None:
        ledger.recover(kept)
        standby.submit("invoice", PAY)

    with active, standby:
        active.submit("lost", PAY)
        ledger.before[2] = recover
        before = (tmp_path / "active").read_bytes()
        for name in "invoice", "lost":
            with pytest.raises(LogbookError, match="gives out no numbers"):
                ledger.submit(7, active.seq(name), PAY)
        assert (tmp_path / "active").read_bytes() == before
        assert [it for it in dir(active) if it[0] != "_"] == ["close", "seq", "submit"]
        # The application does as it is told, and meets the recovery.
        with pytest.raises(LogbookError, match="copy"):
            active.submit("invoice", PAY)
    assert list(ledger.requests.values()).count(PAY) == 1, "the invoice is paid twice"


@pytest.mark.parametrize("on_its_way", [BINDINGS + 2, 2])
def test_a_sole_holder_sends_again_what_a_recovery_made_invalid(
    tmp_path: Path, on_its_way: int
) -> None:
    ledger, active, standby = two_holders(tmp_path)
    kept = dict(ledger.requests)
    with active, standby:
        active.submit("a", PAY)
        ledger.before[on_its_way] = lambda: ledger.recover(kept)
        assert active.submit("b", PAY).settled
    assert list(ledger.requests)[2:] == [_mark_of(b"cluster", 1), BINDINGS + 1, BINDINGS + 2, 2]


def test_the_copy_that_goes_on_after_a_recovery_is_not_stopped_by_the_other(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        active.submit("a", PAY)
        ledger.recover(kept)
        standby.submit("b", PAY)
        with pytest.raises(LogbookError):
            active.submit("c", PAY)
        assert standby.submit("d", PAY).settled
    Logbook(ledger, 7, tmp_path / "standby").close()


def test_a_copy_that_has_lost_is_told_no_answer_of_the_winner_after_two_recoveries(
    tmp_path: Path,
) -> None:
    ledger, active, standby = two_holders(tmp_path)
    kept = dict(ledger.requests)

    def recover() -> None:
        ledger.recover(kept)
        ledger.before[BINDINGS + 2] = recover_again

    def recover_again() -> None:
        """It keeps the mark, and loses the first binding, which was made anew after that."""
        ledger.recover(dict(list(ledger.requests.items())[: len(kept) + 1]))
        standby.submit("x", PAY)

    with active, standby:
        active.submit("a", PAY)
        active.submit("b", PAY)
        ledger.before[BINDINGS + 3] = recover
        for name in "ca":
            with pytest.raises(LogbookError):
                active.submit(name, PAY)
    marks = [_mark_of(b"cluster", timeline) for timeline in (1, 2)]
    assert list(ledger.requests)[2:] == [*marks, BINDINGS + 1, 1]
    with pytest.raises(LogbookError):
        Logbook(ledger, 7, tmp_path / "active")


def test_an_opening_that_a_recovery_overtakes_leaves_no_binding(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    kept, used = dict(ledger.requests), ledger._used

    def used_and_recover(client: int) -> Any:
        reply, ledger._used = used(client), used
        ledger.recover(kept)
        standby.submit("x", PAY)
        return reply

    with active:
        for name in "abc":
            active.submit(name, PAY)
    ledger._used = used_and_recover
    with standby:
        with pytest.raises(LogbookError):
            Logbook(ledger, 7, tmp_path / "active")
        assert standby.submit("y", PAY).settled


def test_past_retention_a_copy_that_lost_and_stayed_open_stays_refused(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        active.submit("a", PAY)
        ledger.recover(kept)
        standby.submit("b", PAY)
        for _ in range(2):
            with pytest.raises(LogbookError):
                active.submit("b", PAY)
            ledger.requests = dict.fromkeys(ledger.requests)
    assert 2 not in ledger.requests


def test_past_retention_a_copy_that_lost_after_a_recovery_stays_refused(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        active.submit("a", PAY)
        ledger.recover(kept)
        standby.submit("b", PAY)
        with pytest.raises(LogbookError):
            active.submit("a", PAY)
    ledger.requests = dict.fromkeys(ledger.requests)
    with pytest.raises(LogbookError), Logbook(ledger, 7, tmp_path / "active") as loser:
        assert not loser.submit("b", PAY).settled, "it is paid twice"


def test_past_retention_a_copy_that_was_idle_since_before_a_recovery_pays_nothing_twice(
    tmp_path: Path,
) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        active.submit("lost", PAY)
        ledger.recover(kept)
        standby.submit("invoice", PAY)
        ledger.requests = dict.fromkeys(ledger.requests)
        with contextlib.suppress(LogbookError, TooOld):
            active.submit("invoice", PAY)
    assert PAY not in ledger.requests.values(), "the invoice is paid twice"


def restore(ledger: Any, kept: dict[int, Transfer | None]) -> None:
    """It makes a new cluster, whose timeline is named zero again."""
    ledger.requests, ledger.timeline = dict(kept), 0
    ledger._profile = Profile(ledger._profile.cluster + b" restored", "", ())


@pytest.mark.parametrize("lose", [Ledger.recover, restore])
@pytest.mark.parametrize("losses_before", [0, 1])
def test_past_retention_only_the_copy_that_went_on_after_a_loss_opens(
    tmp_path: Path, lose: Callable[..., None], losses_before: int
) -> None:
    """With a loss before, the last one also takes the idle copy's mark."""
    ledger, idle, standby = two_holders(tmp_path)
    idle.close()
    standby.close()
    kept = dict(ledger.requests)
    for _ in range(losses_before):
        lose(ledger, kept)
    with Logbook(ledger, 7, tmp_path / "active") as idle:
        idle.submit("lost", PAY)
    lose(ledger, kept)
    with Logbook(ledger, 7, tmp_path / "standby") as standby:
        standby.submit("invoice", PAY)
    ledger.requests = dict.fromkeys(ledger.requests)
    for _ in range(2):
        with pytest.raises(LogbookError, match="copy that was last in use"):
            Logbook(ledger, 7, tmp_path / "active")
        with Logbook(ledger, 7, tmp_path / "standby") as standby:
            assert standby.submit("next", PAY).settled


@pytest.mark.parametrize("lose", [Ledger.recover, restore])
def test_past_retention_a_sole_holder_goes_on_after_each_loss(
    tmp_path: Path, lose: Callable[..., None]
) -> None:
    def time_out() -> None:
        raise Unknown

    ledger: Any = Ledger()
    path = tmp_path / "logbook"
    for n in range(3):
        with Logbook(ledger, 7, path) as logbook:
            assert logbook.submit(f"lost {n - 1}", PAY).settled
            kept = dict.fromkeys(ledger.requests)
            logbook.submit(f"lost {n}", PAY)
        lose(ledger, kept)
        # The first opening ends between its stamp and its mark.
        ledger.before[_mark_of(ledger._profile.cluster, ledger.timeline)] = time_out
        with pytest.raises(Unknown):
            Logbook(ledger, 7, path)


def test_a_recovery_that_overtakes_a_mark_costs_only_another_check(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        active.submit("a", PAY)
        ledger.recover(ledger.requests)
        ledger.before[_mark_of(b"cluster", 1)] = lambda: ledger.recover(ledger.requests)
        assert active.submit("b", PAY).settled
    assert list(ledger.requests)[4:] == [_mark_of(b"cluster", 2), BINDINGS + 2, 2]


def test_past_retention_a_retired_copy_calls_no_paid_invoice_unpaid(tmp_path: Path) -> None:
    """`Retired` is a licence to pay under another number."""

    def refuse(*_: object) -> None:
        raise Retired

    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        active._number_of("lost")
        active.submit("invoice", PAY)
        ledger.recover(kept)
        standby.submit("invoice", PAY)
        ledger.requests = dict.fromkeys(ledger.requests)
        ledger.before[2] = refuse
        ledger._used = lambda _: GetClientResponse(retired=True, timeline=ledger.timeline)
        with pytest.raises(TooOld):
            active.submit("invoice", PAY)


def test_a_payment_that_is_kept_without_its_binding_is_not_made_by_the_copy_too(
    tmp_path: Path,
) -> None:
    """The log that is kept is that of a leader which was cut off, and ordered only the payment."""
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        active.submit("invoice", PAY)
        standby._number_of("during the outage")
        ledger.recover(kept | {1: PAY})
        for name in "invoice", "during the outage":
            with pytest.raises(LogbookError, match="copy"):
                standby.submit(name, PAY)
    Logbook(ledger, 7, tmp_path / "active").close()
    with Logbook(ledger, 7, tmp_path / "active") as active:
        assert active.submit("invoice", PAY).settled
    assert list(ledger.requests.values()).count(PAY) == 1


@pytest.mark.parametrize("lacking", ["binding", "mark", "mark of an earlier opening"])
def test_a_deposed_leaders_log_that_passes_for_a_copys_own_pays_nothing_twice(
    tmp_path: Path, lacking: str
) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        if lacking != "binding":
            # The leader missed the mark. A second recovery keeps its log, and retention passes.
            standby.submit("lost", PAY)
            ledger.recover(kept)
            if lacking != "mark":
                active.close()
                Logbook(ledger, 7, tmp_path / "active").close()
                active = Logbook(ledger, 7, tmp_path / "active")
            with active:
                active.submit("invoice", PAY)
            log = ledger.ordered_by_a_deposed_leader(kept, len(kept), [BINDINGS + 1, 1])
            ledger.recover(dict.fromkeys(log))
        else:
            # The leader ordered the standby's binding, and the others the active copy's.
            standby._number_of("other")
            active.submit("invoice", PAY)
            log = kept | {BINDINGS + 1: Transfer(0, 0, 0, standby._binding(1))}
            ledger.recover(ledger.ordered_by_a_deposed_leader(log, len(kept), [1]))
        with contextlib.suppress(LogbookError, TooOld):
            standby.submit("invoice", PAY)
    # The invoice is the active copy's first name, and the standby's second.
    assert not {1, 2} <= set(ledger.requests), "the invoice is paid twice"


def test_a_copy_of_a_logbook_that_lost_is_told_no_conflict_for_a_payment_that_was_kept(
    tmp_path: Path,
) -> None:
    ledger: Any = Ledger()
    with Logbook(ledger, 7, tmp_path / "loser") as loser:
        loser.submit("kept", PAY)
        kept = dict(ledger.requests)
        (tmp_path / "winner").write_bytes((tmp_path / "loser").read_bytes())
        loser.submit("lost", PAY)
        ledger.recover(kept)
        with Logbook(ledger, 7, tmp_path / "winner") as winner:
            winner.submit("other", PAY)
        with pytest.raises(LogbookError, match="may have been made"):
            loser.submit("kept", PAY)


def test_a_sole_holder_binds_its_names_again_after_each_recovery(tmp_path: Path) -> None:
    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        active.submit("a", PAY)
        ledger.before[BINDINGS + 2] = lambda: ledger.recover(kept)
        assert active.submit("b", PAY).settled
        assert list(ledger.requests)[2:] == [_mark_of(b"cluster", 1), BINDINGS + 1, BINDINGS + 2, 2]

        # This one keeps the binding with the highest number, and loses the one below.
        ledger.recover(kept | {BINDINGS + 2: ledger.requests[BINDINGS + 2]})
        assert active.submit("a", PAY).settled
        with pytest.raises(LogbookError):
            standby.submit("c", PAY)


def test_a_signal_handler_may_close_a_logbook_in_the_middle_of_a_write(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    ledger: Any = Ledger()
    logbook = Logbook(ledger, 7, tmp_path / "logbook")
    monkeypatch.setattr(os, "fsync", lambda _: logbook.close())
    with pytest.raises(LogbookError, match="closed"):
        logbook._bind("a")


def test_a_star_whose_removal_is_not_synced_stops_the_logbook(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def fail_once(_: int) -> None:
        monkeypatch.undo()
        raise OSError("the disk has failed")

    ledger, active, standby = two_holders(tmp_path)
    with active, standby:
        kept = dict(ledger.requests)
        active.submit("a", PAY)
        backup = dict(ledger.requests)
        ledger.recover(kept)
        standby.submit("b", PAY)
        monkeypatch.setattr(os, "fsync", fail_once)
        with pytest.raises(OSError, match="the disk has failed"):
            active.submit("a", PAY)
        ledger.recover(backup)
        with pytest.raises(LogbookError, match="a write has failed"):
            active.submit("a", PAY)
