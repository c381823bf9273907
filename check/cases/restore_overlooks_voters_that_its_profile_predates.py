# Verdict: holds (found)
"""The operator keeps a copy of `cluster.toml` apart from the backups, as the guide says. Later a voter is replaced.
After the next backup a payment settles. The two founding voters that are left lose their disks, and the new one is
stopped. The operator restores with the kept profile, and truly names as lost the voters that the command asks about.

Promised (docs/backup.md): `restore` "refuses too while it finds nothing of a voter". The backup holds the handover that
names the new one. What happens: it exits with 0, and never mentions that voter, whose disk has the payment.
Cause: `Survey::make` (cli/src/backup/survey.rs) takes the voters from the profile, and not from the source.
With --control the profile is the present one.
"""

import re
import shutil
from pathlib import Path

from desk import PATIENT
from known_kit import IS_CONTROL, verdict
from operator_kit import Operator, until

site = Operator(replicas=3).open()
Path("safe").mkdir()
shutil.copy(site.dir / "cluster.toml", "safe")
site.add_observer(7)
site.stop(0)
shutil.rmtree(site.data(0))
until("the change", lambda: site.attempt(f"roster change --promote 7 --drop 0 {PATIENT}")[0] == 0)
if IS_CONTROL:
    shutil.copy(site.dir / "cluster.toml", "safe")
site.run("backup --out backup")
assert site.pay(7, 1, 777)["verdict"] == "settled"
site.stop(1, 2, 7)
for i in 1, 2:
    shutil.rmtree(site.data(i))
restore = "restore backup --profile safe/cluster.toml --dir new --replicas 1"
asked = re.search(r"--lost ([\d,]+)", site.run(restore, exits=1))[1]
if "7" in asked.split(","):
    verdict()
code, _ = site.attempt(f"{restore} --lost {asked}")
verdict(code == 0 and "restore gave up a payment of a voter that the backup names, and asked only about " + asked)
