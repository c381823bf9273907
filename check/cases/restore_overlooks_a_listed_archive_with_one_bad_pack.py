# Verdict: holds (found)
"""A short copy of an archive is restored. The listed archive has a later payment, and after it one decayed idle pack.

Promised (docs/archive.md): `restore` refuses if another archive in `archive-locations` holds a later
request. `recover` refuses for a listed copy that it cannot read.
What happens: the search stops at the first error. `restore` prints a note, exits with 0, and founds a ledger without
the payment, whose pack is sound. With --control nothing decays.
"""

import shutil

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1).open()
(site.home / "archive").mkdir()
archive = f"archive --once --key {site.keys}/archiver.key --to archive"
site.run(archive)
shutil.copytree("archive", "copy")
assert (paid := site.pay(0, 1, 777))["verdict"] == "settled"
site.run(archive)
site.run(archive)
site.stop(0)
site.empty(0)
last = max((site.home / "archive/blocks").rglob("*-*"))
assert int(last.name.split("-")[0]) > int(paid["height"])
if not IS_CONTROL:
    last.write_bytes(last.read_bytes()[:-1])
code, said = site.attempt(site.ending("restore copy --dir new --replicas 1 --json"))
assert code == 0 or "the archive in" in said
verdict(code == 0 and f"the restore gave up the payment at height {paid['height']}, which is in a sound listed pack")
