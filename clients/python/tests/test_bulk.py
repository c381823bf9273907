"""Many payments and many events at once."""

import subprocess
from pathlib import Path
from typing import Any

from cluster import FUNDS, KESTREL, dev
from forgetful import PAY, Ledger

from kestrel import Accept, Decision, Logbook, Offer, Reject, Transfer, payment_id_of


def test_a_logbook_gives_each_name_of_several_batches_its_own_outcome(tmp_path: Path) -> None:
    count, refused = 8000, {5, 1024, 3000, 7167, 7999}
    payments = [(str(n), Transfer(101, 999 if n in refused else 201, 1)) for n in range(count)]
    with dev(tmp_path, 1, "--signed") as cluster, cluster.client(1) as bank:
        with Logbook(bank, 7, tmp_path / "logbook") as logbook:
            ends = logbook.submit_many(payments)
        is_settled = [isinstance(end, Decision) and end.settled for end in ends]
        assert is_settled == [n not in refused for n in range(count)]
        with Logbook(bank, 7, tmp_path / "logbook") as logbook:
            assert logbook.submit_many(payments) == ends
        assert bank.balance(101).balance == FUNDS - count + len(refused)


def test_a_rate_limit_that_each_batch_can_wait_out_fails_no_name(tmp_path: Path) -> None:
    # The burst lets the rounds grow to 16 batches, which then take 20 s.
    payments = [(str(n), PAY) for n in range(31 * 1024)]
    with dev(tmp_path, 1) as cluster:
        limit = [str(KESTREL), "member", "limits", "1", "--transfers-per-second", "800"]
        subprocess.run(limit, cwd=tmp_path, check=True)
        with cluster.client(1, deadline_s=8) as bank, Logbook(bank, 7, tmp_path / "book") as book:
            ends = book.submit_many(payments)
    assert {str(end) for end in ends if not isinstance(end, Decision)} == set()


def test_a_name_that_one_batch_had_refused_is_not_paid_for_the_next_after_a_recovery(
    tmp_path: Path,
) -> None:
    ledger: Any = Ledger()
    execute = ledger.execute

    def refuse_and_lose_that(request: Any, *rest: int) -> Any:
        ledger.refuses = request.seq == 2048 and not ledger.timeline
        end = execute(request, *rest)
        if ledger.refuses:
            ledger.recover(ledger.log[:-1])
        return end

    ledger.execute = refuse_and_lose_that
    with Logbook(ledger, 7, tmp_path / "logbook") as logbook:
        *_, first, second = logbook.submit_many((str(n), PAY) for n in [*range(2048), 2047])
    assert isinstance(first, Decision) and not first.settled
    assert second == first
    assert [it.request.transfer.amount for it in ledger.log] == [PAY.amount] * 2047 + [0]


def test_the_columns_of_a_feed_hold_the_events_that_a_search_gives_as_rows(tmp_path: Path) -> None:
    references = ["Zoë", "", "rent"]
    ids = [payment_id_of(it) for it in references]
    with (
        dev(tmp_path, 1, "--signed") as cluster,
        cluster.client(1) as payer,
        cluster.client(2) as payee,
    ):
        feed = payee.feed(only_events=True)
        offers = [
            Offer(Transfer(101, 201, n, it), n * 600_000) for n, it in enumerate(references, 1)
        ]
        payer.pay_batch(list(zip(ids, offers, strict=True)))
        payee.answer_batch(
            [Reject(1, ids[0], "AC04"), Accept(1, ids[1]), Reject(1, ids[2], "MS03")]
        )
        rows = [event for id in ids for event in payee.find_payments(id).events]
        events = feed.next_page().events
        while len(events) < 6:
            events += feed.next_page().events
        assert events == sorted(rows, key=lambda it: it.place)
