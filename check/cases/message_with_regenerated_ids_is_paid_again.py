# Verdict: holds (files)
"""A gateway draws a UETR for each row as it converts a message, and converts it again after a crash.

The MsgId, the date, the parties, the amounts and the EndToEndIds are the same. Promised (docs/files.md): "any other
change under the same message id ... sends no row, and exits with 4". What happens: it is paid again, with exit code 0.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict

office = Office(replicas=1).open()
original = pain_001("A", 101, 1, [credit("5.00", 201, 2, "INV-1")])
first, second = (original.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>") for _ in range(2))
office.sent("file", first, 1)
code, _ = office.send("file", first if CONTROL else second, 1)
verdict(office.gained(201) != 500 and f"a message with the same MsgId and new UETRs is paid again, exit {code}")
