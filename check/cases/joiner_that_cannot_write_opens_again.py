# Verdict: holds (F4)
"""A machine that joins a closed cluster, and cannot write `closed-to-members`, is open after a restart.

Promised (docs/runbooks.md): "If the others are still closed to members, it closes itself too".

What happens: it only logs a warning, and goes on to rebuild its disk. At its next start a bare quorum is enough to
serve, and that includes itself. The closed peers in it are no majority, so it stays open.
"""

import contextlib
import shutil
import sys

from cluster import Cluster

cluster = Cluster(replicas=3).found()
assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(2)
assert cluster.cli("member", "keys", "revoke", 1, 1)[0] == 0
cluster.stop(0, 1)
for i in 0, 1:
    shutil.rmtree(cluster.data(i))
cluster.start(0, 1, 2)
cluster.recover(stay_closed=True)

cluster.stop(0)
shutil.rmtree(cluster.data(0))
(cluster.dir / "replica-0/closed-to-members").unlink()
(cluster.dir / "replica-0/closed-to-members.draft").mkdir()  # The write fails, as on a full or read-only disk.
cluster.start(0)
while cluster.exits(0, seconds=0.1) == [None]:
    with contextlib.suppress(OSError):
        if "account" in cluster.api(0, "/v1/accounts/101", member=0):
            break

cluster.stop(0, 2)
cluster.start(0)
if cluster.ready(0, seconds=20) and cluster.pay(0, 2, 7).get("verdict") == "settled":
    print("BUG: the revoked key has paid")
    sys.exit(1)
print("OK: the revoked key is kept out")
