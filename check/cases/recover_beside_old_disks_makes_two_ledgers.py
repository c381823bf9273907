# Verdict: fails (old-disks)
"""`kestrel recover` is run although a majority's disks are intact on machines that are only out of reach.

Promised (docs/guarantees.md): there is one order, and each number is applied at most once. The page excepts this case.
What happens: the old machines never hear of the recovery, and settle another payment under the same number. Here the
two sides run in turn, which they cannot tell from a partition.
"""

import sys

from cluster import Cluster

OLD = (0, 1)
cluster = Cluster(replicas=3).found()
assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(0, 1, 2)
cluster.start(2)
cluster.start(*OLD, host="b")
cluster.recover()
assert cluster.pay(2, 2, 777)["verdict"] == "settled"
cluster.stop(0, 1, 2)
cluster.start(*OLD)
is_forked = cluster.ready(*OLD) and cluster.pay(0, 2, 888).get("verdict") == "settled"  # To stall is right.
print("BUG: one number has settled two payments" if is_forked else "holds")
sys.exit(is_forked)
