# Verdict: holds (found)
"""One voter is down during a change. Of the other two, one loses its disk, and the new one goes back to a copy from
before.

Promised (docs/runbooks.md, step 4): if no disk has the block that made the present voters, `recover` says to restore
the best disk. What happens: it exits with 0: "A majority of the disks are sound, so there is nothing to recover".
Cause: `nothing_to_recover` (cli/src/recover/mod.rs) notices a voter that takes itself for an observer only if its log
is blank. With --control that disk is empty.
"""

import shutil

from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3).open()
site.ask(f"observer add --port {site.port + 21}")
site.start(7)
assert site.ready(7) and site.balance(7)
with site.paused(7):
    shutil.copytree(site.data(7), "copy")
site.stop(1)
site.ask("roster change --promote 7 --release 2 --without 1 --timeout 60")
site.stop(0, 2, 7)
site.reboot(0, 7)
site.empty(0, 7)
if not IS_CONTROL:
    shutil.move("copy", site.data(7))
for i in 0, 1, 7:
    (site.dir / f"replica-{i}/handovers").unlink()
site.start(0, 1, 7)


def answer():
    said = site.attempt(f"recover --dir {site.dir}")[1]
    return "must answer" not in said and said


verdict("disks are sound" in until("an answer", answer) and "two of three disks went back, and are called sound")
