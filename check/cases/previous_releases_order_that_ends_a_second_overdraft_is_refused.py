# Verdict: holds (found)
"""Release 0.2.0 proposes a weekend's four orders on Friday: an overdraft of 500, its end, one of 700, and its end.

Release 0.2.0 applies all four, and so does this build with its own. What happens: the last is taken for a twin of the
second, so the credit of 700 stays in force. Cause: `find` in twin_order.rs excuses a twin only for a contrary order
with `first < seq < own.seq`, and these all have the number 1. With --control this build proposes them.
"""

import os
from pathlib import Path

from cluster import KESTREL
from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

proposer = KESTREL if IS_CONTROL else Path(os.environ["KESTREL_0_2"]).resolve()
site = Site(replicas=1, signed=True).open()
for file, limit in enumerate((500, 0, 700, 0)):
    line = f"account overdraft 101 --limit {limit} --propose {file} {PATIENT}"
    code, said = site.cli(*line.split(), program=proposer)
    assert code == 0, said
    for approver in 1, 3:
        site.run(f"order approve {file} --key {site.dir}/approvers/approver-{approver}.key")
for file in range(4):
    site.attempt(f"order submit {file} {PATIENT}")
left = site.ask("balance 101")["account"]["overdraft"]
verdict(left != "0" and f"an approved order to end an overdraft is refused, and {left} stays in force")
