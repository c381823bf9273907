# Verdict: holds (found)
"""A payment follows the backup. Two disks are lost. The operator copies the third to `old/replica-2/data`, as step 1 of
the guide says, and runs the command of step 2, which names every voter after --lost.

Promised (backup.md): `restore` refuses if an old disk beside the profile holds later requests. --lost does not excuse a
disk that is there.
The operator's copy of replica.toml names the machine's own data_dir. With --bare there is only the profile and a key.
With --control replica.toml has the default data_dir.
"""

import shutil
import sys
from pathlib import Path

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
site.run("backup --out before")
assert site.pay(2, 1, 700)["verdict"] == "settled" and site.balance(2)
site.stop(0, 1, 2, how=15)
Path("old/keys").mkdir(parents=True)
shutil.copy(site.dir / "cluster.toml", "old")
shutil.copy(site.key(0), "old/keys")
if IS_CONTROL or "--bare" not in sys.argv:
    shutil.copytree(site.dir / "replica-2", "old/replica-2", ignore=shutil.ignore_patterns("data"))
    settings = Path("old/replica-2/replica.toml")
    if not IS_CONTROL:
        settings.write_text(
            settings.read_text().replace('data_dir = "data"', f'data_dir = "{site.home}/on-its-machine"')
        )
shutil.copytree(site.data(2), "old/replica-2/data")

restore = "restore before --profile old/cluster.toml --dir new --replicas 1"
print(*site.cli(*restore.split(), "--lost", "0,1"))
code, said = site.cli(*restore.split(), "--lost", "0,1,2")
print(code, said)
assert code == 0 or "holds later requests" in said
verdict(code == 0 and "restore never read old/replica-2/data, exits with 0, and gives up the payment that it holds")
