# Verdict: holds (new)
"""The date was confirmed once. Then one replica of five is down while the clocks step 23 hours ahead twice.

It comes back, and is restarted if that was not enough.
Promised (docs/guarantees.md): the date jumps ahead "by over a day only once the operator has confirmed it. Smaller
steps add up across restarts". What happens: until it executes a block it knows of no confirmation, and so ignores its
peers' limits. It follows the clocks, and payments are dated 46 hours ahead. With --control the date was never
confirmed.
"""

import time

from desk import PATIENT
from known_kit import IS_CONTROL, WALL, Site, transfer, verdict
from operator_kit import comes_true

ALL, STEP_S = range(5), 23 * 3600
site, seqs = Site(replicas=5), iter(range(1, 10_000))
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


if not IS_CONTROL:
    # Over a day before the first step, whatever the time of day.
    confirmed = time.strftime("%FT%TZ", time.gmtime(time.time() - 7200))
    assert site.cli("date", "confirm", confirmed, *PATIENT.split(), member=0)[0] == 0
assert follows(0, 60)
site.stop(4)
step(1)
assert follows(1, 60) and comes_true(lambda: all((site.data(i) / "date-gain").exists() for i in range(4)), 60)
step(2)
assert not follows(2, 5)
site.start_with_clocks(4)
is_ahead = follows(2, 15)
for _ in range(2):
    if not is_ahead:
        site.stop(4)
        site.start_with_clocks(4)
        is_ahead = follows(2, 10)
verdict(is_ahead and "a payment is dated 46 hours ahead, and nobody has confirmed that date")
