# Verdict: holds (rules)
"""Release 0.2.0 refuses a withdrawal that has an id and a reference, and seals that history. It is then upgraded.

docs/payment-ids.md: "An empty answer means that no such payment was final at the time of the read." The search reads
only the operator's old blocks, so it finds nothing. With --control this release runs throughout.
"""

import os
import uuid

from cluster import KESTREL
from disks_kit import CONTROL, OPENING, Site, verdict

site = Site(KESTREL if CONTROL else os.environ["KESTREL_0_2"], 1, signed=True, init=["--bearer-only"]).found()
withdrawal = {"account": "101", "amount": str(OPENING + 1), "reference": "RTGS-out-1"}
assert site.send(1, {"payment_id": str(uuid.uuid4()), "withdraw": withdrawal})[0]["verdict"] == "refused"
height = 0
while not any(site.data(0).rglob("history-*.index")):
    site.pay_up_to(height := height + 50)
for _ in range(2):
    site.stop(0)
    site.start(0, program=KESTREL)
    assert site.ready(0)
assert site.log(0).count("indexing the history from before rules 3 again") == (not CONTROL)
entries = site.api(0, "/v1/payments?reference=RTGS-out-1")["entries"]
verdict(not entries and "a refused withdrawal is not found by its reference")
