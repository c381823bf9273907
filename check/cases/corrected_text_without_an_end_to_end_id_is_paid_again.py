# Verdict: holds (files)
"""A paid pain.001 whose EndToEndId is NOTPROVIDED is exported again under its MsgId, with a typo mended and a new UETR.

Promised (docs/files.md, P188): of "a message with its own ids, changed in any way", "No row is sent if one that claimed
its id now has another". What happens: the text is then the reference, which still names the claim (`of_id`,
crates/files/src/send/claim.rs). The row is paid again, with exit code 0. The control has an EndToEndId.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict

office = Office(replicas=1).open()
for text in "Rent for Janury", "Rent for January":
    row = credit("700.00", 201, end_to_end="LEASE-17" if CONTROL else "NOTPROVIDED", rest=tag("RmtInf/Ustrd", text))
    row = row.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")
    code, _ = office.send("file", pain_001("RENTS", 101, None, [row]), 1)
verdict((paid := office.gained(201)) != 70_000 and f"one row of 700.00 has paid {paid} cents, with exit code {code}")
