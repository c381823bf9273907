# Verdict: holds (found)
"""One of three is down. The follower's raw clock steps 0.8 s ahead, once. Later the leader's machine is paused.

Promised (docs/guarantees.md): a payment's date is at most 5 s behind. docs/runbooks.md: a paused machine
restarts by itself. What happens: for 20 minutes the follower neither accuses the leader nor tells it the date. So
payments through the follower, which was never paused, are backdated long after the pause. Release 0.2.0 holds.
With --control no clock steps, and the pause is the same.
"""

import time

from known_kit import IS_CONTROL, RAW, WALL, Site, verdict

PAUSE_S = 20
site = Site(replicas=3, sets=["tuning.place_leader=false"])
site.start_with_clocks(0, 1, 2)
site.bootstrap()
leader, (follower, down) = site.leader(), site.followers()
assert site.pay(leader, 1, 1)["verdict"] == "settled"
time.sleep(1)
site.clocks[follower][RAW] = 0 if IS_CONTROL else 800
time.sleep(5)
site.stop(down)
with site.paused(leader):
    time.sleep(PAUSE_S)
    site.clocks[leader][RAW] = site.clocks[leader][WALL] = -PAUSE_S * 1000
time.sleep(10)
if "its clock has lost" in (site.home / f"{leader}.log").read_text():
    print("The paused machine has restarted.")
    site.start_with_clocks(down)
assert site.ready(*site.running)
sent = time.time()
answer = site.pay(follower, 2, 1)
assert answer["verdict"] == "settled"
behind_s = sent - site.date_of(follower, answer["height"])
print(f"Replica {leader} was paused, and {site.leader()} leads. The date is {behind_s:.1f} s behind.")
verdict(behind_s > 5 and f"a payment that was sent 10 s after the pause is backdated by {behind_s:.0f} s")
