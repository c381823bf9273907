# Verdict: holds (found)
"""The leader's raw monotonic clock runs at half speed, with a few payments a second. All other clocks are right.

Promised (docs/guarantees.md): a faulty monotonic clock "is outvoted by the other replicas' clocks", and a hold is late
only for the listed causes. What happens: the leader no longer takes its peers' word for the age of its own block, and
keeps the lead. So a hold is confirmed long after its end. Release 0.2.0 holds. With --control that clock keeps time.
"""

import itertools
import threading
import time

from known_kit import IS_CONTROL, RAW, Site, transfer, verdict

LIFETIME_S, GRACE_S = 30, 6
site = Site(sets=["tuning.place_leader=false"])
site.start_with_clocks(*range(7))
site.bootstrap()
leader = site.leader()


def lose():
    began = time.monotonic()
    while not IS_CONTROL:
        site.clocks[leader][RAW] = -int((time.monotonic() - began) * 500)
        time.sleep(0.002)


hold = {"seq": "1", "hold": {"id": "7", "transfer": transfer(101, 201, 7), "lifetime_ms": str(LIFETIME_S * 1000)}}
assert site.api(leader, "/v1/batches", {"client": "2", "requests": [hold]})["answers"][0]["verdict"] == "settled"
answered = time.monotonic()
threading.Thread(target=lose, daemon=True).start()
for seq in itertools.count(1):
    assert site.pay(leader, seq, 1)["verdict"] == "settled"
    time.sleep(0.25)
    age_s = time.monotonic() - answered
    if age_s > LIFETIME_S + GRACE_S or "expires_us" not in site.api(leader, "/v1/holds/7"):
        break
site.attempt("hold confirm 7 --amount 7 --reference late --deadline-ms 60000", 1)
print(f"replica {leader} led, and {site.leader()} leads. The hold lasted at least {age_s:.1f} s")
verdict(site.gained(201) != 0 and f"a hold of {LIFETIME_S} s was confirmed and paid after {age_s:.0f} s")
