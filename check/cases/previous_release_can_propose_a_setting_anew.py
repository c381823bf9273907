# Verdict: holds (found)
"""An overdraft is granted and taken back. Release 0.2.0 then proposes it again, and this build submits that order.

It must take effect, also once the floor has risen past its proposal. With --control the floor stays.
"""

import os
import time
from pathlib import Path

from desk import PATIENT
from known_kit import IS_CONTROL, Site, until, verdict

GRANT, WITHDRAW = (f"account overdraft 101 --limit {limit}" for limit in (777, 0))
previous = Path(os.environ["KESTREL_0_2"]).resolve()
site = Site(replicas=1, signed=True).open()
site.order(GRANT)
for file in "first", "second":
    site.order(WITHDRAW)
    time.sleep(1.5)  # An order's expiry is in whole seconds.
    code, said = site.cli(*f"{GRANT} --propose {file} {PATIENT}".split(), program=previous)
    assert code == 0, said
    for approver in 1, 3:
        site.run(f"order approve {file} --key {site.dir}/approvers/approver-{approver}.key")
    site.next_height()
    if file == "second" and not IS_CONTROL:
        site.raise_floor(floor := site.next_height())
        until("the floor", lambda at=floor: site.api(0, "/v1/feed?from_earliest=true")["next"]["height"] == at)
    if site.attempt(f"order submit {file} {PATIENT}")[0] != 0:
        verdict("a later proposal did not take effect")
verdict(site.ask("balance 101")["account"]["overdraft"] != "777" and "the overdraft is not in force")
