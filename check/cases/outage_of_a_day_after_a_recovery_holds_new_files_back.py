# Verdict: fails (reconciled)
"""A ledger is recovered, serves, and is then down for 23.5 hours. A file that was made an hour after the recovery
is called older than the recovery.

Promised (docs/files.md): only a file from before the recovery is held back. With --control the pause is 20 hours.
"""

import os
import signal
from datetime import UTC, datetime, timedelta

from after_recovery_kit import lose_two
from files_kit import CONTROL, Office, verdict

office = Office(replicas=3).open()
office.next_height()
office.api(2, "/v1/accounts/101")
office.stop(2)
lose_two(office)
office.next_height()
office.stop(0, 1, 2, how=signal.SIGTERM)
pause = timedelta(hours=20 if CONTROL else 23.5)
os.environ |= {"LD_PRELOAD": office.library("skew"), "SKEW_S": str(pause.seconds)}
office.start(0, 1, 2)
assert office.ready(0, 1, 2)
office.next_height()
made = (datetime.now(UTC) + timedelta(hours=1)).isoformat()
code, _ = office.send("new.csv", "from,to,amount\n101,201,7.00\n", 1, f"--created {made}")
verdict(code and f"a file that was made an hour after the recovery exits with {code}")
