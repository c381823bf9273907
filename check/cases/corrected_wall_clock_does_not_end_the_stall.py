# Verdict: holds (found)
"""One of five machines has booted with a wall clock that is 3 s ahead. While its replica is stopped, one peer reboots.
Two others then crash, and the replica is started. The three stall, as documented. The operator corrects the clock.

Promised (docs/guarantees.md, Clocks): that stall lasts until "another is back, the clock is corrected, or that replica
is vouched for".
What happens: it goes on with every clock right. The boot date was saved by the wrong clock, and only a majority can
replace it, which needs the rebooted peer, which counts only by that date.
With --control the clock goes wrong only after the boot. With --before it is corrected before the replica is started, so
that no clock is wrong during the outage. With --old the replicas run 0.4.0.
"""

import os
import sys
import time

from known_kit import IS_CONTROL, RAW, WALL, Site, verdict

WRONG, WITNESS, REBOOTED, CRASHED = 0, 1, 2, (3, 4)
OLD = "--old" in sys.argv
site = Site(replicas=5, init=["--rules", "4"] * OLD)
if OLD:
    start = site.start
    site.start = lambda *ids, **more: start(*ids, program=os.environ["KESTREL_0_4"], **more)
site.start_with_clocks(*range(5))
site.bootstrap()
assert site.pay(1, 1, 1)["verdict"] == "settled"


def reboot(i):
    site.stop(i)
    site.reboot(i)
    site.clocks[i][RAW] = -int(1000 * time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
    site.start_with_clocks(i)
    assert site.ready(i)
    time.sleep(2)


site.clocks[WRONG][WALL] = 0 if IS_CONTROL else 3000
reboot(WRONG)
site.clocks[WRONG][WALL] = 3000
time.sleep(6)
site.stop(WRONG)
reboot(REBOOTED)
site.stop(*CRASHED)
if "--before" in sys.argv:
    site.clocks[WRONG][WALL] = 0
site.start_with_clocks(WRONG)
print("at first it serves:", site.ready(WRONG, WITNESS, REBOOTED, seconds=6))
site.clocks[WRONG][WALL] = 0
serves = site.ready(WRONG, WITNESS, REBOOTED, seconds=40) and site.pay(1, 2, 1)["verdict"] == "settled"
print(site.status().get("summary"))
verdict(not serves and "three sound replicas of five settled nothing for 40 s after the wall clock was corrected")
