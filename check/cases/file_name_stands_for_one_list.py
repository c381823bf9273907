# Verdict: holds (files)
"""What a name and a TxId bind, when runs race and when customers share a MsgId.

Promised (docs/files.md): runs of one new file all succeed, and of rival files under one name only one is paid. A repeat
needs no total. Another customer's message is renamed once. A TxId is used once, with or without a UETR.
"""

import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from desk import PATIENT
from files_kit import Office, credit, interbank, pacs_008, pain_001, parse, tag, verdict

office, faults = Office(replicas=1).open(), []
office.means_copies = True


def table(payee: int, text: str) -> str:
    return "from,to,amount,reference\n" + "".join(f"101,{payee},1.00,{text}{nth}\n" for nth in range(40))


def race(name: str, tables: list[str]) -> list[int]:
    def send(nth: int) -> int:
        return office.send(f"{nth}.csv", tables[nth], 1, f"--message-id {name}")[0]

    with ThreadPoolExecutor(len(tables)) as pool:
        return sorted(pool.map(send, range(len(tables))))


for nth in range(5):
    faults.append(any(codes := race(f"same-{nth}", [table(201, "")] * 4)) and f"equal runs exit with {codes}")
    codes = race(f"rival-{nth}", [table(202, it) for it in "abcd"])
    faults.append(codes != [0, 4, 4, 4] and f"rival runs exit with {codes}")
faults.append((office.gained(201), office.gained(202)) != (20_000, 20_000) and "the races did not pay once")

Path("again.csv").write_text(table(201, ""))
office.run(f"file send again.csv --message-id same-0 {PATIENT}", 1)
Path("again.csv").write_text(table(201, "") + "101,201,2.00,\n")
assert "--total" in office.run(f"file send again.csv --message-id same-0 {PATIENT}", 1, exits=1)

first, second = (
    pain_001("1", payer, None, [credit("1.00", 203).replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")])
    for payer in (101, 102)
)
runs = [(first, ""), (second, ""), (second, "--message-id a"), (second, "--message-id b"), (first, "--message-id c")]
codes = [office.send("file", message, 1, options)[0] for message, options in runs]
faults.append((codes, office.gained(203)) != ([0, 4, 0, 4, 4], 200) and f"two customers' messages exit with {codes}")

# A bank's message that has lost its first payer, and whose UETRs are drawn again, is no other customer's.
codes = []
for payers, options in ((101, 102), ""), ((102,), ""), ((102,), "--message-id other"):
    rows = [interbank(tag("UETR", uuid.uuid4()), "1.00", payer, 1, 205, 2) for payer in payers]
    codes.append(office.send("file", pacs_008("OUT", rows), 1, f"--settle {options}")[0])
faults.append((codes, office.gained(205)) != ([0, 4, 4], 200) and f"a bank's changed message exits with {codes}")

with_uetr, told = tag("TxId", "T") + tag("UETR", uuid.uuid4()), []
for nth, ids in enumerate([with_uetr, with_uetr, tag("TxId", "T"), tag("TxId", "T") + tag("UETR", uuid.uuid4())]):
    office.send("file", pacs_008(f"M{nth}", [interbank(ids, "1.00", 101, 1, 204, 2)]), 1, "--settle --report r.xml")
    told.append(parse(Path("r.xml").read_text()).findtext(".//TxSts"))
verdict(*faults, (told, office.gained(204)) != (["ACSC"] * 2 + ["PDNG"] * 2, 100) and f"one TxId is {told}")
