# Verdict: holds (found)
"""A pacs.008's offer is accepted. The message is exported again with a new UETR, and sent with --settle.

Promised (P188): a row that has changed its id is not paid again. The exemption is for a message's next *offer*.
What happens: `Fate::Accepted` in `has_changed_id` (crates/files/src/send/id_claims.rs) also excuses a transfer, which
its payee cannot reject. It is paid twice with exit code 0. The control keeps the UETR.
"""

import uuid

from files_kit import CONTROL, Office, interbank, pacs_008, tag, verdict


def export(uetr: uuid.UUID) -> str:
    return pacs_008("A", [interbank(tag("EndToEndId", "BILL-1") + tag("UETR", uetr), "7.00", 101, 1, 201, 2)])


office, first = Office(replicas=1).open(), uuid.uuid4()
office.sent("file", export(first), 1)
office.ask(f"offer accept {first} --payer 1", 2)
code, _ = office.send("file", export(first if CONTROL else uuid.uuid4()), 1, "--settle")
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents, with exit code {code}")
