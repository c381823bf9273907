# Verdict: holds (lost-refusal)
"""A request is refused, the disks that know of it are lost, and a copy of it arrives after `kestrel recover`.

Promised (docs/guarantees.md): "a retry is told the first attempt's outcome and place".
What happens: no remaining disk knows of the refusal, so only the timeline that the request names can stop the copy.
"""

import shutil
import sys

from cluster import Cluster

LOST, AMOUNT = (0, 1), 150_000_000
cluster = Cluster(replicas=3).found()
assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(2)
assert cluster.ready(*LOST)
timeline = cluster.api(0, "/v1/clients/1")["timeline"]
request = {"client": "1", "seq": "2", "from": "101", "to": "205", "amount": str(AMOUNT), "timeline": timeline}
first = cluster.api(0, "/v1/transfers", request)["verdict"]
assert first != "settled"
cluster.stop(*LOST)
for i in LOST:
    shutil.rmtree(cluster.data(i))
cluster.start(0, 1, 2)
cluster.recover()
funds = {"client": "1", "seq": "3", "from": "102", "to": "101", "amount": "100000000"}
assert cluster.api(0, "/v1/transfers", funds)["verdict"] == "settled"
answer = cluster.api(0, "/v1/transfers", request)
second = answer.get("verdict") or answer["code"]
assert second == "settled" or (second == "recovered" and "answer" not in cluster.api(0, "/v1/clients/1/requests/2"))
print(f"the request was {first}, and its copy is {second}")
print("BUG: a refused request has settled" if second == "settled" else "holds")
sys.exit(second == "settled")
