# Verdict: holds (found)
"""Approvals are turned off while one replica is down. The other two lose their disks, and none has `approvers.toml`.

Promised (docs/signing.md): "Until the replica is opened, the file keeps any change that the recovery has lost".
What happens: each closed replica writes the old approvers back. `recover` then says that the cluster does not serve,
and `open` demands an order of approvers who were dismissed. With --control the replica goes down after the change.
"""

import shutil
import time

from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3, signed=True).open()
files = [site.dir / f"replica-{i}/approvers.toml" for i in range(3)]
site.next_height()
assert site.balance(0)
if not IS_CONTROL:
    site.stop(0)
site.order("policy require-signatures --approvals 0")
until("the end of the approvers", lambda: not any(files[i].exists() for i in site.running))
site.stop(*site.running)
site.empty(1, 2)
files[0].unlink(missing_ok=True)
shutil.copy(site.dir / "replica-1/no-approvers.toml", site.dir / "replica-0")
site.start(0, 1, 2)

code, _ = site.attempt(f"recover --dir {site.dir} --continue-from {site.offered_height()} --timeout 20")
time.sleep(3)
opened, _ = site.attempt(f"open --dir {site.dir}")
verdict(code != 0 and "`recover` failed", opened != 0 and "`open` is refused, and the cluster stays closed")
