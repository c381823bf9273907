# Verdict: holds (core)
"""Three voters grow to five, and one's disk hangs at the closing block. After a power cut, the other two start on
disks from before the announcement. So only one old voter knows of the candidates, and none of the growth.

Promised (docs/roster.md): the roll call needs the candidates, and a minority of old disks loses nothing.
"""

import shutil

from core_kit import admit, await_healthy
from known_kit import Site, until, verdict

site, OLD, NEW = Site(replicas=3).open(), (0, 1, 2), (7, 8)
hang, in_roster = site.home / "hang", f"127.0.0.1:{site.client_port(7)}"
site.stop(2)
site.start(2, env={"LD_PRELOAD": site.shim("hang_at_text"), "HANG_FILE": str(hang), "HANG_TEXT": in_roster})
for i in 0, 1:
    await_healthy(site, OLD)
    with site.paused(i):
        shutil.copytree(site.dir / f"replica-{i}", f"copy-{i}")
await_healthy(site, OLD)
admit(site, *NEW)
await_healthy(site, OLD)
until("all to store the roster", lambda: all(it["ready"] for it in site.ask("roster show")["replicas"]))
hang.touch()
site.run("roster change --promote 7,8 --timeout 60 --deadline-ms 60000")
assert site.pay(0, 1, 700)["verdict"] == "settled"
acknowledged = site.balance(0)

site.stop(*OLD, *NEW)
site.reboot(*OLD, *NEW)
for i in 0, 1:
    shutil.rmtree(site.dir / f"replica-{i}")
    shutil.move(f"copy-{i}", site.dir / f"replica-{i}")
(site.dir / "replica-2/handovers").unlink(missing_ok=True)  # The command wrote it, and no real machine would share it.
site.start(*OLD)
if site.ready(0, 1, seconds=5):
    verdict("the old voters go on without the candidates")
print(site.status().get("advice"))
site.start(*NEW)
assert site.ready(*OLD, *NEW), site.status()
verdict(any(site.balance(i) != acknowledged for i in (*OLD, *NEW)) and "an acknowledged payment is lost")
