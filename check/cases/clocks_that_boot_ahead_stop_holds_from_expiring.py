"""The machines boot together with their clocks a year ahead, as when a common time source errs. Then they are right.

Promised (docs/guarantees.md): a hold expires soon after its lifetime. The page excepts a majority of wrong clocks.
What happens: the replicas cannot tell this from a year's outage, so the ledger's time jumps. It then stands still for a
year, and no new hold expires.
"""

import sys
import time

from cluster import Cluster

ALL, DAY = range(3), 86400
cluster = Cluster(replicas=3).found()
for seq, skew_s in enumerate((365 * DAY, 0), 1):
    cluster.stop(*ALL)
    cluster.reboot(*ALL)
    cluster.start(*ALL, skew_s=skew_s)
    assert cluster.ready(*ALL) and cluster.pay(0, seq, 1)["verdict"] == "settled"
transfer = {"from": "102", "to": "202", "amount": "1"}
hold = {"seq": "1", "hold": {"id": "7", "lifetime_ms": "60000", "transfer": transfer}}
assert cluster.api(0, "/v1/batches", {"client": "2", "requests": [hold]})["answers"][0]["verdict"] == "settled"
days = (int(cluster.api(0, "/v1/holds/7")["expires_us"]) / 1e6 - time.time()) / DAY
print(f"BUG: a hold of a minute expires in {days:.0f} days" if days > 1 else "holds")
sys.exit(days > 1)
