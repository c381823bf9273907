# Verdict: holds (W12)
"""At its limit on ranges, a member's batch is decided back to front.

Promised (docs/guarantees.md, and ledger.proto): "Requests of one batch are executed in order."

What happens: a later batch has overtaken this one. Its last number touches that batch's range, so it is recorded, while
the numbers before it are over bound and are sent again afterwards, as `retry` says. So the confirmation is refused for
good, and then its hold settles.
"""

import sys

from cluster import Cluster

cluster = Cluster(replicas=1).found()
assert cluster.cli("member", "limits", 1, "--ranges-max", 1)[0] == 0
assert cluster.pay(0, 3, 1)["verdict"] == "settled"
transfer = {"from": "101", "to": "205", "amount": "500"}
hold = {"seq": "1", "hold": {"id": "1", "lifetime_ms": "60000", "transfer": transfer}}
requests, final = [hold, {"seq": "2", "confirm": {"id": "1", "transfer": transfer}}], {}
for _attempt in range(5):
    reply = cluster.api(0, "/v1/batches", {"client": "1", "requests": requests})
    print(reply)
    again = reply.get("retry", {}).get("requests", [])
    final |= {
        it["seq"]: answer
        for nth, (it, answer) in enumerate(zip(requests, reply["answers"], strict=False))
        if nth not in again
    }
    if not (requests := [requests[nth] for nth in again]):
        break
    assert cluster.cli("member", "limits", 1, "--ranges-max", 10)[0] == 0
places = [(int(final[seq]["height"]), final[seq]["index"]) for seq in "12"]
if places == sorted(places):
    print("OK: the batch was decided in order")
    sys.exit(0)
print(
    f"BUG: the confirmation was {final['2']['verdict']} at {places[1]}, "
    f"before its hold {final['1']['verdict']} at {places[0]}"
)
sys.exit(1)
