# Verdict: holds (rules)
"""Release 0.2.0 issues money with a reference, and seals that part of its history. The cluster is then upgraded.

docs/payment-ids.md: "An empty answer means that no such payment was final at the time of the read." The old index has
no row for the reference, so a search by it finds nothing. With --control this release runs throughout.
"""

import os

from cluster import KESTREL
from disks_kit import CONTROL, Site, verdict

site = Site(KESTREL if CONTROL else os.environ["KESTREL_0_2"], 1, signed=True, init=["--bearer-only"]).found()
site.run("account", "issue", 103, "--amount", 5000, "--reference", "RTGS-in-1")
height = 0
while not any(site.data(0).rglob("history-*.index")):
    site.pay_up_to(height := height + 50)
site.stop(0)
site.start(0, program=KESTREL)
assert site.ready(0)
entries = site.api(0, "/v1/payments?reference=RTGS-in-1")["entries"]
verdict(not entries and "a settled issue is not found by its reference")
