# Verdict: holds (found)
"""The newest snapshot loses a part for good. The operator resolves the alarm without `--accept`, and restores.

Promised: "Without a snapshot, readers start from the one before" (docs/archive.md). What happens: `resolve` lists the
snapshot again without looking at its parts, so an archive that could be restored no longer can.
With --control the operator adds `--accept`.
"""

import re
import sys

from operator_kit import Operator, verdict

desk = Operator(replicas=3).open()
for _ in range(3):
    desk.next_height()
    desk.archive_once("--to a --snapshot-seconds 0")
max(desk.home.glob("a/state/*/*")).unlink()
desk.run("archive scrub --from a", exits=1)
(height,) = re.findall(r"ALARM at height (\d+)", desk.attempt("archive status --from a")[1])
desk.run(desk.ending("restore a --dir before --replicas 3"))
desk.attempt(f"archive resolve {height} --from a" + " --accept" * ("--control" in sys.argv))
code, said = desk.attempt(desk.ending("restore a --dir after --replicas 3"))
verdict(code and f"after `resolve`, `restore` says {said!r}")
