# Verdict: holds (replacement)
"""Each machine in turn is replaced by one with an empty disk. The next waits until `/readyz` passes on all seven.

Required (check/promise-list.md): "A node that comes back with an old or empty disk catches up before it votes or
answers. Never lose data that was confirmed as saved". docs/runbooks.md says to wait for `kestrel status` instead.
What happens: a replica is ready before it has its history, so the oldest blocks are gone from every disk.
The slow link stands for a long history, of which a terabyte takes eight hours to copy.
"""

import shutil
import signal
import sys
import time

from cluster import Cluster

ALL = range(7)
cluster = Cluster(sets=["storage.snapshot_interval_blocks=100"]).found()
first = cluster.pay(0, 1, 777)
transfer = {"from": "102", "to": "202", "amount": "1"}
# A replica takes a snapshot in place of the blocks once it is over four million requests behind.
for n in range(4400):
    requests = [{"seq": str(n * 1024 + k), "transfer": transfer} for k in range(1024)]
    while "answers" not in cluster.api(n % 7, "/v1/batches", {"client": "8", "requests": requests}):
        time.sleep(0.2)

began = time.monotonic()
for i in ALL:
    cluster.stop(i, how=signal.SIGTERM)
    shutil.rmtree(cluster.data(i))
    cluster.reboot(i)
    cluster.start(i, sets=["tuning.link_mbit=20"])
    assert cluster.ready(*ALL, seconds=300)
print(f"all were replaced in {time.monotonic() - began:.0f} s")
for i in ALL:
    cluster.stop(i, how=signal.SIGTERM)
    cluster.start(i)
    assert cluster.ready(*ALL)
time.sleep(30)
found = [cluster.api(i, f"/v1/receipts/{first['height']}/{first['index']}").get("code", "receipt") for i in ALL]
print("the first payment's receipt at each replica:", found)
print(cluster.cli("status", "--dir", cluster.dir)[1])
print("holds" if "receipt" in found else "BUG: the history is lost, although no two replicas were ever down at once")
sys.exit("receipt" not in found)
