# Verdict: holds (L4)
"""A majority of the clocks is a year ahead for a few seconds, as when a common time source errs. Then they are right
again.

Promised (docs/guarantees.md): an acknowledged request's "effect, its outcome and its receipt survive", "until retention
takes it". Four wrong clocks are excepted only "as far as times and holds go". docs/backup.md warns of the rest.
What happens: every replica, also one whose own clock is right, deletes for good a history that is a minute old under
`retention_days = 30`. The ledger's time then stands still for a year, so no new hold expires. Only restoring an older
backup mends that.
"""

import sys
import time

from cluster import Cluster

ALL, WRONG, YEAR = range(3), (0, 1), 365 * 86400
cluster = Cluster(replicas=3, sets=["storage.retention_days=30", "storage.snapshot_interval_blocks=50"]).found()
first = cluster.pay(0, 1, 777)
transfer = {"from": "102", "to": "202", "amount": "1", "reference": "x" * 64}
for n in range(480):  # More than one segment of the history.
    requests = [{"seq": str(n * 1024 + k), "transfer": transfer} for k in range(1024)]
    assert "answers" in cluster.api(n % 3, "/v1/batches", {"client": "9", "requests": requests})


def restart(skew_s):
    for i in WRONG:
        cluster.stop(i)
        cluster.start(i, skew_s=skew_s)
        assert cluster.ready(i)


restart(YEAR)
cluster.balance(2)
time.sleep(2)
restart(0)

answers = [cluster.api(i, f"/v1/receipts/{first['height']}/{first['index']}").get("code", "receipt") for i in ALL]
print("the receipt of a payment made a minute ago, at each replica:", answers)
hold = {"seq": "1", "hold": {"id": "7", "lifetime_ms": "100", "transfer": transfer}}
assert cluster.api(2, "/v1/batches", {"client": "2", "requests": [hold]})["answers"][0]["verdict"] == "settled"
time.sleep(5)
left = cluster.api(2, "/v1/holds/7")
print(
    "a hold of 100 ms, 5 s later:",
    f"expires in {(int(left['expires_us']) / 1e6 - time.time()) / 86400:.0f} days" if "expires_us" in left else "gone",
)
is_lost = "receipt" not in answers
print("BUG: outcomes and receipts are gone from every replica" if is_lost else "holds")
sys.exit(is_lost)
