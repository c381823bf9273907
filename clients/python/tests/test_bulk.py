"""Many payments and many events at once, on a cluster that requires signatures."""

from pathlib import Path

from cluster import FUNDS, dev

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
