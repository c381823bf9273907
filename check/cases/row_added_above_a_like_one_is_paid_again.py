# Verdict: holds (files)
"""A paid pain.001 gains February's rent above January's, with the same EndToEndId. Then February's row gets a new UETR.

Promised (docs/files.md, P188): of "a message with its own ids, changed in any way", "No row is sent if one that claimed
its id now has another". What happens: like rows claim by position (`missing_id_claims`,
crates/files/src/send/id_claims.rs), so January's UETR takes both claims, and February is paid twice, with exit code 0.
Before f0487df6 their texts told them apart. The control adds the row below.
Now the row must go below, which the second of three runs does.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict


def rent(month: str) -> str:
    row = credit("700.00", 201, end_to_end="LEASE-17", rest=tag("RmtInf/Ustrd", f"Rent {month}"))
    return row.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")


office, january = Office(replicas=1).open(), rent("January")
office.sent("file", pain_001("RENTS", 101, None, [january]), 1)
for is_below in CONTROL, True, CONTROL:
    rows = [january, rent("February")] if is_below else [rent("February"), january]
    code, _ = office.send("file", pain_001("RENTS", 101, None, rows), 1)
verdict((paid := office.gained(201)) != 140_000 and f"two rows of 700.00 have paid {paid} cents, with exit code {code}")
