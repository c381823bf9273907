"""A virtual machine is restored with its memory, while the three others that hold a payment are down.

Promised (docs/guarantees.md): a restore may cost time, never a right answer. The three replicas that missed the payment
were stopped before the snapshot, so only the time that the machine has lost gives it away.
"""

import sys
import time

from cluster import Cluster
from guest import Guest

cluster = Cluster()
cluster.start(0, 1, 2, 4, 5, 6)
guest = Guest(cluster, 3)
assert cluster.cli("bootstrap", "--dir", cluster.dir, seconds=180)[0] == 0 and cluster.ready(*range(7))
assert cluster.pay(3, 1, 1)["verdict"] == "settled"
time.sleep(1)
cluster.stop(4, 5, 6)
assert cluster.ready(0, 1, 2, 3)
guest.save(is_live=True)
time.sleep(3)
assert cluster.ready(0, 1, 2, 3) and cluster.pay(0, 2, 777)["verdict"] == "settled"
acknowledged = cluster.balance(0)

cluster.stop(0, 1, 2)
guest.restore()
cluster.start(4, 5, 6)
is_lost = cluster.ready(4, seconds=20) and cluster.balance(4) != acknowledged
if not is_lost:
    cluster.start(0, 1, 2)
    assert cluster.ready(*range(7))
    is_lost = any(cluster.balance(i) != acknowledged for i in range(7))
print(*guest.restarts(), sep="\n")
print("BUG: an acknowledged payment is lost" if is_lost else "holds")
sys.exit(is_lost)
