# Verdict: holds (found)
"""A pacs.008 pays a TxId. That transaction is sent again in a new message, by a gateway that adds a UETR.

Promised (docs/files.md, P188): each TxId without a UETR has a claim of its own, and a TxId that comes again is not
paid again. What happens: the same TxId, parties, amount and date are paid twice. The control adds no UETR.
"""

import uuid

from files_kit import CONTROL, Office, interbank, pacs_008, tag, verdict

office = Office(replicas=1).open()
first = pacs_008("OUT-1", [interbank(tag("EndToEndId", "INV-1") + tag("TxId", "T-1"), "700.00", 101, 1, 201, 2)])
office.sent("file", first, 1, "--settle")
uetr = "" if CONTROL else tag("UETR", uuid.uuid4())
code, _ = office.send("file", first.replace("OUT-1", "OUT-2").replace("</PmtId>", f"{uetr}</PmtId>"), 1, "--settle")
verdict((paid := office.gained(201)) != 70_000 and f"one TxId of 700.00 has paid {paid} cents, with exit code {code}")
