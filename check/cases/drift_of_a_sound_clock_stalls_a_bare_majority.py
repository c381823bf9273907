# Verdict: holds (found)
"""One of five replicas is stopped for a night, and its machine stays up. Its monotonic clock gains 20 parts in a
million, a tenth of what a sound one may, and every wall clock is right. Two peers reboot in turn meanwhile. In the
morning the other two crash, and the stopped replica is started.

Promised (docs/guarantees.md): any minority may crash, and any majority of processes can restart and serve. Of peers
that have rebooted, the table of stalls lists only the case in which a wall clock "is wrong by half a second".
What happens: the drift is taken for lost time, so the replica stays in doubt and the three settle nothing.
With --control its clock does not drift. The night passes by moving every clock while all processes are stopped.
"""

import time

from known_kit import IS_CONTROL, RAW, WALL, Site, verdict

NIGHT_MS, DRIFT = 12 * 3_600_000, 0 if IS_CONTROL else 20e-6
STOPPED, REBOOTED, CRASHED = 0, (1, 2), (3, 4)
site = Site(replicas=5)
site.start_with_clocks(*range(5))
site.bootstrap()
assert site.pay(0, 1, 1)["verdict"] == "settled"
time.sleep(2)

site.stop(*range(5))
for i in range(5):
    site.clocks[i][WALL] = NIGHT_MS
    site.clocks[i][RAW] = int(NIGHT_MS * (1 + DRIFT * (i == STOPPED)))
site.start_with_clocks(*REBOOTED, *CRASHED)
assert site.ready(*REBOOTED, *CRASHED)
for i in REBOOTED:
    site.stop(i)
    site.reboot(i)
    site.clocks[i][RAW] = -int(1000 * time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
    site.start_with_clocks(i)
    assert site.ready(i)
    time.sleep(1)

site.stop(*CRASHED)
site.start_with_clocks(STOPPED)
serves = site.ready(STOPPED, *REBOOTED, seconds=20) and site.pay(1, 2, 1)["verdict"] == "settled"
print(site.status().get("summary"))
verdict(not serves and "three sound replicas of five, with right clocks, settled nothing for 20 s")
