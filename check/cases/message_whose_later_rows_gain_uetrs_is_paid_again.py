# Verdict: holds (files)
"""A pain.001 is paid, and sent again under the same MsgId once a gateway has given a UETR to each row that had none.

Only the first row's kind of id is claimed. So the other rows are paid again if the first had a UETR already, or if it
was refused and has been taken out. Promised (docs/files.md): "any other change under the same message id ... sends no
row, and exits with 4". P188. The control sends each message again unchanged.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict

office = Office(replicas=1).open()


def with_uetr(row: str) -> str:
    return row.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")


def is_paid_again(name: str, first: list[str], second: list[str]) -> bool:
    start = office.gained(202)
    office.send("file", pain_001(name, 101, 1, first), 1)
    assert office.gained(202) == start + 200
    office.send("file", pain_001(name, 101, 1, first if CONTROL else second), 1)
    return office.gained(202) != start + 200


own, row = with_uetr(credit("1.00", 201, 2, "INV-1")), credit("2.00", 202, 2, "INV-2")
refused = credit("1.00", 299, None, "INV-1")
verdict(
    is_paid_again("A", [own, row], [own, with_uetr(row)]) and "a second row that gained a UETR is paid again",
    is_paid_again("B", [own, with_uetr(row)], [own, row]) and "a second row that lost its UETR is paid again",
    is_paid_again("C", [refused, row], [with_uetr(row)]) and "so is one below a refused row that was taken out",
)
