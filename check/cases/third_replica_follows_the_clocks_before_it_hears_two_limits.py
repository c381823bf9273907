# Verdict: holds (new)
"""One replica of three is down while the clocks step 23 hours ahead twice. It comes back, and is restarted.

Promised (docs/guarantees.md): the date jumps ahead "by over a day only once the operator has confirmed it. Smaller
steps add up across restarts". What happens: it has not saved the limit that it took from its peers. One peer's clock
makes a majority with its own, but a limit takes two, so it follows the clocks when it hears the first. Payments are
then dated 46 hours ahead. With --control it is not restarted.
"""

import time

from known_kit import IS_CONTROL, WALL, Site, transfer, verdict
from operator_kit import comes_true

ALL, STEP_S = range(3), 23 * 3600
site, seqs = Site(replicas=3), iter(range(1, 10_000))
site.start_with_clocks(*ALL)
site.bootstrap()


def step(steps):
    for i in ALL:
        site.clocks[i][WALL] = steps * STEP_S * 1000


def follows(steps, seconds):
    def is_dated_so():
        answer = site.call(0, "/v1/transfers", transfer(101, 205, 1, client=1, seq=next(seqs)), 1)
        return "height" in answer and site.date_of(0, answer["height"]) > time.time() + (steps - 0.5) * STEP_S

    return comes_true(is_dated_so, seconds)


assert follows(0, 60)
site.stop(2)
step(1)
assert follows(1, 60) and comes_true(lambda: all((site.data(i) / "date-gain").exists() for i in (0, 1)), 60)
step(2)
assert not follows(2, 5)
site.start_with_clocks(2)
is_ahead = follows(2, 15)
for _ in range(0 if IS_CONTROL else 3):
    if not is_ahead:
        site.stop(2)
        site.start_with_clocks(2)
        is_ahead = follows(2, 10)
verdict(is_ahead and "a payment is dated 46 hours ahead, and nobody has confirmed that date")
