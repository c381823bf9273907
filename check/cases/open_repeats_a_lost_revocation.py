# Verdict: holds (S3)
"""A key is revoked. A recovery and a restore each lose that, and the operator opens without repeating it.

Promised (SECURITY.md): a revoked key settles nothing more. The recovery can know of the revocation from the list beside
the profile, and the restore from an old disk. With --control neither loses it.
"""

import shutil

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
assert site.pay(2, 1, 1)["verdict"] == "settled"


def revoke():
    site.ask("member keys revoke 1 1")
    assert all(site.api(i, "/v1/accounts/201", member=2)["account"] for i in site.running)


def is_honoured():
    assert site.attempt(f"balance 201 {PATIENT}", 2)[0] == 0
    return site.attempt(f"balance 101 {PATIENT}", 1)[0] == 0


if IS_CONTROL:
    revoke()
site.run("backup --out backup")
site.stop(2)
if not IS_CONTROL:
    revoke()
site.stop(0, 1)
shutil.copytree(site.dir, "old", ignore=shutil.ignore_patterns("revocations"))
site.empty(0, 1)
site.start(0, 1, 2)
site.recover()
after_recovery = is_honoured()

site.stop(0, 1, 2)
site.run(
    site.giving_up(f"restore backup --profile old/cluster.toml --dir new --replicas 3 --base-port {site.port + 30}")
)
for member in 1, 2:
    shutil.copy(site.key(member), "new/keys")
site.dir, site.keys, site.port = site.home / "new", site.home / "new/keys", site.port + 30
site.start(0, 1, 2)
site.run("bootstrap --dir new")
site.run("open --dir new")
verdict(after_recovery and "the key is back after a recovery", is_honoured() and "the key is back after a restore")
