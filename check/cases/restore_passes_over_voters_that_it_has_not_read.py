# Verdict: holds (found)
"""The operator restores a backup on a machine that has only the profile and a key. The voters hold a later payment.
First they hang with their ports open, and then they are stopped, as the guide's first step says. The only archive
ends before the backup does.

Promised (docs/backup.md): a restore gives up no later request in silence. It must refuse, or name the voters that it
has not read.
"""

import shutil
from pathlib import Path

from known_kit import Site, verdict

site = Site(replicas=3).open()
site.run(f"archive --once --key {site.keys}/archiver.key --to archive")
site.pay(0, 1, 5)
site.run("backup --out backup")
assert site.pay(0, 2, 700)["verdict"] == "settled"
Path("office/keys").mkdir(parents=True)
shutil.copy(site.dir / "cluster.toml", "office")
shutil.copy(site.key(0), "office/keys")


def restore(name: str) -> tuple[int, str]:
    return site.attempt(f"restore backup --profile office/cluster.toml --archive archive --dir {name} --replicas 1")


with site.paused(0, 1, 2):
    hung, _ = restore("first")
site.stop(0, 1, 2)
stopped, said = restore("second")
verdict(
    hung == 0 and "voters that accept a connection and do not answer count as gone",
    stopped == 0 and "0, 1" not in said and "it says only that no later request is in an archive that ends earlier",
)
