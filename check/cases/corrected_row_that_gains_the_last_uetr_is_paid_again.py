# Verdict: holds (found)
"""Of a paid pain.001, only the first row has a UETR. The second is corrected, gains one, and the message is sent again.

Promised (docs/files.md, P188): after "any other change under the same message id" the command "sends no row". What
happens: the MsgId's claim is passed over, since the first row's id is recorded. The second row is paid again, with
exit code 0. The control has the rows in the other order.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict


def with_uetr(row: str) -> str:
    return row.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")


office, other = Office(replicas=1).open(), with_uetr(credit("10.00", 202, end_to_end="INV-1"))
for row in credit("700.00", 201, end_to_end="INV-2"), with_uetr(credit("705.00", 201, end_to_end="INV-2")):
    code, _ = office.send("file", pain_001("BILLS", 101, None, [row, other] if CONTROL else [other, row]), 1)
verdict((paid := office.gained(201)) != 70_000 and f"one row of 700.00 has paid {paid} cents, with exit code {code}")
