# Verdict: holds (K15)
"""The voters hold a payment that came after the backup, and are stopped, as the guide's first step says. The operator
restores the backup on a machine that has only the profile and a key.

Promised (docs/backup.md): a restore gives up no later request unless it is told to. It must refuse until each voter's
disk has been compared or named as lost.
"""

import shutil
from pathlib import Path

from known_kit import Site, verdict

site = Site(replicas=3).open()
site.run("backup --out before")
assert site.pay(0, 1, 700)["verdict"] == "settled"
site.run("backup --out after")
site.stop(0, 1, 2)
Path("office/keys").mkdir(parents=True)
shutil.copy(site.dir / "cluster.toml", "office")
shutil.copy(site.key(0), "office/keys")


def restore(backup, options=""):
    return site.attempt(f"restore {backup} --profile office/cluster.toml --dir new --replicas 1 {options}")


code, said = restore("before")
if code == 0:
    verdict("the restore gave up a payment that three stopped voters hold")
assert "--lost 0,1,2" in said
code, said = restore("before", "--lost 0,1")
assert code == 1 and "--lost 2" in said

shutil.copytree(site.data(2), "office/replica-2/data")
code, said = restore("before", "--lost 0,1,2")
assert code == 1 and "holds later requests" in said
assert restore("after", "--lost 0,1")[0] == 0
verdict("")
