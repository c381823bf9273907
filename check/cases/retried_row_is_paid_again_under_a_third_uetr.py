# Verdict: holds (files)
"""A pain.001 is refused for want of funds, exported again with a new UETR and paid. It is then exported once more.

Promised (docs/files.md, P188): of "a message with its own ids, changed in any way", "No row is sent if one that claimed
its id now has another, unless that payment was refused". What happens: the claim names the refused UETR for ever, and
the UETR that paid is never claimed (`missing_id_claims` and `has_changed_id`, crates/files/src/send/id_claims.rs). So
each further export pays again, with exit code 0. The control has no refused run.
Now the second export needs a new MsgId.
"""

import uuid

from files_kit import CONTROL, Office, credit, pain_001, tag, verdict

office = Office(replicas=1).open()


def export(name: str = "RENTS-2") -> int:
    row = credit("700.00", 201, end_to_end="LEASE-17").replace("</PmtId>", tag("UETR", uuid.uuid4()) + "</PmtId>")
    return office.send("file", pain_001(name, 101, None, [row]), 1)[0]


if not CONTROL:
    office.ask("transfer --from 101 --to 102 --amount 100000000", 1)
    assert export("RENTS") == 3
    office.ask("transfer --from 102 --to 101 --amount 100000000", 1)
assert export() == 0
code = export()
verdict((paid := office.gained(201)) != 70_000 and f"one row of 700.00 has paid {paid} cents, with exit code {code}")
