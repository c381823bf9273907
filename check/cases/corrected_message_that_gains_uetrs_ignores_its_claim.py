# Verdict: holds (found)
"""A pain.001 without UETRs is paid. Its amount is corrected, and it comes again under its MsgId, now with a UETR.

Promised (docs/files.md, P188): a claim binds the message id to its rows, and a changed amount is a conflict. What
happens: the claim is not read, so the payee gets both amounts, with exit code 0. The control adds no UETR.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict

office = Office(replicas=1).open()
first = pain_001("BILLS-2027-01", 101, None, [credit("700.00", 201, end_to_end="INV-1")])
office.sent("file", first, 1)
uetr = "" if CONTROL else tag("UETR", uuid.uuid4())
code, _ = office.send("file", first.replace("700.00", "750.00").replace("</PmtId>", f"{uetr}</PmtId>"), 1)
verdict((paid := office.gained(201)) != 70_000 and f"one row has paid {paid} cents, with exit code {code}")
