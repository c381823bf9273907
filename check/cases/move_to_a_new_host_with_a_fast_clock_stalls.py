# Verdict: fails (found)
"""A replica's process is down. A peer moves to a new host, which booted half a minute before, and whose wall clock is 3
s ahead of the old one's. The third replica is down too.

Promised (docs/runbooks.md): "wrong wall clocks cause no restart".
What happens: the sound replica gives up its boot marker, and the ledger stalls.
Cause: `Meeting::least` (replica/src/uptimes.rs) believes the wall clock if the uptime exceeds it by under a minute.
With --control the clocks agree.
"""

import contextlib
import functools
import http.client
import os
import sys
import time

from known_kit import IS_CONTROL, RAW, WALL, Site, transfer, until, verdict

site = Site(replicas=3)
if "--previous" in sys.argv:
    site.start = functools.partial(site.start, program=os.environ["KESTREL_0_2"])
site.start_with_clocks(0, 1, 2)
site.bootstrap()
assert site.pay(0, 1, 1)["verdict"] == "settled"
time.sleep(4)  # This spans several saves.
site.stop(0, 1, 2)
site.reboot(1)
site.clocks[1][WALL] = 0 if IS_CONTROL else 3_000
site.clocks[1][RAW] = 30_000 - int(1000 * time.clock_gettime(time.CLOCK_MONOTONIC_RAW))
site.start_with_clocks(1)
settings = ["--config", site.dir / "replica-1/replica.toml", "--set", f'witness_dir="{site.memory}/a1"']
until("the vouch", lambda: site.cli("vouch", *settings)[0] == 0)
site.start_with_clocks(0)


def has_restarted():
    return "its clock has lost" in (site.home / "0.log").read_text()


def settles():
    with contextlib.suppress(OSError, http.client.HTTPException):
        return site.call(0, "/v1/transfers", transfer(101, 205, 1, client=1, seq=2), 1).get("verdict") == "settled"


until("a payment or a restart", lambda: has_restarted() or settles())
print("It serves:", site.ready(0, seconds=10), site.status().get("summary"))
verdict(has_restarted() and "a replica that was never paused has given up its boot marker for lost time")
