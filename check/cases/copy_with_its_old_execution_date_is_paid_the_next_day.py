# Verdict: holds (files)
"""A pain.001 for one day is paid. It comes again 21 hours later under a new MsgId, with the same date of execution, and
the same EndToEndIds, accounts and amounts.

docs/known-issues.md says that it looks like the next payroll, but that would have another date, which the claim of the
rows already covers. With --control it comes after 12 hours.
"""

import os
import signal
from datetime import UTC, datetime

from files_kit import CONTROL, credit, pain_001, redated, tag, verdict
from sepa_kit import office_at

office, skew = office_at(10, 0)
office.directory()
began = datetime.now(UTC) + skew


def message(name: str) -> str:
    rows = [credit("7.00", 201, 2, "INVOICE-1")]
    return redated(pain_001(name, 101, 1, rows, when=tag("Dt", began.date())), began.isoformat())


office.sent("first.xml", message("M-1"), 1)
office.stop(0, how=signal.SIGTERM)
os.environ["SKEW_S"] = str(skew.seconds + 3600 * (12 if CONTROL else 21))
office.start(0)
assert office.ready(0)
office.next_height()
code, _ = office.send("copy.xml", message("M-2"), 1)
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents, with exit code {code}")
