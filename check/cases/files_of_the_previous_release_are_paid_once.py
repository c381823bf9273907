# Verdict: holds (files)
"""The real program of 0.2.0 pays files, wholly and in part. This build sends them again, as they were and changed.

Promised (docs/files.md): a second run pays exactly the unpaid rows, whichever release made the first. One that could
pay a row twice is refused. KESTREL_0_2 names the program of 0.2.0.
"""

import os
import time
from pathlib import Path

from desk import PATIENT
from files_kit import Office, credit, euros, iban, interbank, pacs_002, pacs_004, pacs_008, pain_001, tag, verdict

PREVIOUS = Path(os.environ["KESTREL_0_2"]).resolve()
BANKS = ["1,101,,ALPHDEFF", "2,201,,BETANL2A", f"2,202,{iban(202)},BETANL2A", f"1,102,{iban(102)},ALPHDEFF"]
office, faults = Office(replicas=1).open(), []
office.directory(*BANKS)


def paid() -> int:
    return office.gained(201) + office.gained(202)


def old(content: str | bytes, options: str = "", member: int = 1, codes: tuple[int, ...] = (0,)) -> None:
    Path("file").write_bytes(content.encode() if isinstance(content, str) else content)
    code, said = office.cli(*f"file send file {options} {PATIENT}".split(), member=member, program=PREVIOUS)
    assert code in codes, said


def new(what: str, content: str | bytes, options: str = "", member: int = 1, code: int = 0, pays: int = 0) -> None:
    """Sends a file twice, so that the second run meets the claims of the first."""
    before = paid()
    codes = [office.send("file", content, member, options)[0] for _ in range(2)]
    if (codes, paid() - before) != ([code, code], pays):
        faults.append(f"{what} exits with {codes} and pays {paid() - before}, and not with {code} and {pays}")


def table(*rows: str) -> str:
    return "from,to,amount,reference,id\n" + "".join(f"{row},\n" for row in rows)


def bills(name: str, payer: int | str, count: int = 1, to: int = 201, rest: str = "") -> str:
    return pain_001(name, payer, "ALPHDEFF", [credit("1.00", to, "BETANL2A", rest=rest)] * count)


def transfers(name: str, count: int) -> str:
    ids = (tag("EndToEndId", f"E{nth}") + tag("TxId", f"{name}{nth}") for nth in range(count))
    return pacs_008(name, [interbank(it, "1.00", iban(7), "ALPHDEFF", iban(8), "BETANL2A") for it in ids])


# A run that ended early leaves what a file of its first rows does.
rows = ["101,201,1,März", "101,201,2,März", "101,202,3,", "101,201,4,März", f"{iban(102)},202,5,"]
numbered = [f"101,201,1,,{id}" for id in ("007", "8", "März")]
invoice = tag("RmtInf/Strd/CdtrRefInf/Ref", "RF741")
returned = tag("OrgnlTxId", "T0") + euros("RtrdIntrBkSttlmAmt", "0.10")
for what, part, whole, options, member, rest in [
    ("a payroll that was paid", table(*rows), table(*rows), "--message-id whole", 1, 0),
    ("a payroll that was begun", table(*rows[:2]), table(*rows), "--message-id part", 1, 1200),
    ("a payroll with ids", table(*numbered[:2]), table(*numbered), "", 1, 100),
    ("a customer's pain.001", bills("A", iban(7)), bills("A", iban(7), 3), "", 1, 200),
    ("a structured reference", bills("B", 101, rest=invoice), bills("B", 101, 2, rest=invoice), "", 1, 100),
    ("a pacs.008", transfers("T", 1), transfers("T", 3), "--settle", 1, 200),
    ("a pacs.004", pacs_004("R", [returned]), pacs_004("R", [returned] * 2), "", 2, -10),
]:
    old(part, options, member)
    new(what, whole, options, member, pays=rest)
    before = paid()
    old(whole, options, member, codes=(4,) if invoice in whole else (0,))
    faults += [f"0.2.0 pays {what} again"] * (paid() != before)

old(offers := transfers("O", 2))
old(pacs_002("S", [tag("OrgnlTxId", "O0") + tag("TxSts", "ACCP")]), member=2)
new("offers with another lifetime", offers, "--lifetime-ms 600000")
answers = [tag("OrgnlEndToEndId", f"E{nth}") + tag("OrgnlTxId", f"O{nth}") + tag("TxSts", "ACCP") for nth in range(2)]
new("a pacs.002", pacs_002("S", answers), member=2, pays=100)

old(table(*rows), "--message-id edited")
new("a payroll less a like row", table(*rows[1:]), "--message-id edited", code=4)
new("that payroll as it was", table(*rows), "--message-id edited")
old(table(rows[0]).encode() + "101,202,1,Zoë,\n".encode("cp1252"), "--message-id mixed")
new("a payroll whose encoding was repaired", table(rows[0], "101,202,1,Zoë"), "--message-id mixed", code=4)
new("a payroll whose ids lost their zeros", table("101,201,1,,7", "101,201,1,,9"), code=4)
old(listed := bills("C", 102, to=202))
new("a listed payer that 0.2.0 took for its bank", listed, code=4)
old(listed := bills("D", 101, to=202))
new("a listed payee that 0.2.0 took for its bank", listed, code=4)

old(first := bills("E", iban(7)))
new("a message under a new name", first, "--message-id other", code=4)
time.sleep(6.5)  # A message is dated five seconds back.
new("another customer's equal message", bills("E", iban(9)), code=4)

for name, was in ("F", []), ("G", [f"1,104,{iban(7)},ALPHDEFF"]):
    office.directory(*BANKS, *was)
    old(moved := bills(name, iban(7)))
    office.directory(*BANKS, f"1,103,{iban(7)},ALPHDEFF")
    new("a payer that the directory has moved", moved, code=4)
verdict(*faults)
