# Verdict: holds (files)
"""The commands of 0.2.0 and 0.3.0 pay files on a ledger of rules 4, after the member has begun to use this release.
They claim no name. Every id of each file then changes, and this build sends it.

Promised: nothing that an earlier release paid is paid again. Each sound twin is a new file, and must be paid.
"""

import uuid

from files_kit import Office, credit, day, iban, interbank, now, pacs_008, pain_001, program_of, redated, tag, verdict

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"2,202,{iban(202)},", f"2,203,{iban(203)},")
office.sent("first.csv", "id,from,to,amount\nF-1,101,204,0.01\n", 1)
faults = []


def check(release: str, original: str, copy: str, twin: str, old_options: str = "", options: str = "") -> None:
    office.previous = program_of(release)
    assert office.send_by_previous(original, old_options) == 0
    before = office.gained(101)
    code, said = office.send("copy", redated(copy), 1, options)
    if office.gained(101) != before or code != 4 or "--late" not in said:
        faults.append(f"after {release}, this exits with {code} and pays {before - office.gained(101)}: {copy}")
    before = office.gained(101)
    office.sent(str(uuid.uuid4()), redated(twin), 1, options if twin.startswith("<") else f"--created {now()}")
    assert office.gained(101) < before


def bill(name: str, amount: str, to: int | str, reference: str, bank: str | None = None) -> str:
    return pain_001(name, 101, None, [credit(amount, to, bank, reference)])


def message(name: str, amount: str, reference: str, transaction: str, has_uetr: bool = True) -> str:
    ids = tag("EndToEndId", reference) + tag("TxId", transaction) + (tag("UETR", uuid.uuid4()) if has_uetr else "")
    return pacs_008(name, [interbank(ids, amount, iban(1), "ALPHDEFF", iban(2), "BETANL2A", day())])


# The id of what 0.2.0 paid can be made again from the name, whatever has been corrected.
check("0.2.0", bill("A", "7.00", 201, "Rnet"), bill("A", "7.00", 201, "Rent"), bill("A2", "7.00", 201, "Rent"))
check("0.2.0", bill("B", "8.00", iban(202), "1"), bill("B", "8.50", iban(203), "2"), bill("B2", "8.00", 202, "3"))
table = "from,to,amount,reference\n101,202,9.00,{}\n".format
check("0.2.0", table("007"), table("7"), table("007"), "--message-id C", "--message-id C")
# The ledger never had this IBAN, but it has the amount and the reference.
pooled = ("D", 1, "x"), ("D", 2, "x"), ("D2", 2, "y")
check("0.2.0", *(bill(name, "6.00", iban(to), text, "BETANL2A") for name, to, text in pooled))
table, created = "id,from,to,amount,reference\n{0},101,202,5.00,{0}\n".format, f"--created {now()}"
check("0.3.0", table("007"), table("7"), table("8"), "", created)
for release, reference in ("0.2.0", "E-2"), ("0.3.0", "E-3"), ("0.3.0", "NOTPROVIDED"):
    original = message(f"{reference}-1", "4.00", reference, reference + "-T")
    copy = message(f"{reference}-2", "4.00", reference, reference + "-T", release == "0.3.0")
    twin = message(f"{reference}-3", "4.01", reference, reference + "-U")
    check(release, original, copy, twin, "--settle", "--settle")
# Release 0.2.0 sent neither of these with a reference.
for amount, text in ("3.00", tag("RmtInf/Strd/CdtrRefInf/Ref", "RF741")), ("2.00", ""):
    forms = (f"S{amount}", amount), (f"S{amount}", amount), (f"T{amount}", amount.replace("00", "01"))
    bills = (pain_001(name, 101, None, [credit(it, 202, rest=text)]) for name, it in forms)
    check("0.2.0", *(it.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>") for it in bills))
verdict(*faults)
