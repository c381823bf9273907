# Verdict: holds (found)
"""Four of seven wall clocks step ahead by 13 hours, twice. The other three stay right, and no replica restarts.

Promised (docs/guarantees.md): while four clocks agree on a date that is over a day ahead, payments "go on if one clock
is right, and four replicas have not restarted since". What happens: every gateway refuses them.
With --control the four clocks make the same 26 hours in one step.
"""

import time

from known_kit import IS_CONTROL, WALL, Site, transfer, verdict

site = Site()
site.start_with_clocks(*range(7))
site.bootstrap()
assert site.pay(0, 1, 1)["verdict"] == "settled"
for seq, hours in enumerate([26] if IS_CONTROL else [13, 26], 2):
    for i in range(4):
        site.clocks[i][WALL] = hours * 3_600_000
    time.sleep(5)
    for attempt in range(42):
        answer = site.call(attempt % 7, "/v1/transfers", transfer(101, 205, 1, client=1, seq=seq), 1)
        if "height" in answer:
            break
        time.sleep(0.5)
    print(f"{hours} hours ahead: {answer}")
print(site.status().get("summary"))
verdict("height" not in answer and "three clocks are right and nothing has restarted, but all seven refuse payments")
