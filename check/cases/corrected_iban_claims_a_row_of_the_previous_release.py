# Verdict: holds (files)
"""0.2.0 pays a row with an id. This build sends it with a corrected IBAN at the same bank, and calls it settled. From
then on it calls the row that was truly paid a conflict, used with another payee.

Promised (docs/files.md): "A changed row is a conflict". P189: each transaction has its true outcome.
"""

from files_kit import CONTROL, Office, iban, verdict

office = Office("0.2.0", replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")
table = "from,to,bic,amount,id\n101,{},BETANL2A,1.00,INV-1\n"
office.send_by_previous(table.format(iban(8)))
office.send("file", table.format(iban(8 if CONTROL else 9)), 1)
code, _ = office.send("file", table.format(iban(8)), 1)
verdict(code != 0 and f"the row that was paid exits with {code}")
