# Verdict: holds (found)
"""A cluster has two archivers, each with its own key and store. The first stops, and a payment settles, which the
second stores. Every disk is lost, and the operator restores the first archive with its archiver's last height.

Promised (docs/backup.md): `restore` "refuses if the ledger has an archive that neither `archive-locations` nor
`--archive` names". The restored ledger has both marks. What happens: it exits with 0, and names nothing as given up.
Cause: `Survey::findings` (cli/src/backup/survey.rs) has one flag for all marks and one for all locations.
With --control the second archive is named.
"""

import shutil

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1).open()
(site.home / "elsewhere").mkdir()
shutil.copy(site.dir / "cluster.toml", "elsewhere")
site.run(f"member keys add 0 --archiver --out elsewhere/second.key {PATIENT}")
second = "archive --once --profile elsewhere/cluster.toml --key elsewhere/second.key --to second"
site.run(second)
site.run(f"archive --once --key {site.keys}/archiver.key --to first")
assert site.pay(0, 1, 777)["verdict"] == "settled"
site.run(second)
site.stop(0)
site.empty(0)
code, said = site.attempt(site.ending("restore first --dir new --replicas 1" + " --archive second" * IS_CONTROL))
if code and not IS_CONTROL:
    assert "name it with --archive" in said
    assert "holds later requests" in site.run(
        site.ending("restore first --dir new --replicas 1 --archive second"), exits=1
    )
    site.run(site.ending("restore second --dir new --replicas 1 --archive first"))
verdict(code == 0 and "restore gave up a payment that the second archive holds")
