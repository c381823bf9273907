"""Logbooks of release 0.1.0 go on, and those that that release would have refused do not."""

from pathlib import Path
from typing import Any

import pytest
from blake3 import blake3
from forgetful import PAY, Entry, Ledger

from kestrel import Conflict, Logbook, LogbookError, Retired, TooOld, Transfer, payment_id_of
from kestrel.logbook_v4 import BINDINGS, FENCE, MARKS
from kestrel.model import wire_request

ID = "5f0c" * 8


def old_file(names: str, star: str = "*", marks: int = 0) -> tuple[str, list[Entry]]:
    """A file in which each name is a group, and what it has recorded in the ledger."""
    stamp, link = f"{ID} {0:016x} {marks:016x} {marks:016x} ", ID
    text = (
        f"kestrel logbook v4 member 1 client 7 id {stamp}{blake3(stamp.encode()).hexdigest()[:8]}\n"
    )
    log = [(seq, Transfer(0, 0, 0, f"logbook {ID}")) for seq in (0, BINDINGS)]
    for seq, name in enumerate(names, 1):
        link = blake3(f"{link}+ {name}".encode()).hexdigest()
        text += f"{link[:8]}{star}+ {name}\n"
        log += [(BINDINGS + seq, Transfer(0, 0, 0, f"logbook names {link[:32]}")), (seq, PAY)]
    return text, [Entry(wire_request(*it)) for it in log]


@pytest.mark.parametrize("is_past_retention", [False, True])
def test_old_names_keep_their_numbers(tmp_path: Path, is_past_retention: bool) -> None:
    ledger: Any = Ledger()
    path, (text, log) = tmp_path / "logbook", old_file("abc")
    path.write_text(text)
    # The last name was bound, and never paid.
    ledger.log, ledger.expired = log[:-1], is_past_retention * (len(log) - 1)
    for _ in range(2):
        with Logbook(ledger, 7, path) as logbook:
            ends: Any = logbook.submit_many((name, PAY) for name in "abcd")
        assert all(isinstance(it, TooOld) if is_past_retention else it.settled for it in ends[:2])
        assert [
            (it.request.seq, bool(it.request.payment_id)) for it in ledger.log[len(log) - 1 :]
        ] == [(3, True), (4, True)]
    # A copy from before the conversion lacks what has been paid since.
    path.write_text(text)
    with pytest.raises(LogbookError, match="old copy"):
        Logbook(ledger, 7, path)


@pytest.mark.parametrize(
    ("text", "extra", "is_past_retention", "opens"),
    [
        (old_file("a")[0], None, False, False),
        (old_file("ax")[0], None, False, False),
        (old_file("ab", star=" ")[0], None, False, True),
        (old_file("ab", star=" ")[0], None, True, False),
        (old_file("ax")[0], MARKS + 2, True, False),
        (old_file("ab", marks=MARKS + 2)[0], MARKS + 2, True, True),
        (old_file("ax")[0], MARKS + 3, True, False),
    ],
    ids=["shorter", "lost", "binding", "no star", "other mark", "own mark", "other pledge"],
)
def test_only_the_old_copy_that_won_opens(
    tmp_path: Path, text: str, extra: int | None, is_past_retention: bool, opens: bool
) -> None:
    ledger: Any = Ledger()
    ledger.log = old_file("ab")[1] + [Entry(wire_request(it, PAY)) for it in [extra] if it]
    ledger.expired = is_past_retention * len(ledger.log)
    (path := tmp_path / "logbook").write_text(text)
    if opens:
        return Logbook(ledger, 7, path).close()
    for ledger.is_retired in {False, not is_past_retention}:
        with pytest.raises(LogbookError, match="old copy"):
            Logbook(ledger, 7, path)
    assert path.read_text() == text


def test_an_old_copy_whose_binding_was_kept_yields_to_the_others_pledge(tmp_path: Path) -> None:
    ledger: Any = Ledger()
    text, log = old_file("a")
    ledger.log = [*log, Entry(wire_request(MARKS + 3, PAY))]
    (tmp_path / "logbook").write_text(text)
    with pytest.raises(LogbookError, match="old copy"):
        Logbook(ledger, 7, tmp_path / "logbook")


def test_a_retired_old_logbook_gets_its_answers(tmp_path: Path) -> None:
    ledger: Any = Ledger()
    path, (text, log) = tmp_path / "logbook", old_file("abc")
    path.write_text(text)
    ledger.log, ledger.is_retired = log[:-1], True
    with Logbook(ledger, 7, path) as logbook:
        ends: Any = logbook.submit_many([("a", PAY), ("b", Transfer(1, 2, 3)), ("c", PAY)])
    assert ends[0] == ledger.status(7, 1, "linearizable").decision
    assert [type(it) for it in ends[1:]] == [Conflict, Retired]


def test_a_retirement_does_not_hide_the_other_old_copys_pledge(tmp_path: Path) -> None:
    """That copy has paid "b" as number 1, and `Retired` would be a licence to pay it again."""
    ledger: Any = Ledger()
    path, (text, log) = tmp_path / "logbook", old_file("ab")
    path.write_text(text)
    ledger.recover([*log[:3], Entry(wire_request(MARKS + 3, PAY)), log[3]])
    ledger.is_retired = True
    with pytest.raises(LogbookError, match="may have been made"), Logbook(ledger, 7, path) as book:
        book.submit("b", PAY)


def test_a_lost_old_name_is_not_told_of_the_payment_that_took_its_number(tmp_path: Path) -> None:
    ledger: Any = Ledger()
    text, ledger.log = old_file("a")
    (path := tmp_path / "logbook").write_text(text)
    with Logbook(ledger, 7, path) as logbook:
        ledger.recover([])
        with pytest.raises(LogbookError, match="never sent again"):
            logbook.submit("a", PAY)
        with Logbook(ledger, 7, tmp_path / "other") as other:
            other.submit("x", PAY)
        ledger.is_retired = True
        with pytest.raises(LogbookError, match="may have paid it"):
            logbook.submit("a", PAY)


def test_a_lost_old_name_is_paid_once_while_a_shorter_copy_pays_it_too(tmp_path: Path) -> None:
    def race() -> None:
        """The copy pays just after the other file's check has been read."""
        if ledger.reads > reads and not paid:
            ledger.meanwhile = lambda: None
            paid.append(copy.submit("b", PAY))

    ledger: Any = Ledger()
    text, ledger.log = old_file("ab")
    (tmp_path / "own").write_text(text)
    (tmp_path / "copy").write_text(old_file("")[0])
    with Logbook(ledger, 7, tmp_path / "own") as own:
        ledger.recover(ledger.log[:2])
        with Logbook(ledger, 7, tmp_path / "copy") as copy:
            ledger.meanwhile, reads, paid = race, ledger.reads, list[Any]()
            [end] = own.submit_many([("b", PAY)])
    assert isinstance(end, LogbookError) and paid[0].settled
    assert all(request.payment_id for request, *_ in ledger.sent), "the old name was sent"
    assert sum(it.request.transfer.amount for it in ledger.log) == PAY.amount


def test_an_old_payment_may_arrive_after_the_conversion(tmp_path: Path) -> None:
    ledger: Any = Ledger()
    (path := tmp_path / "logbook").write_text(old_file("a")[0])
    *ledger.log, late = old_file("a")[1]
    Logbook(ledger, 7, path).close()
    (copy := tmp_path / "copy").write_text(old_file("x")[0])
    with pytest.raises(LogbookError, match="old copy"):
        Logbook(ledger, 7, copy)
    # The copy that lost is converted before the binding arrives.
    binding = ledger.log.pop()
    Logbook(ledger, 7, copy).close()
    ledger.log += [binding, late]
    with pytest.raises(LogbookError, match="old copy"):
        Logbook(ledger, 7, copy)
    with Logbook(ledger, 7, path) as logbook:
        assert logbook.submit("a", PAY) == ledger.status(7, 1, "linearizable").decision
    ledger.expire()
    with Logbook(ledger, 7, path) as logbook:
        assert logbook.submit("b", PAY).settled


def test_a_conversion_that_a_recovery_overtakes_is_judged_again(tmp_path: Path) -> None:
    """The first read shows no pledge, and the binding is looked up in a log that has one."""
    ledger: Any = Ledger()
    text, ledger.log = old_file("a")
    (path := tmp_path / "logbook").write_text(text)
    kept = [*ledger.log, Entry(wire_request(MARKS + 3, PAY))]
    ledger.meanwhile = lambda: ledger.timeline or ledger.recover(kept)
    with pytest.raises(LogbookError, match="old copy"):
        Logbook(ledger, 7, path)
    assert path.read_text() == text


@pytest.mark.parametrize("then", ["nothing", "retention", "retirement"])
def test_the_fence_of_an_earlier_release_shuts_out_no_equal_copy(tmp_path: Path, then: str) -> None:
    ledger: Any = Ledger()
    text, ledger.log = old_file("a")
    (path := tmp_path / "logbook").write_text(text)
    fence = wire_request(BINDINGS + 2, FENCE)
    fence.payment_id = payment_id_of("fence of logbook 7")
    ledger.log.append(Entry(fence))
    ledger.is_retired = then == "retirement"
    ledger.expired = (then == "retention") * len(ledger.log)
    path.write_text(text)
    Logbook(ledger, 7, path).close()
