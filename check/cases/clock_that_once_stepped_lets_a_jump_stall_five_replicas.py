# Verdict: holds (found)
"""Five of seven are up. One's raw clock steps 0.8 s ahead, once. Ten seconds later another's jumps 3 s ahead.

Promised (docs/guarantees.md): a faulty monotonic clock "is outvoted by the other replicas' clocks", and a jump stalls
the ledger only while three are down. What happens: for 20 minutes the first replica bears no witness to its peers'
clocks. So the three that the second accuses find no majority, and wait. Release 0.2.0 holds.
With --control the first clock does not step.
"""

import time

from known_kit import IS_CONTROL, RAW, Site, transfer, verdict

site = Site(sets=["tuning.place_leader=false"])
site.start_with_clocks(*range(7))
site.bootstrap()
leader, (stepped, jumped, *rest) = site.leader(), site.followers()
site.stop(*rest[:2])
assert site.pay(leader, 1, 1)["verdict"] == "settled"
time.sleep(2)
site.clocks[stepped][RAW] = 0 if IS_CONTROL else 800
time.sleep(10)
assert site.ready(*site.running) and site.pay(leader, 2, 1)["verdict"] == "settled"

# Not every jump shows it.
for nth in range(1, 7):
    site.clocks[jumped][RAW] += 3000
    time.sleep(3)
    body = {"client": "1", "seq": str(2 + nth)} | transfer(101, 205, 1)
    answers = [site.post_in_background(i, body) for i in site.running]
    deadline = time.monotonic() + 45
    while "settled" not in str(answers) and time.monotonic() < deadline:
        time.sleep(0.1)
    if "settled" not in str(answers):
        break
restarted = [i for i in site.running if "the replica restarts" in (site.home / f"{i}.log").read_text()]
print(f"After jump {nth}, {restarted} have restarted.", site.status()["summary"])
verdict("settled" not in str(answers) and "five connected replicas settle nothing for 45 s")
