"""Malformed payments among the sound ones of a logbook."""

import uuid
from pathlib import Path

import pytest
from cluster import FUNDS, Dev

from kestrel import Decision, InCurrency, Invalid, Linked, Logbook, Return, Transfer, Withdraw
from kestrel.model import Operation

SOUND, LONG = Transfer(101, 201, 1, "ü" * 32), Transfer(101, 201, 1, "ü" * 32 + "x")
MALFORMED: list[Operation] = [
    LONG,
    Linked((SOUND, LONG)),
    Linked((SOUND,) * 17),
    Withdraw(101, 1, LONG.reference),
    InCurrency("eur", SOUND),
    InCurrency("", SOUND),
    Return(SOUND, 2, str(uuid.UUID(int=1)), ""),
    Return(SOUND, 2, str(uuid.UUID(int=0)), "AC04"),
]


def test_a_malformed_payment_fails_alone_and_takes_no_number(cluster: Dev, tmp_path: Path) -> None:
    with cluster.client(1) as bank, Logbook(bank, 7, tmp_path / "logbook") as logbook:
        for nth, operation in enumerate(MALFORMED):
            with pytest.raises(Invalid):
                bank.pay(uuid.uuid4(), operation)
            bad, good = logbook.submit_many([(f"bad-{nth}", operation), (f"good-{nth}", SOUND)])
            assert isinstance(bad, Invalid) and isinstance(good, Decision), operation
        assert bank.next_seq(7) == len(MALFORMED) + 1
        assert bank.balance(101).balance == FUNDS - len(MALFORMED)
