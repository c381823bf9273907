# Verdict: holds (files)
"""Two banks exchange messages for customers behind their settlement accounts.

Promised (docs/files-parties.md): the payee gets each party and text, and can answer with what it got. What does not fit
is refused before anything is sent, other parties under one id are a conflict, and an instant offer lasts seconds.
A payer cannot pass for another bank, or name a customer whom it has not paid.
"""

import json
import uuid
from datetime import UTC, datetime, timedelta
from pathlib import Path

from desk import PATIENT
from files_kit import (
    Office,
    agent,
    credit,
    euros,
    iban,
    interbank,
    pacs_002,
    pacs_004,
    pacs_008,
    pain_001,
    parse,
    tag,
    verdict,
)

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A")
TEXT = (
    tag("UltmtCdtr/Nm", "Zoë &amp; Sons")
    + tag("Purp/Cd", "GDDS")
    + tag("RmtInf", tag("Ustrd", "One") + tag("Ustrd", "Two"))
)
PARTIES = ["Dbtr/Nm", "DbtrAcct/Id/IBAN", "Cdtr/Nm", "CdtrAcct/Id/IBAN", "UltmtCdtr/Nm"]


def message(name: str, id: uuid.UUID, more: str = TEXT) -> str:
    ids = tag("EndToEndId", "E-1") + tag("TxId", id.hex[:8]) + tag("UETR", id)
    transaction = interbank(ids, "5.00", iban(1), "ALPHDEFF", iban(2), "BETANL2A")
    return pacs_008(name, [transaction.replace("</CdtTrfTxInf>", f"{more}</CdtTrfTxInf>")])


def texts(xml: str, paths: list[str]) -> list[list[str | None]]:
    root = parse(xml.replace("<Pty>", "").replace("</Pty>", ""))
    return [[it.text for it in root.iterfind(f".//{path}")] for path in paths]


def lifetime_ms(id: uuid.UUID) -> int:
    return office.ask(f"payment {id}", 2)["events"][0]["event"]["lifetime_ms"]


office.sent("offer", sent := message("1", first := uuid.uuid4()), 1)
paths = [*PARTIES, "DbtrAgt/*/BICFI", "CdtrAgt/*/BICFI", "Purp/Cd", "Ustrd", "EndToEndId", "TxId", "UETR"]
got = office.run(f"file incoming {first} {PATIENT}", 2)
assert texts(got, paths) == texts(sent, paths) and "SplmtryData" not in got and "CdtDtTm" not in got, got
listed = json.loads(office.run(f"offer list --details --json {PATIENT}", 2).splitlines()[0])
assert json.loads(bytes.fromhex(listed["details"]))["Cdtr"] == {"Nm": "Example Mill"}
assert "Zoë & Sons" in office.run(f"feed {PATIENT}", 2) and "settled" not in office.run(f"payment {first} {PATIENT}", 1)
assert "Zoë" not in office.run(f"payment {first} {PATIENT}", 3) and lifetime_ms(first) == 3_600_000
office.sent("answer", pacs_002("2", [tag("OrgnlUETR", first) + tag("TxSts", "ACCP")]), 2)
for account, member in (101, 1), (201, 2):
    assert texts(office.run(f"file statement {account} {PATIENT}", member), paths) == texts(sent, paths)

# Another message may repeat the transaction, but not change its parties.
assert "settled: 1" in office.sent("again", message("3", first), 1)
assert office.send("changed", sent.replace("Example Mill", "Example Forge"), 1)[0] == 4

# A payment with no id of its own can be returned by the TxId that its payee was given.
office.sent("bill", bill := pain_001("4", iban(3), "ALPHDEFF", [credit("2.00", iban(4), "BETANL2A", rest=TEXT)]), 1)
office.run(f"file incoming --into inbox {PATIENT}", 2)
[offered], [settled] = (list(Path("inbox").glob(f"*.{kind}.xml")) for kind in ("offered", "settled"))
assert offered.read_text().strip() == got.strip() and texts(settled.read_text(), PARTIES) == texts(bill, PARTIES)
[[name]] = texts(settled.read_text(), ["TxId"])
reason = tag("RtrRsnInf", tag("Rsn/Cd", "AC04") + tag("AddtlInf", "Closed"))
chain = tag("RtrChain", tag("Dbtr/Pty/Nm", "Example Mill") + tag("Cdtr/Pty/Nm", "Example Bakery"))
back = pacs_004(
    "5", [tag("RtrId", "R-1") + tag("OrgnlTxId", name) + euros("RtrdIntrBkSttlmAmt", "2.00") + chain + reason]
)
office.sent("return", back, 2)
office.run(f"file incoming --into returns {PATIENT}", 1)
[returned], paths = Path("returns").iterdir(), ["RtrId", "OrgnlTxId", "Dbtr/Nm", "Cdtr/Nm", "Rsn/Cd", "AddtlInf"]
assert texts(returned.read_text(), paths) == texts(back, paths)

long = message("6", uuid.uuid4(), tag("RmtInf", tag("Ustrd", "x" * 140) * 15))
code, said = office.send("long", long, 1, "--settle")
assert code == 1 and "line 3" in said and "--without-details" in said and office.gained(201) == 500
assert office.attempt("file check long", 1)[0] == 1
office.sent("long", long, 1, "--settle --without-details")
assert "earlier run" in office.sent("long", long, 1, "--settle")

instant = tag("PmtTpInf/LclInstrm/Cd", "INST")
office.sent("instant", message("7", id := uuid.uuid4(), instant), 1)
assert lifetime_ms(id) == 20_000
stale = message(
    "8", id := uuid.uuid4(), instant + tag("AccptncDtTm", (datetime.now(UTC) - timedelta(hours=2)).isoformat())
)
code, said = office.send("stale", stale, 1)
assert code == 1 and "--lifetime-ms" in said
office.sent("stale", stale, 1, "--lifetime-ms 3000000")
assert lifetime_ms(id) == 3_000_000 and "offered: 1" in office.sent("stale", stale, 1)

# Member 3 offers under the UETR that member 1 has paid, and names that bank and a customer whom it does not pay.
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"2,203,{iban(203)},")
forged = {"$iso20022": 1, "DbtrAgt": {"FinInstnId": {"BICFI": "ALPHDEFF"}}, "CdtrAcct": {"Id": {"IBAN": iban(203)}}}
Path("forged").write_text(json.dumps(forged))
offer = "offer make --from 301 --to 202 --amount 500 --lifetime-ms 3600000"
office.run(f"{offer} --id {first} --details-file forged {PATIENT}", 3)
got = office.run(f"file incoming {first} --payer 3 {PATIENT}", 2)
paths = ["DbtrAgt//BICFI", "DbtrAgt//MmbId", "CdtrAcct//IBAN", "CdtrAcct//Othr/Id", "CdtrAgtAcct//Othr/Id", "Text"]
assert texts(got, paths) == [[], ["3"], [], [], ["202"], [json.dumps(forged)]], got
accept = tag("OrgnlUETR", first) + tag("TxSts", "ACCP")
assert (
    office.send("no", pacs_002("9", [accept + tag("OrgnlTxRef", agent("DbtrAgt", "ALPHDEFF"))]), 2, "--payer 3")[0] == 1
)
office.sent("yes", pacs_002("9", [accept + tag("OrgnlTxRef", agent("DbtrAgt", 3))]), 2)
assert office.gained(301) == -500 and texts(office.run(f"file statement 202 {PATIENT}", 2), ["IBAN"]) == [[]]
Path("forged").write_text(json.dumps({"$iso20022": 1, "CdtrAcct": {"Id": {"IBAN": iban(9)}}}))
office.run(f"transfer --from 301 --to 203 --amount 1 --id {id} --details-file forged {PATIENT}", 3)
got = office.run(f"file incoming {id} --payer 3 {PATIENT}", 2)
assert texts(got, ["CdtrAcct//IBAN", "CdtrAgtAcct//Othr/Id"]) == [[], ["203"]], got
verdict(office.gained(201) != 1000 and f"the payee has gained {office.gained(201)}")
