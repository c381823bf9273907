# Verdict: holds (found)
"""An overdraft is granted, ended and granted again. Only then does 0.2.0 propose its end, with `--valid-hours 24`.

Release 0.2.0 applies that order. What happens: it is refused for a change from before its proposal, and the credit
stays. Cause: `presumed_height` in twin_order.rs dates it 48 hours too early. With --control it has the default
lifetime.
"""

import os
import time
from pathlib import Path

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

previous = Path(os.environ["KESTREL_0_2"]).resolve()
site = Site(replicas=1, signed=True).open()
for limit in 500, 0, 700:
    site.order(f"account overdraft 101 --limit {limit}")
time.sleep(1.5)  # An order's expiry is in whole seconds.
line = f"account overdraft 101 --limit 0 --propose end --valid-hours {72 if IS_CONTROL else 24} {PATIENT}"
code, said = site.cli(*line.split(), program=previous)
assert code == 0, said
for approver in 1, 3:
    site.run(f"order approve end --key {site.dir}/approvers/approver-{approver}.key")
site.attempt(f"order submit end {PATIENT}")
left = site.ask("balance 101")["account"]["overdraft"]
verdict(left != "0" and f"an approved order to end an overdraft is refused, and {left} stays in force")
