# Verdict: holds (found)
"""A CSV file whose ids are row numbers is paid. A row is taken out, and the file is exported and sent again.

Promised (docs/files.md, P189): "A conflict that an earlier run may have paid is PDNG", and (CHANGELOG) "A report
rejects no row that was paid". What happens: each paid row that moved up is RJCT. The control keeps the rows' ids.
"""

from pathlib import Path

from files_kit import CONTROL, Office, parse, verdict

office = Office(replicas=1).open()
header, options = "id,from,to,amount\n", "--message-id wages --report report.xml"
office.sent("file", header + "1,101,201,10.00\n2,101,202,20.00\n3,101,203,30.00\n", 1, options)
office.send("file", header + f"1,101,201,10.00\n{3 if CONTROL else 2},101,203,30.00\n", 1, options)
print(statuses := [it.text for it in parse(Path("report.xml").read_text()).iter("TxSts")])
assert office.gained(203) == 3_000
verdict("RJCT" in statuses and "the report rejects the payment of 30.00 to 203, which was made")
