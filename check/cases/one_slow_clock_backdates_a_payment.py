# Verdict: holds (Q6)
"""The last block is three days old. Four replicas restart, and one of their clocks is behind.

Promised (docs/guarantees.md): a minority of wrong clocks backdates no payment. If blocks were stamped by the slowest of
the four clocks, today's statement would lack today's payment.
"""

import functools
import sys
import time

from cluster import Cluster

DAY = 86400
cluster = Cluster()
cluster.start = functools.partial(cluster.start, skew_s=-3 * DAY)
cluster.found()
del cluster.start
assert cluster.pay(0, 1, 1)["verdict"] == "settled"
cluster.stop(*range(7))

cluster.start(0, 1, 2)
cluster.start(3, skew_s=-10 * DAY)
since_us = int((time.time() - 3600) * 1e6)
if cluster.ready(0, 1, 2, 3, seconds=20):  # To wait for more clocks is right.
    cluster.pay(0, 2, 777)
cluster.start(4, 5, 6)
cluster.await_leader()
code, said = cluster.cli("date", "confirm", time.strftime("%F", time.gmtime()))
assert code == 0 and cluster.ready(*range(7)), said
payment = cluster.pay(0, 2, 777)  # If this is a repeat, it is told the first attempt's place.
assert payment["verdict"] == "settled"
stamp = int(cluster.api(0, f"/v1/header?height={payment['height']}")["header"]["time_us"]) / 1e6
entries = cluster.api(0, f"/v1/accounts/101/statement?from_time_us={since_us}")["entries"]
print(f"the payment is dated {(time.time() - stamp) / DAY:.1f} days ago")
print("holds" if entries else "BUG: the statement of the last hour lacks a payment that is seconds old")
sys.exit(not entries)
