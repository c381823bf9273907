# Verdict: holds (found)
"""All wall clocks gain on the true time, and pass a day's lead in small steps. Nothing restarts, and nobody confirms.

Promised (docs/guarantees.md): the date jumps by over a day only once the operator has confirmed it, and "smaller steps
of the clocks add up". What happens: at the limit the count begins again, each time. The hours between two limits are
skipped in one step here, only to save time. With --control the clocks pass each limit in steps of 2 s, not 25 ms.
"""

import itertools
import time

from known_kit import IS_CONTROL, WALL, Site, transfer, verdict

DAY_MS = 86_400_000
site, seqs = Site(replicas=3), itertools.count(2)
site.start_with_clocks(0, 1, 2)
site.bootstrap()
height = site.pay(0, 1, 1)["height"]
for day, past_ms in itertools.product((1, 2, 3), range(-3000, 3001, 2000 if IS_CONTROL else 25)):
    for clock in site.clocks.values():
        clock[WALL] = day * DAY_MS + past_ms
    time.sleep(0.05)
    height = site.call(0, "/v1/transfers", transfer(101, 205, 1, client=1, seq=next(seqs)), 1).get("height", height)
ahead = (site.date_of(0, height) - time.time()) * 1000 / DAY_MS
verdict(ahead > 1.1 and f"a payment is dated {ahead:.1f} days ahead, with no confirmation and no restart")
