"""Paying by id, with a bearer key and with a signing key."""

import time
import uuid
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cluster import FUNDS, dev

from kestrel import (
    Conflict,
    Invalid,
    InvalidProof,
    Linked,
    Receipt,
    Transfer,
    Unknown,
    payment_id_of,
)
from kestrel.v1.ledger_pb2 import Cursor, FindPaymentsRequest, FindPaymentsResponse
from kestrel.v1.operation_pb2 import Request

UETR = "eb6305c9-1f7f-49de-aed0-16487c27b42d"


@pytest.mark.parametrize("flags", [[], ["--signed"]])
def test_an_id_is_paid_once_and_its_parties_find_it(tmp_path: Path, flags: list[str]) -> None:
    transfer = Transfer(101, 201, 5, "invoice")
    with (
        dev(tmp_path, 1, *flags) as cluster,
        cluster.client(1) as bank,
        cluster.client(1) as standby,
        cluster.client(2) as payee,
        cluster.client(3) as stranger,
    ):
        assert bank.payment(UETR) is None
        first = bank.pay(UETR, transfer)
        assert first.settled and standby.pay(UETR.upper(), transfer) == first
        with pytest.raises(Conflict, match=UETR):
            standby.pay(uuid.UUID(UETR), Transfer(101, 201, 6))
        with pytest.raises(ValueError):
            bank.pay("invoice-17", transfer)
        linked = bank.pay(payment_id_of("invoice-17"), Linked((transfer, transfer)))
        assert bank.balance(101).balance == FUNDS - 15

        recorded = standby.payment(UETR)
        assert recorded and (recorded.operation, recorded.decision) == (transfer, first)
        assert [it.place for it in payee.find_payments(UETR).entries] == [first.place]
        assert len(payee.find_payments(reference="invoice").entries) == 2
        assert stranger.find_payments(UETR).entries == []

        assert payee.receipt(linked.place).payment_id == payment_id_of("invoice-17")
        text = payee.receipt(first.place).to_json()
        assert Receipt.from_json(text, cluster.profile).payment_id == UETR
        with pytest.raises(InvalidProof):
            Receipt.from_json(text.replace(UETR, payment_id_of("other")), cluster.profile)


@pytest.mark.parametrize("own", [0, 100, 250])
def test_a_search_shows_nothing_of_others_references(tmp_path: Path, own: int) -> None:
    """Neither a full page nor a long scan may end at another member's payment."""

    def pay(member: int, count: int) -> None:
        transfer = Transfer(100 * member + 1, 100 * member + 2, 1, "salary")
        with cluster.client(member) as bank:
            for first in range(0, count, 1000):
                bank.pay_batch([(uuid.uuid4(), transfer) for _ in range(first, count)[:1000]])

    def cursor() -> Cursor:
        request = FindPaymentsRequest(reference="salary")
        return asker._read("Ledger/FindPayments", request, FindPaymentsResponse).next

    with dev(tmp_path, 1) as cluster, cluster.client(1) as asker:
        pay(1, own)
        before = cursor()
        pay(2, 1 if own else 68_000)
        assert cursor() == before
        assert len(asker.find_payments(reference="salary").entries) == own


def test_a_payment_that_is_mistimed_after_a_long_wait_does_not_blame_the_clock(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def date_long_ago(wire: list[Request]) -> None:
        for request in wire:
            request.created_s = int(time.time()) - 3600

    with dev(tmp_path, 1, "--signed") as cluster, cluster.client(1) as bank:
        monkeypatch.setattr(bank, "_date", date_long_ago)
        with pytest.raises(Unknown, match="check your clock"):
            bank.pay(UETR, Transfer(101, 201, 5))
        monkeypatch.setattr("kestrel.client.OUTDATED_AFTER_S", 0.0)
        with pytest.raises(Unknown, match="waited too long"):
            bank.pay(UETR, Transfer(101, 201, 5))


def test_a_since_from_a_fast_clock_is_invalid_if_the_gateway_knows_the_date(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("kestrel.since.LEAD_S_MAX", 7200.0)
    with dev(tmp_path, 1) as cluster, cluster.client(1) as bank, pytest.raises(Invalid):
        bank.pay(UETR, Transfer(101, 201, 5), since=datetime.now(UTC) + timedelta(hours=1))
