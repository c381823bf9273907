# Verdict: fails (old-disks)
"""A majority of the disks go back to older copies, and their machines reboot, so nothing shows that they did.

Promised (README.md): restarting a replica "even with an old or empty disk, may cost time, never a right answer".
docs/guarantees.md excepts a majority of the disks.
What happens: the replicas cannot tell this from a blackout, and go on without an acknowledged payment.
"""

import shutil
import sys

from cluster import Cluster

ALL, OLD = range(3), (0, 1)
cluster = Cluster(replicas=3).found()
cluster.stop(*ALL)
for i in OLD:
    shutil.copytree(cluster.data(i), cluster.home / f"image-{i}")
cluster.start(*OLD)
assert cluster.ready(*OLD) and cluster.pay(0, 1, 777)["verdict"] == "settled"
acknowledged = cluster.balance(0)
cluster.stop(*OLD)
for i in OLD:
    shutil.rmtree(cluster.data(i))
    shutil.copytree(cluster.home / f"image-{i}", cluster.data(i))
cluster.reboot(*OLD)
cluster.start(*ALL)
found = cluster.balance(2) if cluster.ready(*ALL) else acknowledged  # To stall is right.
print(f"acknowledged {acknowledged}, afterwards {found}")
print("BUG: an acknowledged payment is lost" if found != acknowledged else "holds")
sys.exit(found != acknowledged)
