# Verdict: fails (files)
"""The command of 0.3.0 pays a message. It is exported again with a new MsgId, a new UETR and tomorrow's date.

This is a stated limit. Only its TxId shows that it is a copy, and that release recorded none beside a UETR. So the
ledger and the message are what they would be if the first had had another TxId, and this were the next instalment.
With --control the date stays.
"""

import uuid

from files_kit import CONTROL, Office, day, interbank, pacs_008, redated, tag, verdict


def rent(name: str, date: str) -> str:
    ids = tag("EndToEndId", "LEASE-7") + tag("TxId", "T-1") + tag("UETR", uuid.uuid4())
    return pacs_008(name, [interbank(ids, "7.00", 101, 1, 201, 2, date)])


office, today = Office("0.3.0", replicas=1).open(), day()
assert office.send_by_previous(rent("1", today), "--settle") == 0
office.upgrade(rules=4)
copy = rent("2", today if CONTROL else day(1))
code, _ = office.send("file", redated(copy), 1, "--settle --early")
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents, with exit code {code}")
