# Verdict: holds (found)
"""Four newcomers copy the history from a single voter, and every link has 8 Mbit/s.

Promised (docs/roster.md): a newcomer can be caught up before it has the whole history. If each paced its requests
as if it were alone, final blocks would wait at the source behind all their answers, and the newcomers would stop
serving. With --control there is no history to copy.
"""

import time

from cluster import Cluster
from core_kit import IS_CONTROL, SMALL_SEGMENTS, admit, verdict, write_history

NEW, THIN, PATIENCE_S = (7, 8, 9, 10), ["tuning.link_mbit=8"], 15

cluster = Cluster(replicas=1, sets=[SMALL_SEGMENTS]).found()
write_history(cluster, batches=0 if IS_CONTROL else 300)
cluster.stop(0, how=15)
cluster.start(0, sets=THIN)
assert cluster.ready(0)
admit(cluster, *NEW, sets=THIN)
for seq in range(2, 32):
    assert cluster.pay(0, seq, 1)["verdict"] == "settled"
    time.sleep(1)
    if not cluster.ready(*NEW, seconds=PATIENCE_S):
        assert cluster.exits(*NEW, seconds=0) == [None] * len(NEW)
        verdict(f"a newcomer has not caught up with one payment in {PATIENCE_S} s")
verdict(None)
