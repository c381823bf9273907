"""What `GET /v1/messages` tells."""

import json
from contextlib import ExitStack
from pathlib import Path

from banks import IBANS, Connector, element, eventually, kestrel, pacs_002, pacs_004, pacs_008, payment
from cluster import PATIENCE_S
from kestrel import Client, Linked, Profile, Transfer, payment_id_of


def test_both_banks_are_told_all_and_any_cursor_resumes(home: Path, payer: Connector, payee: Connector) -> None:
    paid, refused = pacs_008(), pacs_008(UETR=None)
    uetr, name = element(paid, "UETR"), element(refused, "TxId")
    assert payer.send(paid).status == payer.send(refused).status == "offered"
    payee.send(pacs_002(f"<OrgnlUETR>{uetr}</OrgnlUETR>"))
    payee.send(pacs_002(f"<OrgnlTxId>{name}</OrgnlTxId>", "<TxSts>RJCT</TxSts>"))
    payee.send(pacs_004(uetr, "5.00", "R-1"))
    payer.send(payment(amount="99999999.00"))
    payer.send(payment("transfer", text="Line 1\nid: 0:0\n\n<&>"))
    kestrel(home, "offer make --from 101 --to 102 --amount 1 --lifetime-ms 1")
    payer.wait_for("outgoing.expired", "AB05")
    profile, key = Profile.load(home / "kestrel-dev/cluster.toml"), (home / "kestrel-dev/keys/member-3.key").read_text()
    with Client(profile, key, PATIENCE_S) as third:
        legs = Linked(tuple(Transfer(301, to, 7) for to in (201, 202, 203)))
        assert third.pay(payment_id_of("legs"), legs).settled

    expected = {
        1: "outgoing.accepted outgoing.rejected incoming.returned outgoing.refused outgoing.settled "
        "incoming.offered incoming.expired outgoing.expired",
        2: "incoming.offered incoming.offered incoming.accepted incoming.rejected outgoing.returned"
        + " incoming.settled" * 4,
    }
    for member, bank in (1, payer), (2, payee):
        for form in "format=iso", "format=json":
            events = bank.so_far(form)
            assert [it.kind for it in events] == expected[member].split()
            for nth, event in enumerate(events):
                # A new process knows no offer, and must look its names up.
                bank.kill()
                bank.start()
                assert bank.so_far(f"{form}&cursor={event.cursor}") == events[nth + 1 :]
            assert bank.so_far(f"{form}&cursor=earliest", last_event_id=events[0].cursor) == events[1:]

    accepted, rejected = (it.data for it in payer.so_far()[:2])
    assert [element(accepted, it) for it in ("OrgnlMsgId", "OrgnlUETR", "TxSts")] == [
        element(paid, "MsgId"),
        uetr,
        "ACSC",
    ]
    assert [element(rejected, it) for it in ("OrgnlTxId", "TxSts", "Cd")] == [name, "RJCT", "MS03"]
    assert element(payee.so_far()[5].data, "Ustrd") == "Line 1\nid: 0:0\n\n<&>"
    offered = json.loads(payee.so_far("format=json")[0].data)
    assert {it: offered[it] for it in ("id", "payer", "amount", "text", "creditor")} == {
        "id": uetr,
        "payer": "1",
        "amount": "125.00",
        "text": "Invoice 17",
        "creditor": {"name": "Example Mill & Sons", "account": IBANS[2]},
    }


def test_json_does_not_pass_on_a_false_payee(home: Path, payee: Connector) -> None:
    forged = json.dumps({"$iso20022": 1, "CdtrAcct": {"Id": {"IBAN": IBANS[2]}}})
    kestrel(home, "transfer --from 101 --to 202 --amount 1 --details", forged)
    [told] = (json.loads(it.data) for it in payee.so_far("format=json"))
    assert (told["creditor"], told["to"]) == ({}, "202")
    assert told["transaction"]["SplmtryData"]["Envlp"]["Details"]["Text"] == forged


def test_a_reader_that_stops_holds_up_nobody_and_loses_nothing(payer: Connector, payee: Connector) -> None:
    stopped = payee.events("format=json")
    next(stopped)
    sent = [payment("transfer", amount="0.01", text="x" * 1400) for _ in range(20_000)]
    for half in sent[:10_000], sent[10_000:]:
        for start in 0, 5_000:
            assert payer.send(half[start : start + 5_000]).status == "settled"
    assert len(payee.so_far()) == len(sent)
    told = (json.loads(it.data)["id"] for it in stopped if it.kind)
    assert sorted(next(told) for _ in sent) == sorted(it["id"] for it in sent)


def test_bad_cursors_and_too_many_readers_are_refused(payee: Connector) -> None:
    for query, code in ("cursor=7", 400), ("cursor=1:2:3", 400), ("format=csv", 400), ("cursor=1:99999999999", 409):
        assert payee.ask("GET", f"/v1/messages?follow=false&{query}").code == code, query
    eventually(lambda: "kestrel_connect_readers 0" in payee.ask("GET", "/metrics").text)
    with ExitStack() as readers:
        assert {readers.enter_context(payee.open("GET", "/v1/messages")).status for _ in range(8)} == {200}
        assert payee.ask("GET", "/v1/messages").code == 503
    eventually(lambda: "kestrel_connect_readers 0" in payee.ask("GET", "/metrics").text)
