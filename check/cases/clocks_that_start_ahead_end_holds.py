# Verdict: holds (L4)
"""All replicas start once with clocks that are a year ahead, and then again with right ones (L4).

Promised (docs/guarantees.md): no wall clock ends a hold, and the date does not jump by over a day unless the operator
confirms it. If later payments were dated next year, today's statement would lack them.
"""

import sys
import time

from cluster import Cluster

ALL, DAY = range(7), 86400
cluster = Cluster().found()
hold = {"id": "7", "lifetime_ms": str(DAY * 1000), "transfer": {"from": "102", "to": "202", "amount": "1"}}
answers = cluster.api(0, "/v1/batches", {"client": "2", "requests": [{"seq": "1", "hold": hold}]})["answers"]
assert answers[0]["verdict"] == "settled"
cluster.stop(*ALL)
cluster.start(*ALL, skew_s=365 * DAY)
if cluster.ready(*ALL, seconds=20):  # To wait for the operator is right.
    cluster.balance(0)
cluster.stop(*ALL)
cluster.start(*ALL)
assert cluster.ready(*ALL) and cluster.pay(0, 1, 777)["verdict"] == "settled"

period = f"from_time_us={int((time.time() - DAY) * 1e6)}&to_time_us={int((time.time() + DAY) * 1e6)}"
wrong = ["a hold of a day has ended"] * ("expires_us" not in cluster.api(0, "/v1/holds/7"))
wrong += ["today's statement is empty"] * (not cluster.api(0, f"/v1/accounts/101/statement?{period}")["entries"])
print("BUG: " + ", and ".join(wrong) if wrong else "holds")
sys.exit(bool(wrong))
