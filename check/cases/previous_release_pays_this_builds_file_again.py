# Verdict: holds (files)
"""This build pays a pain.001 whose payer is a listed number beside its BIC. A machine that still has 0.2.0 sends the
same bytes with the same directory, and pays again, from the settlement account.

Promised (help): "It is safe to run this again, from any machine." ids.rs: ids never change, or a file that is sent
again "by an earlier release" would be paid again. CHANGELOG: 0.3.0 "runs beside 0.2.0".
"""

from files_kit import CONTROL, Office, credit, iban, pain_001, verdict

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")


bill = pain_001("D", iban(102) if CONTROL else 102, "ALPHDEFF", [credit("1.00", iban(8), "BETANL2A", "INV-1")])
office.sent("file", bill, 1)
office.send_by_previous(bill)
verdict(office.gained(201) != 100 and f"a file of 100 has paid {office.gained(201)}")
