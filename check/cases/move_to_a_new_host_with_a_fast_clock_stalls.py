# Verdict: holds (found)
"""A replica's process is down. A peer moves to a new host, which booted half a minute before, and whose wall clock is 3
s ahead of the old one's. The third replica is down too.

Promised (docs/guarantees.md): the sound replica sees just what it would after a restore that lost 3 s, so it waits and
`kestrel status` says why. It keeps its boot marker, and the two settle once that clock is right, with no vouch for it.
With --vouch the operator vouches for it instead. With --control the clocks agree.
"""

import contextlib
import http.client
import sys
import time

from known_kit import IS_CONTROL, RAW, WALL, Site, transfer, until, verdict

site = Site(replicas=3)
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


def has_logged(text):
    return text in (site.home / "0.log").read_text()


def settles():
    with contextlib.suppress(OSError, http.client.HTTPException):
        return site.call(0, "/v1/transfers", transfer(101, 205, 1, client=1, seq=2), 1).get("verdict") == "settled"


until("a payment or a doubt", lambda: has_logged("restored from a snapshot") or settles())
assert has_logged("restored from a snapshot") != IS_CONTROL
if not IS_CONTROL:
    until("the diagnosis", lambda: "may have been restored" in site.status().get("summary", ""))
if "--vouch" in sys.argv:
    own = ["--config", site.dir / "replica-0/replica.toml", "--set", f'witness_dir="{site.memory}/a0"']
    assert site.cli("vouch", *own)[0] == 0
else:
    site.clocks[1][WALL] = 0
until("a payment or a restart", lambda: has_logged("the replica restarts") or settles())
verdict(has_logged("the replica restarts") and "a replica that was never paused has given up its boot marker")
