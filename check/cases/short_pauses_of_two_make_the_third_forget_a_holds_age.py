# Verdict: holds (found)
"""Two of three machines each stand still twice for 0.35 s, as in live migrations. Later their processes restart.

Promised (docs/guarantees.md): a change of leader makes a hold late only by the time until the last block reached "any
replica that the new leader has heard from since". What happens: the third takes its exact clock for a fast one,
and reports no age for 20 minutes. So a hold is confirmed long after its end. Release 0.2.0 holds.
With --control no machine stands still.
"""

import time

from known_kit import IS_CONTROL, RAW, Site, transfer, verdict

LIFETIME_S, GRACE_S = 30, 8
site = Site(replicas=3, sets=["tuning.place_leader=false"])
site.start_with_clocks(0, 1, 2)
site.bootstrap()
leader, (sound, other) = site.leader(), site.followers()
for i in () if IS_CONTROL else (leader, other) * 2:
    time.sleep(2)
    with site.paused(i):
        time.sleep(0.35)
        site.clocks[i][RAW] -= 350
time.sleep(3)
hold = {"seq": "1", "hold": {"id": "7", "transfer": transfer(101, 201, 7), "lifetime_ms": str(LIFETIME_S * 1000)}}
assert site.api(leader, "/v1/batches", {"client": "2", "requests": [hold]})["answers"][0]["verdict"] == "settled"
answered = time.monotonic()
time.sleep(LIFETIME_S - 5)
site.stop(leader, other)
site.start_with_clocks(leader, other)
assert site.ready(0, 1, 2)
time.sleep(5 + GRACE_S)
site.attempt("hold confirm 7 --amount 7 --reference late --deadline-ms 60000", 1)
age_s = time.monotonic() - answered
print(f"Replica {sound} ran throughout.", site.status()["summary"])
verdict(site.gained(201) != 0 and f"a hold of {LIFETIME_S} s was confirmed and paid after {age_s:.0f} s")
