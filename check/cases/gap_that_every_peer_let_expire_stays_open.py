# Verdict: holds (Y6)
"""A replica that keeps everything is down for longer than its peers' retention, and never becomes whole again.

Promised (docs/guarantees.md): killing a process costs only time. And (docs/backup.md): a retry past retention is told
`too old`, and a whole backup fails only while the replicas that may keep a block are down.

What happens: it comes back by a snapshot, with a gap between its old blocks and what its peers still keep. It gives up
only a gap at the very start of its history, so this one stays. With every replica up, `kestrel status` is degraded for
good. A retry from the gap was also told `history missing` everywhere, and that is fixed.
"""

import signal
import sys
import time

from cluster import Cluster

ALL = range(3)
cluster = Cluster(replicas=3, sets=["storage.snapshot_interval_blocks=8"])
cluster.start(0, 1, sets=["storage.retention_mib=1"])
cluster.start(2)
assert cluster.cli("bootstrap", "--dir", cluster.dir)[0] == 0 and cluster.ready(*ALL)


def pay(replica, nth):
    """About 200 KB of log."""
    link = {"transfers": [{"from": "101", "to": "205", "amount": "1", "reference": "r" * 64}] * 16}
    requests = [{"seq": str(160 * nth + k), "linked": link} for k in range(160)]
    return cluster.api(replica, "/v1/batches", {"client": "1", "requests": requests})["answers"][0]["verdict"]


assert pay(2, 0) == "settled"
cluster.stop(2, how=signal.SIGTERM)
# Enough for the peers to drop the first files of their logs too.
assert all(pay(0, nth) == "settled" for nth in range(1, 220))
assert not any((cluster.data(i) / f"log-{0:020}").exists() for i in (0, 1))
cluster.raise_floor()
cluster.start(2)
assert cluster.ready(*ALL)

deadline, told = time.time() + 25, set()
while time.time() < deadline:
    status, verdicts = cluster.status(), {pay(i, 30) for i in ALL}
    if status["health"] == "healthy" and "too_old" in verdicts:
        print("OK: the cluster is healthy, and the retry is too old")
        sys.exit(0)
    told |= verdicts
    time.sleep(1)
assert "too_old" in told, (status, told)
print(f"BUG: all three are up, and a retry is told {verdicts}. The cluster is {status['health']}: {status['advice']}")
sys.exit(1)
