# Verdict: holds (found)
"""`kestrel open` misses one voter of three. Later a promoted voter is rebuilt from the directory that it was given.

Promised (P38; B13): a replica that comes back on an empty disk serves by itself. What happens: it starts as an
observer, closes because one voter is closed, learns that it votes, and then waits for an order. Most voters are now
closed, so the third closes too once it has restarted. With --control the promoted voter keeps its directory.
"""

import shutil
import time

from core_kit import admit, change
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3).open()
admit(site, 7)
shutil.copytree(site.dir / "replica-7", "as-given", ignore=shutil.ignore_patterns("data"))
change(site, "--promote", 7, "--release", 0)
assert all(site.balance(i) for i in (1, 2, 7))
site.stop(0, 1, 2, 7)
site.empty(1, 2)
site.start(1, 2, 7)
site.run(f"recover --dir {site.dir} --continue-from {site.offered_height()} --without-observer 0")

site.stop(2)
mark = site.dir / "replica-2/closed-to-members"
on_its_machine = mark.read_text()
site.run(f"open --dir {site.dir}", exits=1)
mark.write_text(on_its_machine)
site.start(2)
until("three voters", lambda: "3 of 3 vote" in site.status().get("summary", ""))
site.next_height()

site.stop(7)
if not IS_CONTROL:
    site.reboot(7)
    shutil.rmtree(site.dir / "replica-7")
    shutil.copytree("as-given", site.dir / "replica-7")
with site.paused(1):  # This only decides whom it hears first.
    site.start(7)
    time.sleep(3)
until("three voters", lambda: "3 of 3 vote" in site.status().get("summary", ""))
site.stop(1)
site.start(1)
until("three voters", lambda: "3 of 3 vote" in site.status().get("summary", ""))
time.sleep(5)
closed = [i for i in (1, 7) if (site.dir / f"replica-{i}/closed-to-members").exists()]
code = site.attempt("transfer --from 101 --to 201 --amount 1", 1)[0]
verdict(closed and f"the opened voters {closed} have closed again, and a payment ends with {code}")
