# Verdict: holds (known)
"""The raw monotonic clock of a cluster's only replica gains in small steps. Its wall clock is right.

Promised (docs/guarantees.md): "A hold never expires early." No peer can find such a clock out, so the wall clock must.
With --control it keeps time.
"""

import time

from known_kit import IS_CONTROL, RAW, Site, transfer, verdict

LIFETIME_S, STEP_MS = 240, 400
site = Site(replicas=1)
site.start_with_clocks(0)
site.bootstrap()
hold = {"seq": "1", "hold": {"id": "7", "transfer": transfer(101, 201, 7), "lifetime_ms": str(LIFETIME_S * 1000)}}
sent = time.monotonic()
assert site.api(0, "/v1/batches", {"client": "2", "requests": [hold]})["answers"][0]["verdict"] == "settled"
for seq in range(1, LIFETIME_S * 1100 // STEP_MS):
    site.clocks[0][RAW] += 0 if IS_CONTROL else STEP_MS
    assert site.pay(0, seq, 1)["verdict"] == "settled"
is_gone = site.api(0, "/v1/holds/7").get("code") == "not_found"
lasted = time.monotonic() - sent
verdict(is_gone and lasted < LIFETIME_S and f"a hold of {LIFETIME_S} s is gone after {lasted:.1f} s")
