# Verdict: holds (known)
"""A payment follows the last backup. That backup is restored, while the old disk lies beside the profile.

Promised: data that was confirmed as saved is never lost. What happens: `restore` exits with 0, although that disk
holds the payment. To refuse is right. With --control the backup is taken after the payment.
"""

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1).open()
site.run("backup --out before")
assert site.pay(0, 1, 777)["verdict"] == "settled"
site.run("backup --out after")
site.stop(0)
site.reboot(0)
if site.attempt(f"restore {'after' if IS_CONTROL else 'before'} --dir new --replicas 1 --base-port {site.port}")[0]:
    assert not IS_CONTROL
    site.run("restore after --dir new --replicas 1")
    verdict()
site.dir, site.keys = site.home / "new", site.home / "new/keys"
site.found(is_restored=True)
verdict(site.gained(205) != 777 and "the restore gave up a payment that the old disk holds")
