# Verdict: holds (found)
"""A replica's process is down. Meanwhile a peer moves from a host whose wall clock was two hours behind to one whose
clock is right, and which has been up for an hour. The third replica is down too.

Promised (docs/guarantees.md): the two settle, since the new host's clock is right.
With --control the old host's clock was right.
"""

import contextlib
import functools
import http.client
import os
import sys
import time

from known_kit import IS_CONTROL, RAW, WALL, Site, transfer, until, verdict

HOUR_MS = 3_600_000
site = Site(replicas=3)
if "--previous" in sys.argv:
    site.start = functools.partial(site.start, program=os.environ["KESTREL_0_2"])
site.start_with_clocks(0, 1, 2)
site.bootstrap()
assert site.pay(0, 1, 1)["verdict"] == "settled"
site.clocks[1][WALL] = 0 if IS_CONTROL else -2 * HOUR_MS
time.sleep(4)  # This spans several saves.
site.stop(0, 1, 2)
site.reboot(1)
site.clocks[1][WALL] = 0
site.clocks[1][RAW] = HOUR_MS - int(1000 * time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
site.start_with_clocks(1)
settings = ["--config", site.dir / "replica-1/replica.toml", "--set", f'witness_dir="{site.memory}/a1"']
until("the vouch", lambda: site.cli("vouch", *settings)[0] == 0)
site.start_with_clocks(0)


def has_doubted():
    return "restored from a snapshot" in (site.home / "0.log").read_text()


def settles():
    with contextlib.suppress(OSError, http.client.HTTPException):
        return site.call(0, "/v1/transfers", transfer(101, 205, 1, client=1, seq=2), 1).get("verdict") == "settled"


until("a payment or a doubt", lambda: has_doubted() or settles())
print("It serves:", site.ready(0, seconds=10), site.status().get("summary"))
verdict(has_doubted() and "a replica that was never paused doubts its clock")
