# Verdict: holds (files)
"""A CSV row with an id is paid. Its payee's IBAN is corrected to another customer's of the same bank, and the file is
sent again. It exits with 0, and reports the corrected row as settled.

Promised (docs/files.md): in CSV with such ids, "A changed row is a conflict". P189.
"""

from files_kit import CONTROL, Office, iban, verdict

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")
table = "from,to,bic,amount,id\n101,{},BETANL2A,1.00,INV-1\n"
office.sent("bills.csv", table.format(iban(8)), 1, "--message-id bills")
code, _ = office.send("bills.csv", table.format(iban(8 if CONTROL else 9)), 1, "--message-id bills")
verdict(code != (0 if CONTROL else 4) and f"the second run exits with {code}, and {office.gained(201)} was paid in all")
