# Verdict: holds (known)
"""The archiver has a copy of the profile, as on a machine of its own. Two disks of three are lost, and only the archive
holds the last payment. The operator runs `recover` without --archive.

Promised: data that was confirmed as saved is never lost. What happens: `recover` exits with 0 and gives the payment up.
With --control the archiver uses the operator's profile, and `recover` refuses. With --late the archiver first runs
when the disk that is left has stopped.
"""

import shutil
import sys

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
profile = site.dir / "cluster.toml"
if not IS_CONTROL:
    (site.home / "elsewhere").mkdir()
    profile = shutil.copy(profile, "elsewhere")
archive = f"archive --once --profile {profile} --key {site.keys}/archiver.key --to archive"
if "--late" not in sys.argv:
    site.run(archive)
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2)
assert site.pay(0, 2, 777)["verdict"] == "settled"
acknowledged = site.balance(0)
site.run(archive)
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
code, said = site.attempt(recover := f"recover --dir {site.dir} --continue-from {site.offered_height()}")
if code:
    assert "--without-archive" in said
    assert "MORE THAN THIS RECOVERY" in site.run(f"{recover} --archive archive", exits=1)
    site.run(f"{recover} --without-archive archive")
    verdict()
site.run(f"open --dir {site.dir}")
verdict(site.balance(0) != acknowledged and "recover gave up a payment that the archive holds")
