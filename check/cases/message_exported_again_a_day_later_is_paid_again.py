# Verdict: holds (found)
"""A pain.001 is paid. The next day it is exported again under its MsgId, which draws new UETRs and moves its date.

Promised (docs/files.md, P188): of "a message with its own ids, changed in any way", "No row is sent if one that
claimed its id now has another". What happens: every row is paid again, with exit code 0. The control keeps the date.
"""

import uuid

from files_kit import CONTROL, Office, credit, day, pain_001, tag, verdict


def export(date: str) -> str:
    row = credit("700.00", 201, end_to_end="INV-1").replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")
    return pain_001("BILLS-2027-01", 101, None, [row], when=tag("Dt", date))


office, yesterday = Office(replicas=1).open(), day(-1)
office.sent("file", export(yesterday), 1)
code, _ = office.send("file", export(yesterday if CONTROL else day()), 1)
verdict((paid := office.gained(201)) != 70_000 and f"one row of 700.00 has paid {paid} cents, with exit code {code}")
