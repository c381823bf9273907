"""What `POST /v1/messages` pays, and what it refuses."""

import os
import socket
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

from banks import (
    IBANS,
    Connector,
    balance,
    connector,
    element,
    eventually,
    fresh,
    kestrel,
    pacs_002,
    pacs_004,
    pacs_008,
    payment,
)
from cluster import FUNDS, PATIENCE_S, dev
from kestrel import Client, InCurrency, Profile, Transfer, payment_id_of


def send_file(home: Path, message: str, options: str = "", code: int = 0) -> str:
    (home / "message.xml").write_text(message)
    return kestrel(home, f"file send message.xml {options}", code=code)


def test_a_message_that_is_sent_both_ways_is_paid_once(home: Path, payer: Connector) -> None:
    forms: list[dict[str, None]] = [{}, {"UETR": None}, {"TxId": None}, {"UETR": None, "TxId": None}]
    for without in forms:
        first, second = pacs_008(**without), pacs_008(**without)
        assert payer.send(first, "settle").status == "settled"
        assert "not applied again: 1" in send_file(home, first, "--settle")
        send_file(home, second, "--settle")
        assert payer.send(second, "settle").status == "settled"
    assert balance(home, 201) == FUNDS + 8 * 12_500


def test_a_copy_with_some_new_ids_is_a_conflict_either_way(home: Path, payer: Connector) -> None:
    for kept in "MsgId", "TxId":
        first, second = pacs_008(), pacs_008()
        assert payer.send(first, "settle").status == "settled"
        send_file(home, second, "--settle")
        for original in first, second:
            answer = payer.send(pacs_008(**{kept: element(original, kept)}), "settle")
            assert (answer.code, answer.status, answer.find("Cd")) == (409, "conflict", "AM05")
            send_file(home, pacs_008(**{kept: element(original, kept)}), "--settle", code=4)
    assert balance(home, 201) == FUNDS + 4 * 12_500


def test_of_copies_that_race_through_two_connectors_one_is_paid(home: Path, payer: Connector) -> None:
    with connector(home, 1) as second, ThreadPoolExecutor(8) as pool:
        for kept in ["MsgId", "TxId"] * 5:
            name = fresh()
            copies = [(it, pacs_008(**{kept: name})) for it in [payer, second] * 4]
            statuses = pool.map(lambda copy: copy[0].send(copy[1], "settle").status, copies)
            assert sorted(map(str, statuses)) == ["conflict"] * 7 + ["settled"]
    assert balance(home, 201) == FUNDS + 10 * 12_500


def test_json_shares_its_ids_with_messages(home: Path, payer: Connector, payee: Connector) -> None:
    by_name, by_uetr = payment("transfer", id="TX-7"), payment("transfer")
    for _ in range(2):
        assert [it["status"] for it in payer.send([by_name, by_uetr]).json()] == ["settled", "settled"]
    for message in pacs_008(TxId="TX-7"), pacs_008(TxId="TX-7", UETR=None), pacs_008(UETR=by_uetr["id"]):
        assert payer.send(message, "settle").code == 409
    assert payer.send(by_name | {"amount": "2.00"}).code == 409
    refund = {"type": "return", "id": "R-1", "payment": by_uetr["id"], "payer": 1, "amount": "0.25", "currency": "EUR"}
    for _ in range(2):
        assert payee.send(refund | {"instructed": by_uetr["instructed"]}).status == "settled"
    assert payee.send(pacs_004(by_uetr["id"], "0.25", "R-1")).code == 409
    assert balance(home, 201) == FUNDS + 175


def test_a_repeat_tells_how_the_offer_has_ended(payer: Connector, payee: Connector) -> None:
    message, instruction = pacs_008(), payment()
    assert [payer.send(it).status for it in (message, instruction, message, instruction)] == ["offered"] * 4
    names = f"<OrgnlUETR>{element(message, 'UETR')}</OrgnlUETR>"
    payee.wait_for("incoming.offered", instruction["id"])
    wrong = '<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">1.25</IntrBkSttlmAmt></OrgnlTxRef>'
    for query in "payer=1", "":
        assert "125.00 EUR" in payee.send(pacs_002(names, "<TxSts>ACCP</TxSts>" + wrong), query).json()["error"]
    assert payee.send(pacs_002(names)).find("TxSts") == "ACSC"
    assert payee.send({"type": "reject", "id": instruction["id"], "payer": "1", "reason": "AC04"}).status == "rejected"
    payer.kill()
    payer.start()
    assert (payer.send(message).find("TxSts"), payer.send(instruction).json()["reason"]) == ("ACSC", "AC04")
    assert payee.send({"type": "accept", "id": instruction["id"], "payer": 1}).json()["refusal"] == "offer_rejected"
    assert payee.send({"type": "accept", "id": "never offered", "payer": 1}).code == 409


def test_an_instant_payment_whose_time_is_up_is_refused_for_good(home: Path, payer: Connector) -> None:
    late = payment(instructed=(datetime.now(UTC) - timedelta(minutes=1)).isoformat(), lifetime_ms=20_000)
    first = payer.send(late).json()
    assert (first["status"], first["reason"]) == ("refused", "AB05")
    # As an attempt that was still on its way would arrive.
    assert payer.send(late | {"lifetime_ms": 3_600_000}).json() == payer.send(late).json() == first
    made = late | {"id": "made in time"}
    assert payer.send(made | {"lifetime_ms": 3_600_000}).status == payer.send(made).status == "offered"


def test_nothing_is_paid_again_once_the_ledger_has_forgotten_it(tmp_path: Path) -> None:
    parties = {"debtor": {"account": "101"}, "creditor": {"account": "201"}}
    with dev(tmp_path, 1), connector(tmp_path, 1) as payer:
        (tmp_path / "kestrel-dev/directory.csv").write_text(
            f"member,account,iban\n1,101,{IBANS[1]}\n2,201,{IBANS[2]}\n"
        )
        payer.kill()
        payer.start()
        message, instruction = pacs_008(), payment("transfer", **parties)
        assert payer.send(message, "settle").status == payer.send(instruction).status == "settled"
        cursor = payer.so_far()[0].cursor
        newest = payer.send(payment("transfer", **parties)).json()["place"].split(":")[0]
        kestrel(tmp_path, f"floor raise --to {newest} --give-up 1-{int(newest) - 1}")
        eventually(lambda: payer.ask("GET", f"/v1/messages?follow=false&cursor={cursor}").code == 410)
        for is_restarted in False, True:
            # The ledger's table of ids may still know the outcome.
            assert payer.send(message, "settle").code in ([409] if is_restarted else [200, 409])
            payer.send(instruction)
            assert payer.send(pacs_008(), "settle").status == "settled"
            payer.kill()
            payer.start()
        assert balance(tmp_path, 201) == FUNDS + 3 * 12_500 + 200


def test_messages_read_alike_however_they_were_saved(home: Path, payer: Connector) -> None:
    message = pacs_008()
    document = message.partition("?>")[2]
    header = '<AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><BizMsgIdr>1</BizMsgIdr></AppHdr>'
    saved = [
        message.encode("utf-8-sig"),
        message.replace("UTF-8", "UTF-16").encode("utf-16"),
        message.replace("UTF-8", "ISO-8859-1").encode("latin-1"),
        message.replace("\n", "\r\n").encode(),
        f"\n<Envelope>{header}{document}</Envelope>".encode(),
        f"{message.partition('?>')[0]}?>{header}{document}".encode(),
    ]
    places = {payer.send(it, "settle").find("ClrSysRef") for it in [message.encode(), *saved]}
    assert len(places) == 1 and balance(home, 201) == FUNDS + 12_500


def test_bad_input_is_refused_with_its_cause(home: Path, payer: Connector) -> None:
    future = (datetime.now(UTC) + timedelta(days=2)).isoformat()
    for message, query, code, cause in [
        ("", "", 400, "neither"),
        ("to,amount\n201,1\n", "", 400, "neither"),
        (pacs_008()[:-40], "", 400, "malformed"),
        ("<a>" * 100_000, "", 400, "malformed"),
        ("[" * 100_000, "", 400, "not an instruction"),
        (pacs_008(IntrBkSttlmAmt="1.005"), "", 400, "IntrBkSttlmAmt"),
        (pacs_008(Ustrd="x" * 3000), "", 422, "2048"),
        (pacs_008(CreDtTm=future), "", 422, "future"),
        (pacs_008(), "setle", 400, "setle"),
        (pacs_008(), "lifetime-ms=0", 400, "lifetime-ms"),
        (payment(), "settle", 400, "ISO 20022"),
        (payment(amount=1.0), "", 400, "string"),
        (payment(amount="0"), "", 400, "zero"),
        (payment(currency="USD"), "", 422, "holds EUR"),
        (payment(instructed="2027-01-08T09:00:00"), "", 400, "offset"),
        (payment(instructed=future), "", 422, "future"),
        (payment(id="x" * 36), "", 400, "35 characters"),
        (payment(lifetime=5), "", 400, "lifetime"),
        (payment(debtor={"account": "202"}), "", 422, "no account 202"),
        (payment(creditor={"account": "NL92ABNA0417164300", "bic": "GAMMFRPP"}), "", 400, "check digits"),
        (payment(creditor={"bic": "NONEDEFF"}), "", 400, "NONEDEFF"),
        ([payment("transfer")] * 10_001, "", 413, "10000"),
        (b" " * (17 << 20), "", 413, "16 MiB"),
    ]:
        answer = payer.send(message, query)
        assert (answer.code, cause in answer.json()["error"]) == (code, True), answer.text
    unread = payer.send([payment(amount="x")])
    assert unread.code == 422 and "amount" in unread.json()[0]["explanation"]
    assert payer.ask("POST", "/v1/messages", iter([b" " * (1 << 20)] * 17)).code == 413
    assert payer.so_far() == [] and balance(home, 101) == FUNDS


def test_only_the_token_opens_it_and_only_on_loopback(home: Path, payer: Connector) -> None:
    for token in "", "Bearer", "Bearer " + payer.token[:-1], "Basic " + payer.token:
        assert payer.ask("POST", "/v1/messages", pacs_008().encode(), authorization=token).code == 401
        assert payer.ask("GET", "/v1/messages", authorization=token).code == 401
    assert payer.token_file.stat().st_mode & 0o777 == 0o600
    with socket.create_connection(("127.0.0.1", payer.port), timeout=120) as stranger:
        assert stranger.recv(1) == b""
    assert "loopback" in kestrel(home, "connect --listen 0.0.0.0:0", code=78)
    os.chmod(payer.token_file, 0o644)
    assert "chmod" in kestrel(home, "connect --listen 127.0.0.1:0", code=78)
    os.chmod(payer.token_file, 0o600)
    payer.token_file.write_text("short")
    assert "at least 16" in kestrel(home, "connect --listen 127.0.0.1:0", code=78)


def test_health_and_metrics_follow_the_ledger(tmp_path: Path) -> None:
    with dev(tmp_path, 1):
        payer = Connector(tmp_path, 1)
        eventually(lambda: payer.ask("GET", "/readyz", authorization="").code == 200)
        payer.send(payment(id=str(uuid.uuid4()), debtor={"account": "101"}, creditor={"account": "201"}))
    try:
        eventually(lambda: payer.ask("GET", "/readyz").code == 503)
        assert payer.ask("GET", "/healthz", authorization="").code == 200
        metrics = payer.ask("GET", "/metrics", authorization="").text.splitlines()
        assert {'kestrel_connect_transactions_total{status="offered"} 1', "kestrel_connect_ready 0"} <= set(metrics)
        payer.process.terminate()
        assert payer.process.wait(120) == 0
    finally:
        payer.kill()


def test_a_copy_of_an_unclaimed_payment_is_not_paid_after_a_restart(home: Path, payer: Connector) -> None:
    """A program pays as the command of release 0.2.0 did, and then the connector's record of a clear span follows."""
    dated = f"</IntrBkSttlmAmt><IntrBkSttlmDt>{(datetime.now(UTC) - timedelta(days=1)).date()}</IntrBkSttlmDt>"
    profile, key = Profile.load(home / "kestrel-dev/cluster.toml"), (home / "kestrel-dev/keys/member-1.key").read_text()
    with Client(profile, key, PATIENCE_S) as program:
        paid = program.pay(uuid.uuid4(), InCurrency("EUR", Transfer(101, 201, 12_500, "LEASE")))
        for _ in range(300):
            last = program.pay(uuid.uuid4(), Transfer(101, 301, 1))
        start, end = paid.place.height + 1, last.place.height
        program.pay(payment_id_of(f"clear\0{start}\0{end}"), Transfer(0, 0, 0, f"clear {start} {end}"))
    payer.kill()
    payer.start()
    for reference, status in ("LEASE", "conflict"), ("RENT", "settled"):
        assert payer.send(pacs_008(EndToEndId=reference).replace("</IntrBkSttlmAmt>", dated), "settle").status == status
    assert balance(home, 201) == FUNDS + 2 * 12_500


def test_the_ledgers_directory_finds_a_payee_by_its_bic(tmp_path: Path) -> None:
    def message() -> str:
        text = pacs_008().replace(f"<IBAN>{IBANS[1]}</IBAN>", "<Othr><Id>101</Id></Othr>")
        return text.replace("<ClrSysMmbId><MmbId>2</MmbId></ClrSysMmbId>", "<BICFI>BETANL2AXXX</BICFI>")

    with dev(tmp_path, 1), connector(tmp_path, 1) as payer:
        assert "BETANL2A" in payer.send(message(), "settle").json()["error"]
        kestrel(tmp_path, "member bic 2 BETANL2A --account 203")
        eventually(lambda: payer.send(message(), "settle").status == "settled")
        send_file(tmp_path, message(), "--settle")
        kestrel(tmp_path, "file check message.xml")
        assert payer.send(payment("transfer", debtor={"account": "101"}, creditor={"bic": "BETANL2A123"})).code == 200
        (tmp_path / "kestrel-dev/directory.csv").write_text("member,account,bic\n3,301,BETANL2A\n")
        assert "the ledger gives it to member 2" in send_file(tmp_path, message(), "--settle", code=1)
        assert balance(tmp_path, 203) == FUNDS + 2 * 12_500 + 100
