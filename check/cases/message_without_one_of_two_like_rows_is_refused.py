# Verdict: holds (found)
"""A message has two like rows with their own UETRs. It is sent again without the first, and with a new third row.

Promised (docs/files.md): "a message with its own ids, changed in any way: pays the unused ids", unless a row has
changed its id. None has. What happens: no row is sent, and the settled row is called a conflict whose ids have changed.
0.2.0 pays the new row. With --control it is the second row that is left out.
Now any such change sends nothing, and the unpaid rows go under a new name.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict

office = Office(replicas=1).open()
first, second, third = (
    credit("5.00", to, 2).replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>") for to in (201, 201, 202)
)
office.sent("file", pain_001("A", 101, 1, [first, second]), 1)
rows = [first if CONTROL else second, third]
assert office.send("file", pain_001("A", 101, 1, rows), 1)[0] == 4 and office.gained(202) == 0
code, _ = office.send("file", pain_001("B", 101, 1, rows), 1)
assert office.gained(201) == 1_000
verdict(office.gained(202) != 500 and f"a message in which no row has changed its id is refused, exit {code}")
