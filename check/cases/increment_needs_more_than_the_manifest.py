# Verdict: holds (found)
"""Backups are taken with the founding profile, where nothing is kept between runs. The voters have changed.

Promised (docs/backup.md): `--after` "reads nothing of the earlier backup but its `manifest`, so the other files can go
to cold storage". docs/roster.md says that a client needs a new profile only if all that it knows have gone. What
happens: the manifest is checked before the command learns the handovers, so it fails unless the earlier backup's
`handovers` is there. With --control that file stays.
"""

import shutil
from pathlib import Path

from core_kit import IS_CONTROL, admit, change, verdict
from operator_kit import Operator

desk = Operator(replicas=3).open()
for job in "monday", "tuesday":
    shutil.copy(desk.dir / "cluster.toml", f"{job}.toml")
admit(desk, 7)
change(desk, "--promote", 7, "--release", 0)
desk.next_height()
desk.run("backup --profile monday.toml --out first")
for file in Path("first").iterdir():
    if file.name != "manifest" and not (IS_CONTROL and file.name == "handovers"):
        file.unlink()
code, said = desk.attempt("backup --profile tuesday.toml --after first --out second")
verdict(code and f"no increment can be taken: {said}")
