# Verdict: holds (found)
"""A pacs.008 is settled under its TxId. The next day it is exported again, with a UETR, a new MsgId and a new date.

Promised (docs/files.md, P188): for "a `TxId` again, with other parties, another text or another date" the command
"does not pay that transaction". What happens: the UETR alone is refused, and so is the date alone. With both it is
paid again, with exit code 0. The control keeps the date.
"""

import uuid

from files_kit import CONTROL, Office, day, interbank, pacs_008, tag, verdict

office, ids, yesterday = Office(replicas=1).open(), tag("EndToEndId", "INV-1") + tag("TxId", "TX-1"), day(-1)
office.sent("file", pacs_008("1", [interbank(ids, "700.00", 101, 1, 201, 2, yesterday)]), 1, "--settle")
again = interbank(ids + tag("UETR", uuid.uuid4()), "700.00", 101, 1, 201, 2, yesterday if CONTROL else day())
code, _ = office.send("file", pacs_008("2", [again]), 1, "--settle")
verdict((paid := office.gained(201)) != 70_000 and f"one row of 700.00 has paid {paid} cents, with exit code {code}")
