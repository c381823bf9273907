# Verdict: holds (P53)
"""On a quiet ledger, a read with a token shows a hold as open long after its end. Clients read so by default.

Promised (docs/guarantees.md): an idle leader orders a block when a hold is due.
"""

import sys
import time

from cluster import Cluster

cluster = Cluster(replicas=3).found()
hold = {"id": "1", "lifetime_ms": "500", "transfer": {"from": "101", "to": "201", "amount": "900"}}
[answer] = cluster.api(0, "/v1/batches", {"client": "1", "requests": [{"seq": "1", "hold": hold}]})["answers"]
assert answer["verdict"] == "settled"
time.sleep(6)
held = [cluster.api(i, f"/v1/accounts/101?token={answer['height']}")["account"]["held"] for i in range(3)]
is_shown = held != ["0"] * 3
print(f"{'BUG' if is_shown else 'holds'}: six seconds after a hold of half a second, the account holds {held}")
sys.exit(is_shown)
