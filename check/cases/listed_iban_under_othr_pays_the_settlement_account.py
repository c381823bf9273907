# Verdict: holds (found)
"""A pain.001 gives its payee's IBAN in `Othr/Id`, beside the BIC. The directory lists that IBAN as account 202.

Promised (docs/files.md, N32): a BIC's account stands only for customers who are not listed. What happens: the
settlement account 201 is paid, with exit code 0. The control gives the same text in `IBAN`.
"""

from files_kit import CONTROL, Office, credit, iban, pain_001, tag, verdict

office = Office(replicas=1).open()
office.directory("2,201,,BETANL2A", f"2,202,{iban(1)},BETANL2A")
payee = iban(1) if CONTROL else tag("Id", iban(1))
code, _ = office.send("file", pain_001("RENT", 101, None, [credit("700.00", payee, "BETANL2A")]), 1)
verdict(office.gained(201) != 0 and f"the settlement account was paid in place of 202, with exit code {code}")
