# Verdict under rules 9999: holds (files)
"""A pacs.008 is paid. Two days later the ledger has forgotten it, and the hub exports it again: the same MsgId, UETR
and IntrBkSttlmDt, and the time of the export as its CreDtTm.

docs/known-issues.md says that a new payment looks the same. But this one states a day that had ended everywhere before
the retained history begins. With --control the CreDtTm stays.
"""

import os
import signal
import uuid
from datetime import UTC, datetime, timedelta

from files_kit import CONTROL, Office, interbank, pacs_008, redated, tag, verdict

office = Office(replicas=1).open()
ids = tag("EndToEndId", "E-1") + tag("TxId", "T-1") + tag("UETR", uuid.uuid4())
message = pacs_008("M-1", [interbank(ids, "7.00", 101, 1, 201, 2)])
office.sent("first.xml", message, 1, "--settle")
for hours in 20, 40, 60:
    office.stop(0, how=signal.SIGTERM)
    os.environ |= {"LD_PRELOAD": office.library("skew"), "SKEW_S": str(3600 * hours)}
    office.start(0)
    assert office.ready(0)
    office.next_height()
office.forget_history(office.next_height())
copy = message if CONTROL else redated(message, (datetime.now(UTC) + timedelta(hours=hours)).isoformat())
code, _ = office.send("copy.xml", copy, 1, "--settle")
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents, with exit code {code}")
