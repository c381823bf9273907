# Verdict: holds (files)
"""A sender that has no directory pays account 301 at member 2. That account is member 3's, and was paid."""

from files_kit import Office, credit, pain_001, verdict

office = Office(replicas=1).open()
(office.dir / "directory.csv").unlink()
code, said = office.send("bill.xml", pain_001("BILL-1", 101, 1, [credit("500.00", 301, 2)]), 1)
faults = [(code != 1 or "directory" not in said) and f"with no directory it exits with {code}"]
(office.dir / "directory.csv").write_text("member,account\n3,301\n")
faults.append(
    office.send("bill.xml", pain_001("BILL-1", 101, 1, [credit("500.00", 301, 2)]), 1)[0] != 1 and "it is paid"
)
office.sent("bill.xml", pain_001("BILL-1", 101, 1, [credit("5.00", 301, 3)]), 1)
verdict(*faults, office.gained(301) != 500 and "member 3's account was paid for a payee at member 2")
