# Verdict: holds (found)
"""A recovery gives up an archive's last blocks. The archiver goes on in a second archive, and so do payments.

The disks are then lost, and the first archive is restored. Both are in `archive-locations`.
Promised (docs/archive.md): `restore` refuses if another archive in that list holds a later request.
What happens: it compares only heights, and the new timeline is still lower. It exits with 0, names no other archive,
and founds a ledger without the payment. With --control the new timeline has grown past the old one's height.
With --newer the second archive is restored, which is refused for the blocks that the recovery gave up.
"""

import sys

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
archive = f"archive --once --key {site.keys}/archiver.key --to"
for name in "first", "second":
    (site.home / name).mkdir()
site.pay(0, 1, 1)
site.stop(0)
for seq in range(2, 200):
    site.pay(1, seq, 1)
site.run(f"{archive} first")
site.stop(1, 2)
site.reboot(0, 1, 2)
site.empty(1, 2)
site.start(0, 1, 2)
site.recover("--without-archive", site.home / "first")
for seq in range(1000, 1500 if IS_CONTROL else 1001):
    assert (paid := site.pay(0, seq, 777))["verdict"] == "settled"
site.run(f"{archive} second")
site.stop(0, 1, 2)
site.empty(0, 1, 2)
if "--newer" in sys.argv:
    verdict(
        site.attempt(site.ending("restore second --dir new --replicas 3"))[0] and "the newest archive is called short"
    )
code, said = site.attempt(site.ending("restore first --dir new --replicas 3"))
print(said[600:])
assert code == 0 or "holds later requests" in said
verdict(code == 0 and f"the restore gave up the payment at height {paid['height']}, which a listed archive holds")
