# Verdict: holds (found)
"""A signed payment of the Rust client is mistimed on a slow line, which goes silent once the client has read the date.

Promised (N17): a call ends at its deadline. What happens: the second attempt has a whole new deadline. With --control
the clocks agree.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from clients_kit import Line
from known_kit import IS_CONTROL, Site, until, verdict

DEADLINE_S, DELAY_S = 25, 2.5
site = Site(replicas=1, signed=True)
site.start(0, skew_s=0 if IS_CONTROL else 60)
site.bootstrap()
line = Line(site)
line.up_s[0] = DELAY_S
payment = f"transfer --from 101 --to 201 --amount 1 --reference late-invoice --deadline-ms {DEADLINE_S * 1000}"
call = ThreadPoolExecutor().submit(site.attempt, f"{payment} --profile {line.profile}", 1)
until("the payment", lambda: call.done() or site.has_logged(0, "late-invoice"), pause_s=0.05)
arrived = time.monotonic()
time.sleep(DELAY_S / 2)
line.up_s[0] = 1000
call.result()
print(f"The call ended {(took_s := time.monotonic() - arrived):.1f} s after its first attempt had arrived")
assert site.has_logged(0, "late-invoice")
verdict(took_s > DEADLINE_S + 1 and f"a call with a deadline of {DEADLINE_S} s took over {took_s:.0f} s")
