# Verdict: holds (L4)
"""The machines boot together with their clocks a year ahead, as when a common time source errs. Then they are right.

Promised (docs/guarantees.md): a hold expires soon after its lifetime, whatever the wall clocks do. The operator
confirms the wrong date, so the ledger's date jumps. If holds went by that date, they would then be late or never end.
"""

import sys
import time

from cluster import Cluster

ALL, DAY = range(3), 86400
cluster = Cluster(replicas=3).found()
for seq, skew_s in enumerate((365 * DAY, 0), 1):
    cluster.stop(*ALL)
    cluster.reboot(*ALL)
    cluster.start(*ALL, skew_s=skew_s)
    if skew_s:
        cluster.await_leader()
        code, said = cluster.cli("date", "confirm", time.strftime("%F", time.gmtime(time.time() + skew_s)))
        assert code == 0, said
    assert cluster.ready(*ALL) and cluster.pay(0, seq, 1)["verdict"] == "settled"
transfer = {"from": "102", "to": "202", "amount": "1"}
hold = {"seq": "1", "hold": {"id": "7", "lifetime_ms": "3000", "transfer": transfer}}
sent = time.monotonic()
assert cluster.api(0, "/v1/batches", {"client": "2", "requests": [hold]})["answers"][0]["verdict"] == "settled"
while (is_open := "expires_us" in (hold := cluster.api(0, "/v1/holds/7"))) and time.monotonic() < sent + 30:
    time.sleep(0.1)
assert is_open or hold["code"] == "not_found", hold
lasted = time.monotonic() - sent
is_wrong = is_open or lasted < 3
print(f"{'BUG' if is_wrong else 'holds'}: a hold of 3 s is {'open' if is_open else 'gone'} after {lasted:.1f} s")
sys.exit(is_wrong)
