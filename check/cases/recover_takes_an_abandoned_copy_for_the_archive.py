# Verdict: holds (found)
"""The archiver runs elsewhere, and its `archive-locations` was copied to the operator's directory. Later the archive is
moved with `archive scrub`, the old copy is kept, and the archiver goes on in the new place and raises the floor.
Then two disks of three are lost, and only the new place holds the last payment.

Promised (docs/runbooks.md): `recover` refuses while the archive "holds more, cannot be read, or is not named". The
listed copy ends below a floor that the archiver has set, so it cannot be the whole archive. What happens: `recover`
takes it for that, exits with 0, and gives the payment up.
Cause: `last_lost` (cli/src/recover/archives.rs) asks only whether a copy ends above the disks. With --control the list
is copied again.
"""

import shutil

from known_kit import IS_CONTROL, Site, verdict
from operator_kit import Bucket

bucket, site = Bucket(), Site(replicas=3).open()
(site.home / "elsewhere").mkdir()
shutil.copy(site.dir / "cluster.toml", "elsewhere")
archive = f"archive --once --profile elsewhere/cluster.toml --key {site.key(0)}"
site.run(f"{archive} --to s3://b/old")
old_end = int(site.next_height())
shutil.copy("elsewhere/archive-locations", site.dir)
site.run("archive scrub --from s3://b/old --from s3://b/new")
site.next_height()
site.run(f"{archive} --to s3://b/new --keep-days 0")
assert int(site.ask("floor show")["floor"]) > old_end
if IS_CONTROL:
    shutil.copy("elsewhere/archive-locations", site.dir)
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2)
assert site.pay(0, 2, 777)["verdict"] == "settled"
acknowledged = site.balance(0)
site.run(f"{archive} --to s3://b/new")
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
code, said = site.attempt(f"recover --dir {site.dir} --continue-from {site.offered_height()}")
if code:
    assert "--without-archive" in said
    verdict()
site.run(f"open --dir {site.dir}")
verdict(
    site.balance(0) != acknowledged and "recover gave up a payment, and compared only a copy that ends below the floor"
)
