# Verdict: holds (found)
"""A CSV file with plain ids is paid. A spreadsheet saves it, which drops a reference's zeros, and it is sent again.

Promised (docs/files.md, P189): "A conflict that an earlier run may have paid is PDNG", and (CHANGELOG) "A report
rejects no row that was paid". What happens: the row is RJCT, with no place, although its id has paid that payee that
amount. The control keeps the zeros.
"""

from pathlib import Path

from files_kit import CONTROL, Office, parse, verdict

office = Office(replicas=1).open()
rows, options = "id,from,to,amount,reference\nINV-1,101,201,10.00,004711\n", "--report report.xml"
office.sent("file", rows, 1, options)
office.send("file", rows if CONTROL else rows.replace("004711", "4711"), 1, options)
print(statuses := [it.text for it in parse(Path("report.xml").read_text()).iter("TxSts")])
assert office.gained(201) == 1_000
verdict("RJCT" in statuses and "the report rejects the payment INV-1 of 10.00 to 201, which was made")
