# Verdict: fails (known)
"""Four of seven are up, and the raw clock of one jumps 3 s ahead.

Promised (docs/guarantees.md): a connected majority serves. What happens: that replica accuses the other three of having
lost time. They cannot tell this from a restore of their own machines, and wait for a fifth replica.
With --control no clock jumps.
"""

import time

from known_kit import IS_CONTROL, RAW, Site, transfer, verdict

site = Site(sets=["tuning.place_leader=false"])
site.start_with_clocks(*range(7))
site.bootstrap()
leader, (jumped, *rest) = site.leader(), site.followers()
site.stop(*rest[:3])
assert site.pay(leader, 1, 1)["verdict"] == "settled"

# Not every jump shows it.
for nth in range(1, 13):
    site.clocks[jumped][RAW] += 0 if IS_CONTROL else 3000
    time.sleep(3)
    body = transfer(101, 205, 1, client=1, seq=1 + nth)
    answers = [site.post_in_background(i, body) for i in site.running]
    deadline = time.monotonic() + 30
    while "settled" not in str(answers) and time.monotonic() < deadline:
        time.sleep(0.1)
    if "settled" not in str(answers):
        break
verdict("settled" not in str(answers) and f"after jump {nth}, four connected replicas settle nothing for 30 s")
