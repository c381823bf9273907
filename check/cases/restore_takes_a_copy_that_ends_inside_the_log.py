# Verdict: holds (found)
"""The voters hold a payment that came after the backup. The operator's copy of each `data_dir` is cut off in the middle
of the log, and the history's files have not arrived.

Promised (docs/backup.md): `restore` refuses "while it finds no whole log of a voter". What happens: with no --lost it
exits with 0, and says that no later request is on those disks. No disk that has served lacks all of its history files.
Cause: `has_whole_log` (cli/src/backup/old_disks.rs) asks only the log, in which a cut looks like the end.
With --control the copies are whole.
"""

import shutil
from pathlib import Path

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
site.run("backup --out backup")
mark = "after the backup"
payment = {"client": "1", "seq": "1", "from": "101", "to": "205", "amount": "777", "reference": mark}
assert site.api(0, "/v1/transfers", payment)["verdict"] == "settled"
site.stop(0, 1, 2)
for i in range(3):
    if IS_CONTROL:
        shutil.copytree(site.data(i), f"old/replica-{i}/data")
        continue
    (copy := Path(f"old/replica-{i}/data")).mkdir(parents=True)
    (log,) = site.data(i).glob("log-0*")
    (copy / log.name).write_bytes(log.read_bytes().partition(mark.encode())[0][:-1])
shutil.copy(site.dir / "cluster.toml", "old")
code, said = site.attempt("restore backup --profile old/cluster.toml --dir new --replicas 1")
print(*(line for line in said.splitlines() if "No later request" in line))
assert code == 0 or IS_CONTROL or said.count("has no whole log") == 3
verdict(code == 0 and "restore gave up a payment that the disks hold, and called their unfinished copies compared")
