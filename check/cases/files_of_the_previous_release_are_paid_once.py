# Verdict: holds (files)
"""The real programs of 0.2.0 and 0.3.0 found a ledger and pay files, wholly and in part. It is upgraded to rules 3 or
4, and this build sends them again, as they were and changed.

Promised (docs/files.md): nothing is paid twice, whichever release made the first run, and the rest can be paid.
"""

import re
import uuid
from pathlib import Path

from desk import PATIENT
from files_kit import Office, credit, euros, iban, interbank, now, pacs_002, pacs_004, pacs_008, pain_001, tag, verdict

BANKS = ["1,101,,ALPHDEFF", "2,201,,BETANL2A", f"2,202,{iban(202)},BETANL2A", f"1,102,{iban(102)},ALPHDEFF"]
ROWS = ["101,201,1,März,", "101,201,2,März,", "101,202,3,,", "101,201,4,März,", f"{iban(102)},202,5,,"]
faults = []


def table(*rows: str) -> str:
    return "from,to,amount,reference,id\n" + "".join(f"{row}\n" for row in rows)


def listed(*ids: str) -> str:
    return table(*(f"101,201,1,{nth},{id}" for nth, id in enumerate(ids)))


def bills(name: str, payer: int | str, count: int = 1, to: int = 201, rest: str = "") -> str:
    return pain_001(name, payer, "ALPHDEFF", [credit("1.00", to, "BETANL2A", rest=rest)] * count)


def transfers(name: str, count: int) -> str:
    ids = (tag("EndToEndId", f"E{nth}") + tag("TxId", f"{name}{nth}") for nth in range(count))
    return pacs_008(name, [interbank(it, "1.00", iban(7), "ALPHDEFF", iban(8), "BETANL2A") for it in ids])


def with_uetrs(message: str) -> str:
    first, *rest = message.split("</PmtId>")
    return first + "".join(f"{tag('UETR', uuid.uuid4())}</PmtId>{it}" for it in rest)


def check(release: str, rules: int) -> None:
    office, has_claims = Office(release, replicas=1).open(), release == "0.3.0"
    office.directory(*BANKS)

    def old(content: str | bytes, options: str = "", member: int = 1) -> None:
        assert office.send_by_previous(content, options, member) == 0

    def new(what: str, content: str, options: str, code: int, pays: int = 0, member: int = 1) -> None:
        """Sends a file twice, so that the second run meets the claims of the first."""
        before = office.gained(201) + office.gained(202)
        codes = [office.send("file", content, member, options)[0] for _ in range(2)]
        paid = office.gained(201) + office.gained(202) - before
        if (codes, paid) != ([code, code], pays):
            faults.append(f"after {release}, under rules {rules}, {what} exits with {codes} and pays {paid}")

    # A run that ended early leaves what a file of its first rows does.
    invoice = tag("RmtInf/Strd/CdtrRefInf/Ref", "RF741")
    returned = tag("OrgnlTxId", "T0") + euros("RtrdIntrBkSttlmAmt", "0.10")
    # Release 0.2.0 did not record who a settlement account stood for, so what it paid from one stays PDNG.
    pooled = 0 if has_claims else 4
    begun = [
        ("a payroll", table(*ROWS[:2]), table(*ROWS), "--message-id part", 1, 0, 1200),
        ("a customer's pain.001", bills("A", iban(7)), bills("A", iban(7), 3), "", 1, pooled, 200),
        ("a structured reference", bills("B", 101, rest=invoice), bills("B", 101, 2, rest=invoice), "", 1, pooled, 100),
        ("a pacs.008", transfers("T", 1), transfers("T", 3), "--settle", 1, pooled, 200),
        ("a pacs.004", pacs_004("R", [returned]), pacs_004("R", [returned] * 2), "", 2, 0, -10),
    ]
    for _, part, _, options, member, _, _ in begun:
        old(part, options, member)
    old(table(*ROWS), "--message-id whole")
    old(listed("007", "März"))
    old(listed("INV-1", "INV-2"))
    old(listed("A-1", "A-2"), "--message-id list")
    old(listed("A-1", "A-2", "A-3"), "--message-id list")
    old(drawn := with_uetrs(bare := bills("U", iban(102), 40)))
    old(offers := transfers("O", 2))
    old(pacs_002("S", [tag("OrgnlTxId", "O0") + tag("TxSts", "ACCP")]), member=2)
    old(moved := bills("F", iban(7)))
    office.upgrade()
    office.upgrade(rules)

    for what, _, whole, options, member, code, rest in begun:
        if not has_claims or what == "a pacs.008":
            new(f"{what} that was begun", whole, options, 4, member=member)
            options += " --late"
        new(f"the rest of {what}", whole, options, code, rest, member)
    new("a payroll less a like row", table(*ROWS[1:]), "--message-id whole", 4)
    new("a payroll that was paid", table(*ROWS), "--message-id whole", 0)

    new("ids that were respelt", listed("7", "M?rz"), "--message-id saved", 4)
    new("those ids as they were", listed("007", "März"), "--message-id saved", 0)
    new("a list with a changed id", listed("INV-1", "INV-9"), "--message-id invoices", 4)
    new("that list's first row", listed("INV-1"), "--message-id invoices", 0)
    new("that row and a changed one", listed("INV-1", "INV-9"), "--message-id invoices", 4)
    new("that list with a new row", listed("INV-1", "INV-2", "INV-3"), "--message-id invoices --late", 0, 100)
    new("a named list whose added row has changed", listed("A-1", "A-2", "A-9"), "--message-id list", 4)

    for options in ["", "--late"] if has_claims else [""]:
        new("a message whose UETRs are drawn again", with_uetrs(bare), options, 4)
        new("a message that has lost its UETRs", bare, options, 4)
    new("that message as it was", drawn, "", pooled)
    new("offers with another lifetime", offers, "--lifetime-ms 600000", pooled)
    answers = [tag("OrgnlEndToEndId", f"E{n}") + tag("OrgnlTxId", f"O{n}") + tag("TxSts", "ACCP") for n in range(2)]
    new("a pacs.002", pacs_002("S", answers), "", 0, 100, 2)

    if (release, rules) != ("0.3.0", 3):
        Path("new.csv").write_text(listed("NEW-1"))
        assert "--created" in office.run(f"file send new.csv --message-id new --total 1.00 {PATIENT}", 1, exits=1)
    new("a new file", listed("NEW-1"), f"--message-id new --created {now()}", 0, 100)
    new("a new file with a number as its id", listed("4711"), f"--message-id numbered --created {now()}", 0, 100)
    new("a new message", re.sub("(?<=<CreDtTm>)[^<]+", now(), bills("N", iban(7))), "", 0, 100)
    office.directory(*BANKS, f"1,103,{iban(7)},ALPHDEFF")
    new("a payer that the directory has moved", moved, "", 4)
    office.stop(0)


for release in "0.2.0", "0.3.0":
    for rules in 3, 4:
        check(release, rules)
verdict(*faults)
