# Verdict: holds (L11)
"""A sealed file of the cluster from before a restore is taken, and the receipts in it no longer verify.

Promised: a start "checks the log, its snapshots and every file of blocks", and "The disks of a cluster from before a
restore count as another cluster's" (docs/runbooks.md). "The new cluster gives a receipt of all that it kept"
(docs/backup.md).
"""

import json
import shutil
import sys
import time

from cluster import Cluster

cluster = Cluster(1).found()
height = cluster.pay(0, 1, 777)["height"]
transfer = {"from": "101", "to": "205", "amount": "1", "reference": "x" * 64}
for batch in range(1000):  # This fills two files of history.
    requests = [{"seq": str(batch * 1024 + n + 1), "transfer": transfer} for n in range(1024)]
    assert any(
        "answers" in cluster.api(0, "/v1/batches", {"client": "2", "requests": requests}) or time.sleep(0.2)
        for _ in range(100)
    )
assert cluster.cli("backup", "--out", cluster.home / "backup", seconds=300)[0] == 0
cluster.stop(0)
old, new = cluster.data(0), cluster.home / "new"
assert (
    cluster.cli(
        "restore", cluster.home / "backup", "--dir", new, "--replicas", 1, "--base-port", cluster.port, seconds=300
    )[0]
    == 0
)
cluster.dir = new
cluster.found(is_restored=True)


def verify():
    (cluster.home / "receipt.json").write_text(json.dumps(cluster.api(0, f"/v1/receipts/{height}/0")))
    return cluster.cli("verify", cluster.home / "receipt.json")


assert verify()[0] == 0
time.sleep(10)  # For the second file to be sealed.
cluster.stop(0)
for path in old.glob("history-0000000000.*"):
    shutil.copy(path, cluster.data(0))
cluster.start(0)
if not cluster.ready(0, seconds=60):
    print("the file is refused:", cluster.last_words(0))
    sys.exit(0)
code, said = verify()
print(said.splitlines()[0])
print("BUG: the old cluster's file has replaced this one's" if code else "the receipt holds")
sys.exit(code != 0)
