"""Offers and events, with a bearer key and with a signing key."""

from pathlib import Path

import pytest
from cluster import FUNDS, dev

from kestrel import (
    Event,
    Feed,
    Hold,
    InvalidProof,
    Offered,
    Receipt,
    Settled,
    Transfer,
    Unpaid,
    Withdraw,
    Withdrawn,
    payment_id_of,
)


def events(feed: Feed, count: int) -> list[Event]:
    found: list[Event] = []
    for _ in range(30):
        if len(found) < count:
            found += feed.next_page().events
    return found


@pytest.mark.parametrize("flags", [[], ["--signed"]])
def test_each_end_is_told_and_proved(tmp_path: Path, flags: list[str]) -> None:
    transfer = Transfer(101, 201, 5, "invoice")
    paid, rejected, expired = map(payment_id_of, "abc")
    with dev(tmp_path, 1, *flags) as cluster, cluster.client(1) as bank, cluster.client(2) as payee:
        feed = bank.feed(only_events=True)
        made = bank.offer(paid, transfer, 60_000)
        assert isinstance(payee.receipt(made.place).fact, Offered)
        first = payee.accept(1, paid.upper())
        assert first.settled and payee.accept(1, paid) == first
        assert payee.reject(1, paid, "AC04").refusal == "offer_accepted"
        assert bank.offer(rejected, transfer, 60_000).settled
        assert payee.reject(1, rejected, "AC04").settled
        assert bank.offer(expired, transfer, 1).settled

        ends = events(feed, 3)
        assert [(it.kind, it.payment_id, it.reason, it.transfer) for it in ends] == [
            ("accepted", paid, None, transfer),
            ("rejected", rejected, "AC04", transfer),
            ("expired", expired, None, transfer),
        ]
        receipts = [bank.receipt(it.place) for it in ends]
        assert [type(it.fact) for it in receipts] == [Settled, Unpaid, Unpaid]
        assert [it.payment_id for it in receipts] == [paid, rejected, expired]
        with pytest.raises(InvalidProof):
            Receipt.from_json(receipts[2].to_json().replace("expired", "accepted"), cluster.profile)

        assert bank.submit(1, 1, Withdraw(101, 7, "to RTGS")).settled
        assert bank.submit(1, 2, Hold(9, transfer, 1)).settled
        facts = [type(bank.receipt(it.place).fact) for it in events(feed, 2)]
        assert facts == [Withdrawn, Unpaid]
        assert (bank.balance(101).balance, bank.balance(101).held) == (FUNDS - 12, 0)
