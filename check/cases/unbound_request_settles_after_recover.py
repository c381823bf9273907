# Verdict: fails (lost-refusal)
"""A request is refused, the disks that know of it are lost, and a copy of it arrives after `kestrel recover`.

Promised (docs/guarantees.md): "a retry is told the first attempt's outcome and place".
What happens: the copy names no timeline, so it cannot be told from a first attempt. It is executed afresh, and settles.
"""

import shutil
import sys

from cluster import Cluster

LOST, AMOUNT = (0, 1), 150_000_000
cluster = Cluster(replicas=3).found()
assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(2)
assert cluster.ready(*LOST)
first = cluster.pay(0, 2, AMOUNT)["verdict"]
assert first != "settled"
cluster.stop(*LOST)
for i in LOST:
    shutil.rmtree(cluster.data(i))
cluster.start(0, 1, 2)
cluster.recover()
funds = {"client": "1", "seq": "3", "from": "102", "to": "101", "amount": "100000000"}
assert cluster.api(0, "/v1/transfers", funds)["verdict"] == "settled"
second = cluster.pay(0, 2, AMOUNT).get("verdict")
print(f"the request was {first}, and its copy is {second}")
print("BUG: a refused request has settled" if second == "settled" else "holds")
sys.exit(second == "settled")
