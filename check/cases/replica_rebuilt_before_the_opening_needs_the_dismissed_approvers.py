# Verdict: holds (found)
"""A recovery loses the end of approvals. Before the opening, one replica is rebuilt from the operator's copy.

Promised (docs/signing.md): such a cluster "can be opened without them". What happens: only the replica itself writes
`closed-without-approvers`, so the copy lacks it, and `open` is refused. With --control the machine keeps that file.
"""

import shutil
import time

from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3, signed=True).open()
files = [site.dir / f"replica-{i}/approvers.toml" for i in range(3)]
site.next_height()
assert site.balance(0)
site.stop(0)
site.order("policy require-signatures --approvals 0")
until("the end of the approvers", lambda: not any(files[i].exists() for i in site.running))
site.stop(*site.running)
site.empty(1, 2)
files[0].unlink(missing_ok=True)
shutil.copy(site.dir / "replica-1/no-approvers.toml", site.dir / "replica-0")
shutil.copytree(site.dir, "copies", ignore=shutil.ignore_patterns("data"))
site.start(0, 1, 2)

code, _ = site.attempt(f"recover --dir copies --continue-from {site.offered_height()} --timeout 20")
site.stop(2)
site.empty(2)
if not IS_CONTROL:
    for mark in (site.dir / "replica-2").glob("closed-*"):
        mark.unlink()
    for mark in (site.home / "copies/replica-2").glob("closed-*"):
        shutil.copy(mark, site.dir / "replica-2")
site.start(2)
time.sleep(8)
opened, _ = site.attempt("open --dir copies")
verdict(code != 0 and "`recover` failed", opened != 0 and "`open` is refused, and that replica stays closed")
