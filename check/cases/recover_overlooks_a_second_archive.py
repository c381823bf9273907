# Verdict: holds (found)
"""A cluster has two archivers, as docs/archive.md advises: the second on another machine, with its own key and store.
The first stops, and a payment settles, which the second stores. Then two disks of three are lost.

Promised (docs/runbooks.md): `recover` refuses while an archive "holds more, cannot be read, or is not named". The disk
that is left has both archivers' marks. What happens: one listed location satisfies the command, which exits with 0 and
gives the payment up without a word about the second archive.
Cause: `archive_advice` (cli/src/recover/archives.rs) asks for the marks only if no location is known, and
`FinalState::is_archived` does not count them. With --control the first archive is not listed either.
"""

import shutil

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
(site.home / "elsewhere").mkdir()
shutil.copy(site.dir / "cluster.toml", "elsewhere")
site.run(f"member keys add 0 --archiver --out elsewhere/second.key {PATIENT}")
second = "archive --once --profile elsewhere/cluster.toml --key elsewhere/second.key --to second"
site.run(second)
site.run(f"archive --once --key {site.keys}/archiver.key --to first")
if IS_CONTROL:
    (site.dir / "archive-locations").unlink()
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2)
assert site.pay(0, 2, 777)["verdict"] == "settled"
acknowledged = site.balance(0)
site.run(second)
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
code, said = site.attempt(recover := f"recover --dir {site.dir} --continue-from {site.offered_height()}")
if code:
    assert "MORE THAN THIS RECOVERY" in site.run(f"{recover} --archive second", exits=1)
    verdict()
site.run(f"open --dir {site.dir}")
verdict(site.balance(0) != acknowledged and "recover gave up a payment that the second archive holds")
