# Verdict: holds (found)
"""A pacs.008 has made two offers. It is sent again without its first row, and the second has moved up to that UETR.

Promised (docs/files.md, P189): "A conflict that an earlier run may have paid, with another reference or under another
id, is PDNG". What happens: only debits are searched, so a row whose offer is still open is RJCT. It is then paid.
In the control the payee accepts before the second run.
"""

import uuid
from pathlib import Path

from files_kit import CONTROL, Office, interbank, pacs_008, tag, verdict

office, uetrs = Office(replicas=1).open(), [uuid.uuid4(), uuid.uuid4()]


def offers(*amounts: str) -> str:
    ids = [tag("EndToEndId", "NOTPROVIDED") + tag("UETR", it) for it in uetrs]
    return pacs_008("1", [interbank(ids[n], amount, 101, 1, 201, 2) for n, amount in enumerate(amounts)])


accept = f"offer accept {uetrs[1]} --payer 1"
office.sent("file", offers("10.00", "700.00"), 1)
if CONTROL:
    office.run(accept, 2)
office.send("file", offers("700.00"), 1, "--report report.xml")
office.run(accept, 2)
assert office.gained(201) == 70_000
verdict(tag("TxSts", "RJCT") in Path("report.xml").read_text() and "the row of 700.00 was RJCT, and has been paid")
