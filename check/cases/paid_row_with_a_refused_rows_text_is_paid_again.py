# Verdict: holds (found)
"""Of two rents of one lease the first is paid, and the second, which has no text, is refused. The message is exported
again with new UETRs and no texts.

Promised (docs/files.md, P188): "No row is sent if one that claimed its id now has another". What happens:
one failed claim excuses any number of rows with its text (`is_retry` in `has_changed_id`,
crates/files/src/send/id_claims.rs). Both are paid, with exit code 0. The control keeps the text.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict


def rent(text: str) -> str:
    row = credit("600000.00", 201, end_to_end="LEASE-17", rest=text and tag("RmtInf/Ustrd", text))
    return row.replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")


office = Office(replicas=1).open()
assert office.send("file", pain_001("RENTS", 101, None, [rent("Arrears"), rent("")]), 1)[0] == 3
office.ask("transfer --from 102 --to 101 --amount 100000000", 1)
code, _ = office.send("file", pain_001("RENTS", 101, None, [rent("Arrears" * CONTROL), rent("")]), 1)
verdict((paid := office.gained(201)) > 120_000_000 and f"two rows of 600000.00 have paid {paid} cents, exit {code}")
