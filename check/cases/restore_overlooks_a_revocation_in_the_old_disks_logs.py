# Verdict: holds (found)
"""A key is revoked from another machine, just before a power cut. A backup is restored, beside all the old disks.

Promised (docs/backup.md): `open` revokes the keys "that `restore` found revoked ... on a disk beside the old profile".
What happens: it searches only the histories, which are synced later than the logs. So the key pays again.
With --control the histories have reached the disks.
"""

import os
import shutil

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
site.run("backup --out backup")
assert all(site.balance(i) for i in range(3))
synced = {it: it.stat().st_size for i in range(3) for it in site.data(i).glob("history-*.blocks")}
site.ask("member keys revoke 1 1")
(site.dir / "revocations").unlink(missing_ok=True)
for _ in range(3):
    assert all(site.api(i, "/v1/accounts/201", member=2)["account"] for i in range(3))
site.stop(0, 1, 2)
site.reboot(0, 1, 2)
site.lose_lists_of_revocations()
for file, size in () if IS_CONTROL else synced.items():
    os.truncate(file, size)

site.run(site.giving_up(f"restore backup --dir new --replicas 3 --base-port {site.port}"))
shutil.copy(site.key(1), "new/keys")
site.dir, site.keys = site.home / "new", site.home / "new/keys"
site.found(is_restored=True)
has_paid = site.attempt(f"transfer --from 101 --to 201 --amount 777 {PATIENT}", 1)[0] == 0
verdict(has_paid and "a key paid although the log of each old disk holds its revocation")
