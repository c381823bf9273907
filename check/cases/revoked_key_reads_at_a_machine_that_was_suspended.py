# Verdict: holds (K72)
"""K72. A key is revoked while one machine is suspended. That machine wakes over ten seconds later, and is cut off.

Promised (SECURITY.md): a revoked key "reads for ten seconds at most". What happens: the monotonic clock has stood
still, so the replica takes its state for recent and answers. With --control only the process is paused.
"""

import os
import sys
import time

from known_kit import IS_CONTROL, WALL, Site, until, verdict

site = Site(replicas=3)
(lost := site.home / "lost").write_bytes(bytes(8))
(gained := site.home / "gained").write_bytes(bytes(16))
shims = f"{site.shim('moved_clocks')} {site.shim('machine_pause')}"
site.start(0, 1)
site.start(2, env={"LD_PRELOAD": shims, "LOST": str(lost), "GAINED": str(gained)})
site.bootstrap()


def reads():
    return "account" in site.call(2, "/v1/accounts/101?token=0", None, 1)


def overwrite(path, nth, number):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), number.to_bytes(8, sys.byteorder), 8 * nth)


until("a read", reads)
with site.paused(2):
    paused_at = time.monotonic()
    site.stop(0, 1)  # Or the revocation would wait in the paused replica's sockets.
    site.start(0, 1)
    assert site.ready(0, 1)
    site.ask("member keys revoke 1 1")
    site.stop(0, 1)
    time.sleep(10)
    if not IS_CONTROL:
        seconds = int(time.monotonic() - paused_at)
        overwrite(lost, 0, seconds)
        overwrite(gained, WALL, 1000 * seconds)
verdict(reads() and "a key reads more than ten seconds after its revocation")
