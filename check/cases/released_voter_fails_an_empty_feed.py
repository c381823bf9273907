# Verdict: holds (core)
"""A member asks a released voter for its feed, while the whole cluster is healthy.

Promised (docs/roster.md): a released voter "still answers a read, as an observer does". What happens: an empty page
fails with "this replica is out of touch with a majority", which is false. With --control the member asks an observer.
"""

import time

from cluster import Cluster
from core_kit import IS_CONTROL, admit, await_healthy, change, verdict

cluster = Cluster(replicas=3).found()
admit(cluster, 7, 8)
change(cluster, "--promote", 7, "--release", 2)
await_healthy(cluster, (0, 1, 7))
asked = 8 if IS_CONTROL else 2
for _ in range(20):
    cluster.balance(asked)  # This read is linearizable, so the replica is in touch.
    page = cluster.call(asked, "/v1/feed", None, 1)
    if "out of touch" not in page.get("detail", ""):
        verdict(None)
    time.sleep(0.2)
verdict(f"a replica that answers linearizable reads fails a feed with: {page['detail']}")
