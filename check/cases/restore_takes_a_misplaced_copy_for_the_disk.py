# Verdict: holds (found)
"""The voters hold a payment that came after the backup. The operator copies each `data_dir` to `replica-N/data` beside
the profile, as the guide and the error say, with `cp -a` into a directory that it has made. The files then lie in
`replica-N/data/data`, as they always do after `rsync -a HOST:/var/lib/kestrel/data replica-N/data`.

Promised (docs/backup.md): `restore` refuses "while it finds nothing of a voter". What happens: with no --lost at all it
exits with 0, and says that no later request is on those three disks, of which it has read no file.
Cause: `Survey::make` (cli/src/backup/survey.rs) takes any directory that is not empty for the voter's disk, and
`later_on_disk` finds no block where there is no log, snapshot or history.
With --unfinished each copy has ended before its first segment or log. With --control the copies are right.
"""

import shutil
import subprocess
import sys
from pathlib import Path

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
site.run("backup --out backup")
assert site.pay(0, 1, 777)["verdict"] == "settled"
site.stop(0, 1, 2)
for i in range(3):
    Path(copy := f"old/replica-{i}/data").mkdir(parents=True)
    if "--unfinished" in sys.argv and not IS_CONTROL:
        shutil.copy(min(site.data(i).iterdir()), copy)
    else:
        subprocess.run(["cp", "-a", f"{site.data(i)}{'/.' * IS_CONTROL}", copy], check=True)
shutil.copy(site.dir / "cluster.toml", "old")
code, said = site.attempt("restore backup --profile old/cluster.toml --dir new --replicas 1")
print(*(line for line in said.splitlines() if "No later request" in line))
if code and not IS_CONTROL:
    assert said.count("has no whole log") == 3
    site.run("restore backup --profile old/cluster.toml --dir new --replicas 1 --lost 0,1,2")
verdict(code == 0 and "restore gave up a payment that three disks beside the profile hold, and called them compared")
