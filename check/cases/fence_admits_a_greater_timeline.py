# Verdict: holds (J1)
"""A batch that names another timeline is applied, if that timeline's name is greater than the cluster's.

Promised (ledger.proto): "If the cluster has been recovered since, the batch is invalid."

What happens: the gateway refuses only smaller names. But a name is drawn at random above what the disks know of. So a
second recovery, from a disk that the first left out, draws a smaller one half of the time. A payment that is on its way
then outlives its binding, as in `payment_outlives_its_binding`. To need no luck, this case makes the name up.
"""

import contextlib
import sys

from cluster import Cluster
from kestrel import Client, KestrelError, Profile, Transfer

TIMELINE_TERMS = 1 << 28
cluster = Cluster(replicas=1).found()
profile, key = Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text()
bank, hasty = Client(profile, key, deadline_s=60), Client(profile, key, deadline_s=5)
own = bank._used(7).timeline
assert bank._submit_in(own, 7, 1, Transfer(101, 205, 1)).settled
with contextlib.suppress(KestrelError):
    hasty._submit_in(own + TIMELINE_TERMS, 7, 2, Transfer(101, 205, 1))
found = bank.status(7, 2, "linearizable")
print(f"BUG: a batch of another timeline was applied: {found}" if found else "OK: it was not applied")
sys.exit(bool(found))
