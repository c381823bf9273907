# Verdict: holds (files)
"""A pain.001 of three rows with no ids is paid. It comes again seconds later under a new MsgId, with a UETR in its last
row. The other two, which still have no ids, are paid again.

Promised (docs/files.md): a pain.001 is a copy if a file of another name has lately had its rows with no ids.
With --control no row gains a UETR.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict

office = Office(replicas=1).open()
rows = [credit("7.00", 201, 2, "INVOICE-1"), credit("8.00", 202, 2, "INVOICE-2"), credit("9.00", 203, 2, "INVOICE-3")]
office.sent("first.xml", pain_001("M-1", 101, 1, rows), 1)
if not CONTROL:
    rows[2] = rows[2].replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")
code, _ = office.send("copy.xml", pain_001("M-2", 101, 1, rows), 1)
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents, with exit code {code}")
