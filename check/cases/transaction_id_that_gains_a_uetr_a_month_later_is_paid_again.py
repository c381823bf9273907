# Verdict: holds (files)
"""A settled TxId is exported again with a UETR, a new MsgId and a date that is a month later.

What happens: it passes for the next month's payment. The control keeps the date.
"""

import uuid

from files_kit import CONTROL, Office, day, interbank, pacs_008, tag, verdict

office, ids, first = Office(replicas=1).open(), tag("EndToEndId", "INV-1") + tag("TxId", "TX-1"), day(-30)
office.sent("file", pacs_008("1", [interbank(ids, "700.00", 101, 1, 201, 2, first)]), 1, "--settle")
again = interbank(ids + tag("UETR", uuid.uuid4()), "700.00", 101, 1, 201, 2, first if CONTROL else day())
code, _ = office.send("file", pacs_008("2", [again]), 1, "--settle")
verdict((paid := office.gained(201)) != 70_000 and f"one row of 700.00 has paid {paid} cents, with exit code {code}")
