# Verdict: holds (files)
"""The command of 0.3.0 pays messages under rules 3, and is never used again. After the upgrade and the activation of
rules 4, the hub exports each once more: with the same TxId, EndToEndId and settlement date, and a new CreDtTm.

Promised: nothing that an earlier release paid is paid again, and the connector takes a message as `file send` does.
That command refuses each copy. A new payment must be paid.
"""

import uuid

from connector_kit import Connector
from files_kit import Office, interbank, pacs_008, redated, tag, verdict


def rent(name: str, number: int, has_uetr: bool) -> str:
    ids = tag("EndToEndId", f"LEASE-{number}") + tag("TxId", f"T-{number}")
    ids += tag("UETR", uuid.uuid4()) if has_uetr else ""
    return pacs_008(name, [interbank(ids, f"7.0{number}", 101, 1, 201, 2)])


COPIES = {
    "the same MsgId and a new UETR": ("M-1", 1, True),
    "a new MsgId and a new UETR": ("N-2", 2, True),
    "a new MsgId and no UETR": ("N-3", 3, False),
}
office = Office("0.3.0", replicas=1).open()
for _, number, _ in COPIES.values():
    assert office.send_by_previous(rent(f"M-{number}", number, True), "--settle") == 0
office.upgrade(rules=4)
office.next_height()
hub, faults = Connector(office, 1), []
for what, form in COPIES.items():
    copy, before = redated(rent(*form)), office.gained(201)
    code, status = hub.send(copy, "settle=true&format=json")
    if paid := office.gained(201) - before:
        faults.append(f"a copy with {what} pays {paid} cents again, and is told {code} {status}")
assert hub.send(redated(rent("N-4", 4, True)), "settle=true&format=json") == (200, "settled")
verdict(*faults)
