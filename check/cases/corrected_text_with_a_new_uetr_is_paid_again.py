# Verdict: holds (found)
"""A paid pain.001 is exported again under its MsgId, with a typo in its remittance text mended and a new UETR.

Promised (docs/files.md, P188): of "a message with its own ids, changed in any way", "No row is sent if one that claimed
its id now has another". What happens: a claim's name holds the remittance text, so the row finds no claim, though its
parties, amount and EndToEndId are the same. It is paid again, with exit code 0. The control keeps the text.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict

office = Office(replicas=1).open()
for text in "Rent for Janury", "Rent for Janury" if CONTROL else "Rent for January":
    row = credit("700.00", 201, end_to_end="LEASE-17", rest=tag("RmtInf/Ustrd", text))
    row = row.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")
    code, _ = office.send("file", pain_001("RENTS", 101, None, [row]), 1)
verdict((paid := office.gained(201)) != 70_000 and f"one row of 700.00 has paid {paid} cents, with exit code {code}")
