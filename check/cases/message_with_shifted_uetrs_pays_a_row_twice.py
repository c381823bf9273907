# Verdict: holds (found)
"""A paid message is sent again with each row's UETR moved up by one row, and a new one in the last.

Promised (docs/files.md): no row is sent if one that claimed its id now has another. What happens: the last row is paid
again. With --control the UETRs stay where they were.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict

office = Office(replicas=1).open()
uetrs = [tag("UETR", uuid.uuid4()) for _ in range(4)]


def message(first: int) -> str:
    rows = [credit("5.00", 201 + at, 2).replace("</PmtId>", uetrs[first + at] + "</PmtId>") for at in range(3)]
    return pain_001("A", 101, 1, rows)


office.sent("file", message(0), 1)
office.send("file", message(0 if CONTROL else 1), 1)
verdict(office.gained(203) != 500 and f"a row of 500 has paid {office.gained(203)}")
