# Verdict: holds (new)
"""Two machines of five are suspended for 20 hours with their raw clocks, while the others serve.

No wall clock is wrong. Later all five are down for five hours.
Promised (docs/runbooks.md): the date needs confirming once the ledger "has stood still for over a day", towards which
only "steps of the clocks, and pauses of most machines" count. What happens: the two take their pause for a step, the
others take their limit, and after the blackout nothing is paid. With --control no machine is suspended.
"""

import contextlib
import http.client
import signal
import time

from known_kit import IS_CONTROL, RAW, WALL, Site, transfer, verdict
from operator_kit import comes_true

ALL, SUSPENDED, HOUR_MS = range(5), () if IS_CONTROL else (3, 4), 3600_000
site, seqs = Site(replicas=5), iter(range(1, 10_000))
site.start_with_clocks(*ALL)
site.bootstrap()


def let_pass(hours, suspended=()):
    for i in ALL:
        site.clocks[i][WALL] += hours * HOUR_MS
        site.clocks[i][RAW] += 0 if i in suspended else hours * HOUR_MS


def pays():
    def is_paid():
        with contextlib.suppress(OSError, http.client.HTTPException):
            return "height" in site.call(0, "/v1/transfers", transfer(101, 205, 1, client=1, seq=next(seqs)), 1)

    return comes_true(is_paid, 100)


def with_a_sum():
    return [i for i in ALL if (site.data(i) / "date-gain").exists()]


assert pays()
time.sleep(3)
site.signal(signal.SIGSTOP, *SUSPENDED)
with site.paused(*(i for i in ALL if i not in SUSPENDED)):
    let_pass(20, SUSPENDED)
assert pays()
time.sleep(3)
assert not with_a_sum()
site.signal(signal.SIGCONT, *SUSPENDED)
comes_true(lambda: len(with_a_sum()) == len(ALL), 20)
assert site.ready(*ALL) and pays()
print("replicas that have saved a sum of steps:", with_a_sum())
for i in ALL:
    site.stop(i)
let_pass(5)
site.start_with_clocks(*ALL)
is_paid = pays()
site.cli("date", "show")
verdict(not is_paid and "after a blackout of five hours nothing is paid until the operator confirms the date")
