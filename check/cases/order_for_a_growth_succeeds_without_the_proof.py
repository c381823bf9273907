# Verdict: holds (found)
"""An approved order grows five voters to seven, and releases two whose disks hang from the closing block on.

Promised (docs/roster.md): "`kestrel order submit` makes all these checks again", and the change "succeeds only once
that many have stored the growth". What happens: `order submit` says "settled" and exits with 0, with no warning. Only
a later `roster change` or `status` tells that three old disks could undo it. With --control no disk hangs.
"""

import time

from core_kit import await_healthy
from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=5, signed=True).open()
hang, in_roster = site.home / "hang", f"127.0.0.1:{site.client_port(7)}"
site.stop(3, 4)
site.start(3, 4, env={"LD_PRELOAD": site.shim("hang_at_text"), "HANG_FILE": str(hang), "HANG_TEXT": in_roster})
site.admit(7, 8, 9, 10)
await_healthy(site, range(5))
order = site.approved("roster change --promote 7,8,9,10 --release 3,4 --timeout 60")
if not IS_CONTROL:
    hang.touch()
code, said = site.attempt(f"order submit {order} {PATIENT}")
time.sleep(10)
is_unsafe = "could undo" in str(site.status()["advice"])
verdict(code == 0 and "could undo" not in said and is_unsafe and "the order succeeded, although the growth is not safe")
