"""A payment's details, with a bearer key and with a signing key."""

import json
import subprocess
import uuid
from pathlib import Path

import pytest
from cluster import KESTREL, PATIENCE_S, dev

from kestrel import (
    Accept,
    Conflict,
    Decision,
    Hold,
    InCurrency,
    Invalid,
    InvalidProof,
    Linked,
    Offer,
    Payment,
    Receipt,
    Reject,
    Settled,
    Transfer,
    Unknown,
    model,
)
from kestrel.outbox import Outbox
from kestrel.route import Replica

BYTES = bytes(range(256)) * 8
BOTH_KEYS = pytest.mark.parametrize("flags", [[], ["--signed"]])


@BOTH_KEYS
def test_details_reach_the_payee_and_its_receipt(tmp_path: Path, flags: list[str]) -> None:
    id, transfer = uuid.uuid4(), Transfer(101, 201, 100, "r", BYTES)
    with dev(tmp_path, 1, *flags) as cluster, cluster.client(1) as bank, cluster.client(2) as payee:
        made = bank.pay(id, InCurrency("EUR", transfer))
        assert made.settled and bank.pay(id, InCurrency("EUR", transfer)) == made
        with pytest.raises(Conflict):
            bank.pay(id, InCurrency("EUR", Transfer(101, 201, 100, "r", b"other")))
        numbered = bank.submit(7, 1, transfer)
        recorded = bank.status(7, 1)
        assert numbered.settled and recorded and recorded.operation == transfer

        credit = payee.received(id)
        assert credit.details == BYTES and "details" not in repr(credit) + repr(transfer)
        bare = Settled((Payment(Transfer(101, 201, 100, "r"), "EUR"),))
        assert payee.receipt(made.place).fact == bare
        for place in made.place, numbered.place:
            receipt = payee.receipt(place, with_details=True)
            assert receipt.fact == Settled((Payment(transfer, "EUR"),))
            assert bool(receipt.signed_by) == bool(flags)
        for forged in "00", "":
            with pytest.raises(InvalidProof):
                Receipt.from_json(receipt.to_json().replace(BYTES.hex(), forged), cluster.profile)

        assert payee.pay(uuid.uuid4(), credit.returning("AC04", details=b"closed")).settled
        [page] = bank.statement(101, with_details=True, freshness="linearizable")
        assert [it.details for it in page.entries] == [BYTES, BYTES, b"closed"]


@BOTH_KEYS
def test_each_offer_has_its_own_details_and_a_uuid_answers_it(
    tmp_path: Path, flags: list[str]
) -> None:
    offers = {uuid.uuid4(): Transfer(101, 201, 1, "é", it) for it in (b"one", b"", BYTES)}
    with dev(tmp_path, 1, *flags) as cluster, cluster.client(1) as bank, cluster.client(2) as payee:
        start = payee.feed().cursor
        for id, transfer in offers.items():
            assert bank.offer(id, transfer, 1000 * PATIENCE_S).settled
        first, second, third = offers
        ends = payee.answer_batch([Accept(1, first), Reject(1, second, "AC04"), Accept(1, third)])
        assert all(isinstance(it, Decision) and it.settled for it in ends)
        feed, told = payee.feed(start, only_events=True), list[Transfer]()
        while len(told) < 6:
            told += [it.transfer for it in feed.next_page().events]
        assert told == [*offers.values(), *[Transfer(101, 201, 1, "é")] * 3]
        assert payee.find_payments(first).events[0].transfer == offers[first]


def test_a_call_may_have_more_details_than_one_batch(tmp_path: Path) -> None:
    payments = [(uuid.uuid4(), Transfer(101, 201, 1, details=BYTES)) for _ in range(600)]
    with dev(tmp_path, 1, "--signed") as cluster, cluster.client(1) as bank:
        assert all(isinstance(it, Decision) and it.settled for it in bank.pay_batch(payments))
        with pytest.raises(Invalid, match="2048"):
            bank.pay(uuid.uuid4(), Transfer(101, 201, 1, details=BYTES + b"x"))
        transfer = payments[0][1]
        for operation in Linked((transfer, transfer)), Hold(1, transfer, 1000):
            with pytest.raises(Invalid, match="only a transfer"):
                bank.pay(uuid.uuid4(), operation)


def test_details_are_never_sent_to_a_replica_that_would_ignore_them() -> None:
    outbox, gateway = Outbox(), Replica(0, credit=100)
    request = model.wire_request(1, Transfer(101, 201, 1, details=b"x"))
    moved = outbox.add(1, [request])
    assert outbox.next_message(0, gateway) is None
    gateway.takes_details = True
    assert outbox.next_message(0, gateway)
    outbox.recall(gateway)
    new, plain = outbox.add(2, [request]), outbox.add(3, [model.wire_request(1, Transfer(1, 2, 3))])
    message = outbox.next_message(1, Replica(1, credit=100, takes_details=False))
    assert message and [it.id for it in message.batches] == [plain.id]
    assert isinstance(moved.ends[0], Unknown) and isinstance(new.ends[0], Invalid)


def test_a_deadline_is_never_sent_to_a_replica_that_would_ignore_it() -> None:
    outbox, old = Outbox(), Replica(0, credit=100)
    timed = outbox.add(1, [model.wire_request(1, Offer(Transfer(101, 201, 1), 1000, 7))])
    plain = outbox.add(2, [model.wire_request(1, Offer(Transfer(101, 201, 1), 1000))])
    assert outbox.next_message(0, old) is None
    old.takes_deadlines = False
    message = outbox.next_message(0, old)
    assert message and [it.id for it in message.batches] == [plain.id]
    assert old.probation_until > 0 and "rules 5" in timed.obstacle
    message = outbox.next_message(1, Replica(1, credit=100, takes_deadlines=True))
    assert message and [it.id for it in message.batches] == [timed.id]


def test_the_command_line_sends_any_bytes_and_shows_them_as_text(tmp_path: Path) -> None:
    def run(line: str, *more: str, code: int = 0) -> str:
        environment = {"XDG_STATE_HOME": str(tmp_path)}
        words = [str(KESTREL), *line.split(), *more, "--deadline-ms", str(1000 * PATIENCE_S)]
        done = subprocess.run(words, cwd=tmp_path, env=environment, capture_output=True, text=True)
        assert done.returncode == code, done.stderr
        return done.stdout + done.stderr

    (tmp_path / "bytes").write_bytes(BYTES)
    (tmp_path / "long").write_bytes(BYTES + b"x")
    id, payment = uuid.uuid4(), "--from 101 --to 201 --amount 5"
    with dev(tmp_path, 1, "--signed") as cluster, cluster.client(2) as payee:
        assert "at most 2048" in run(f"transfer {payment} --details-file long", code=1)
        run(f"transfer {payment} --id {id} --details-file bytes")
        run(f"transfer {payment} --id {id} --details other", code=4)
        assert payee.received(id).details == BYTES
        assert f"in hexadecimal: {BYTES.hex()}" in run(f"payment {id}")
        run(f"return {id} --reason AC04 --as 2 --details =1+1")
        assert b"=1+1".hex() in run("statement 101 --as 1 --csv --details")

        offer = f"offer make {payment} --lifetime-ms 3600000 --id {uuid.uuid4()} --details"
        text = "Zoë\n9:0 settled\x1b[2J\u202e"
        assert run(offer, text).startswith("offered at")
        answer = json.loads(run(offer, text, "--json"))
        assert answer["verdict"] == "settled"
        receipt = run(f"receipt {answer['height']}:{answer['index']} --details")
        (tmp_path / "receipt").write_text(receipt)
        for line in "feed --as 2", "offer list --as 2 --details", "verify receipt":
            assert "\n  details: Zoë\\u000a9:0 settled\\u001b[2J\\u202e\n" in run(line)
