# Verdict: holds (Y7)
"""After a recovery, a replica whose log and both copies of its timeline are lost refuses its own snapshots.

Promised (docs/guarantees.md): a disk "with synced data damaged or missing" costs only time. And (docs/runbooks.md):
"A replica mends its own directory when it starts, from its peers if need be."

What happens: with none of them it takes itself to be in the first timeline. It exits with 78 at every start, and blames
files that nobody has put back.
"""

import shutil
import sys

from cluster import Cluster

cluster = Cluster(replicas=3, sets=["storage.snapshot_interval_blocks=8"]).found()
assert cluster.pay(0, 0, 1)["verdict"] == "settled"
cluster.stop(0, 1, 2)
cluster.reboot(1, 2)
for i in 1, 2:
    shutil.rmtree(cluster.data(i))
cluster.start(0, 1, 2)
cluster.recover()
assert all(cluster.pay(2, seq, 1)["verdict"] == "settled" for seq in range(1, 40))

cluster.stop(2)
cluster.reboot(2)
for log in cluster.data(2).glob("log-*"):
    log.unlink()
for name in "timeline", "copy-of-timeline":
    (cluster.data(2) / name).write_bytes(b"")
cluster.start(2)
if cluster.ready(2):
    assert cluster.balance(2) == 100_000_000 - 40
    print("OK: it has mended itself")
    sys.exit(0)
assert cluster.exits(2) == [78], "it runs, but does not serve"
print("BUG: it exits with 78:", cluster.last_words(2))
sys.exit(1)
