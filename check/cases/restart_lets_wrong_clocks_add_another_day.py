# Verdict: holds (known)
"""The machines' common time source steps ahead by 23 hours. The replicas are restarted, and it steps as far again.

Promised (docs/guarantees.md): the date jumps ahead "by over a day only once the operator has confirmed it".
What happens: a restart forgets the first step, so payments are dated 46 hours ahead. With --control none restarts.
"""

import time

from known_kit import IS_CONTROL, WALL, Site, transfer, verdict
from operator_kit import comes_true

ALL, STEP_S = range(3), 23 * 3600
site, seqs = Site(replicas=3), iter(range(1, 10_000))
site.start_with_clocks(*ALL)
site.bootstrap()


def follows(steps):
    for i in ALL:
        site.clocks[i][WALL] = steps * STEP_S * 1000

    def is_dated_so():
        answer = site.call(0, "/v1/transfers", transfer(101, 205, 1, client=1, seq=next(seqs)), 1)
        return "height" in answer and site.date_of(0, answer["height"]) > time.time() + (steps - 0.5) * STEP_S

    return comes_true(is_dated_so, 60)


assert follows(1)
for i in () if IS_CONTROL else ALL:
    site.stop(i)
    site.start_with_clocks(i)
    assert site.ready(*ALL)
verdict(follows(2) and "a payment is dated 46 hours ahead, and nobody has confirmed that date")
