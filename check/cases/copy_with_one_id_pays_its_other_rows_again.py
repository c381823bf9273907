# Verdict: holds (files)
"""A customer's pain.001 has three rows, and only the last has a UETR. It is paid, and comes again seconds later under a
new MsgId. The ledger knows that UETR, and the command says that the row is not applied again. It pays the other two
twice.

Promised (docs/known-issues.md): rows with no ids are paid again under a new name only after 20 hours.
With --control no row has a UETR.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict

office = Office(replicas=1).open()
rows = [credit("7.00", 201, 2, "INVOICE-1"), credit("8.00", 202, 2, "INVOICE-2"), credit("9.00", 203, 2, "INVOICE-3")]
if not CONTROL:
    rows[2] = rows[2].replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")
office.sent("first.xml", pain_001("M-1", 101, 1, rows), 1)
code, _ = office.send("copy.xml", pain_001("M-2", 101, 1, rows), 1)
verdict((paid := -office.gained(101)) != 2400 and f"rows of 24.00 have paid {paid} cents, with exit code {code}")
