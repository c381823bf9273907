# Verdict: holds (full-disks)
"""Every disk fills before the next snapshot is due, with the default settings. The operator raises the floor.

Required (docs/runbooks.md): every replica deletes the blocks below the floor, and members are let in again.
What went wrong: no block above a snapshot is deleted, and a cluster that refuses members makes one block a minute.
Its next snapshot was six weeks away.
"""

import atexit
import subprocess
import sys
import time

from cluster import PATIENCE_S, Cluster

ALL = range(3)
LINK = {"transfers": [{"from": "101", "to": "205", "amount": "1", "reference": "r" * 64}] * 16}
cluster = Cluster(replicas=3)
for i in ALL:
    cluster.data(i).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", cluster.data(i)], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", cluster.data(i)])
cluster.found()


def pay(nth):
    """Sends about 200 KB, and says whether it settled."""
    requests = [{"seq": str(160 * nth + k), "linked": LINK} for k in range(160)]
    answer = cluster.call(0, "/v1/batches", {"client": "1", "requests": requests}, member=1)
    return {it["verdict"] for it in answer.get("answers", [])} == {"settled"}


paid = 0
while (has_settled := pay(paid)) or "refuses members" not in cluster.status()["summary"]:
    paid += has_settled
print(f"Members are refused after {paid} batches.")

cluster.raise_floor()
deadline = time.time() + PATIENCE_S
while not (has_settled := pay(paid)) and time.time() < deadline:
    time.sleep(0.5)
assert cluster.balance(0) == 100_000_000 - (paid + has_settled) * 160 * 16
print("holds" if has_settled else "BUG: the floor is at the newest block, and members are still refused")
sys.exit(not has_settled)
