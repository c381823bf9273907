# Verdict: holds (L9)
"""Three replicas are killed, and the others give a final answer that is not true.

Promised: killing a replica "may cost time, never a right answer" (README.md, promise 6), and "a retry is told the first
attempt's outcome and place" (docs/guarantees.md, promise 4). docs/backup.md warns of what follows.

Four replicas have lost their oldest blocks, and three keep everything. While those
three are down, a retry is told `too_old`, which is final, and a whole backup exits with 0 without the oldest blocks.
Once they are back, the same retry is told `settled`.
"""

import json
import sys
import time

from cluster import Cluster

LINK = {"transfers": [{"from": "101", "to": "102", "amount": "0", "reference": "x" * 64}] * 16}
cluster = Cluster(sets=["storage.snapshot_interval_blocks=20"]).found()
print("the payment:", cluster.pay(0, 1, 5))
for batch in range(260):
    requests = [{"seq": str(batch * 250 + n), "linked": LINK} for n in range(250)]
    cluster.api(0, "/v1/batches", {"client": "2", "requests": requests})
cluster.stop(*range(7))
for replica in range(3, 7):
    (cluster.data(replica) / "history-0000000000.blocks").unlink()
    cluster.start(replica, sets=["storage.retention_mib=1"])
assert cluster.ready(*range(3, 7))
time.sleep(5)
retry = cluster.pay(3, 1, 5)
print("its retry, with three killed:", retry)
code, backup = cluster.cli("backup", "--out", cluster.home / "backup", "--json")
print("a whole backup, with three killed: exit code", code, backup)
cluster.start(0, 1, 2)
assert cluster.ready(0, 1, 2)
print("its retry, once they are back:", cluster.pay(0, 1, 5))

is_wrong = retry.get("code") == "too_old" or (code == 0 and json.loads(backup)["first_height"] > 1)
print("BUG: a kill changed a final answer" if is_wrong else "The promise holds.")
sys.exit(is_wrong)
