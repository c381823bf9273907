"""Recalls, their refusals, and requests for a status."""

import json
from pathlib import Path

from banks import Connector, camt_029, element, fresh, kestrel, now, pacs_002, pacs_008, payment
from cluster import ROOT

UETR = "<OrgnlUETR>7f0c1a52-3b1e-4c7d-9a55-0d2f6e8b4c11</OrgnlUETR>"
RECALL = (ROOT / "docs/files/camt.056.xml").read_text()


def pacs_028(*transactions: str) -> str:
    listed = "".join(f"<TxInf>{it}</TxInf>" for it in transactions)
    return f"<Document><FIToFIPmtStsReq><GrpHdr><MsgId>{fresh()}</MsgId></GrpHdr>{listed}</FIToFIPmtStsReq></Document>"


def test_a_recall_and_its_refusal_arrive_once(home: Path, payer: Connector, payee: Connector) -> None:
    message = pacs_008(UETR=None)
    assert payer.send(message, "settle").status == "settled"
    recall = RECALL.replace(UETR, f"<OrgnlTxId>{element(message, 'TxId')}</OrgnlTxId>")
    for copy in recall, recall.replace("ALPHA-0004", "ALPHA-0005"):
        answer = payer.send(copy)
        assert (answer.code, answer.status, answer.find("TxSts")) == (200, "notified", "RCVD")
    (home / "recall.xml").write_text(recall)
    assert "not applied again: 1" in kestrel(home, "file send recall.xml")
    assert payer.send(recall.replace("DUPL", "FRAD")).code == 409
    assert "no payment" in payee.send(recall).json()["error"]
    assert "name that bank" in payer.send(recall.replace("BETANL2A", "NONEDEFF")).json()["error"]

    [_, told] = payee.so_far()
    assert told.kind == "incoming.recall"
    stated = [element(told.data, it) for it in ("CxlId", "OrgnlTxId", "Cd", "AddtlInf", "MmbId")]
    assert stated == ["RECALL-0001", element(message, "TxId"), "DUPL", "Sent twice", "1"]
    named = json.loads(payee.so_far("format=json")[1].data)["payment"]
    assert "pacs.004" in payee.send(camt_029(named, "NO-1").replace("RJCR", "ACCR")).json()["error"]
    assert payee.send(camt_029(named, "NO-1")).status == "notified"
    refusal = {"type": "refuse_recall", "id": "NO-2", "instructed": now(), "payment": named, "text": "Spent"}
    assert payee.send(refusal).status == "notified"
    first, second = (it for it in payer.so_far() if it.kind == "outgoing.recall_refusal")
    assert [element(first.data, it) for it in ("CxlStsId", "TxCxlSts", "Prtry")] == ["NO-1", "RJCR", "AM04"]
    assert element(second.data, "AddtlInf") == "Spent"


def test_a_recall_cannot_name_another_payer_or_payment(home: Path, payer: Connector, payee: Connector) -> None:
    paid = payment("transfer")
    payer.send(paid)
    forged = {
        "$iso20022": 1,
        "OrgnlUETR": "7f0c1a52-3b1e-4c7d-9a55-0d2f6e8b4c11",
        "OrgnlTxRef": {"DbtrAgt": {"FinInstnId": {"BICFI": "GAMMFRPP"}}},
        "CxlRsnInf": {"Rsn": {"Cd": "FRAD"}, "AddtlInf": [{}]},
        "Case": 7,
    }
    for details in json.dumps(forged), json.dumps(forged | {"OrgnlTxRef": [1], "CxlRsnInf": []}), "\x01":
        kestrel(home, f"notice recall {paid['id']} --to 2 --reason DUPL --details", details)
    kestrel(home, f"notice ask {paid['id']} --to 2 --details Where")
    _, *recalls, question = payee.so_far()
    assert len(recalls) == 3
    for told in recalls:
        stated = [element(told.data, it) for it in ("OrgnlUETR", "DbtrAgt//{*}MmbId", "Cd")]
        assert stated == [paid["id"], "1", "DUPL"] and "SplmtryData" in told.data
    assert (question.kind, json.loads(question.data)["details_hex"]) == ("incoming.inquiry", b"Where".hex())


def test_the_ledger_answers_a_request_for_a_status(home: Path, payer: Connector, payee: Connector) -> None:
    opened, accepted, rejected, settled, refused = (
        payment(),
        payment(),
        payment(),
        payment("transfer"),
        payment(amount="99999999.00"),
    )
    names = [f"<OrgnlUETR>{it['id']}</OrgnlUETR>" for it in (opened, accepted, rejected, settled, refused)]
    payer.send([opened, accepted, rejected, settled, refused])
    payee.send(pacs_002(names[1]))
    payee.send(pacs_002(names[2], "<TxSts>RJCT</TxSts>"))
    before = payer.so_far()
    for bank, code, last in (payer, 200, "refused"), (payee, 404, "unknown"):
        answer = bank.send(pacs_028(*names), "format=json")
        assert [it["status"] for it in answer.json()] == ["offered", "settled", "rejected", "settled", last]
        assert answer.code == code
    assert [payer.send(pacs_028(it)).find("TxSts") for it in [*names[:3], UETR]] == ["PDNG", "ACSC", "RJCT", "PDNG"]
    assert payer.so_far() == before
    of_recall = "<OrgnlGrpInf><OrgnlMsgId>1</OrgnlMsgId><OrgnlMsgNmId>camt.056.001.08</OrgnlMsgNmId></OrgnlGrpInf>"
    assert payer.send(pacs_028(of_recall + names[1])).code == 400

    kestrel(home, f"transfer --from 301 --to 201 --amount 1 --as 3 --id {opened['id']}")
    assert "both used" in payee.send({"type": "status", "id": opened["id"]}).json()["error"]
    assert payee.send({"type": "status", "id": opened["id"], "payer": 1}).status == "offered"
