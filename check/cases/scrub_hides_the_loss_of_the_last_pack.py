# Verdict: holds (found)
"""The last two objects that the archiver wrote decay: a pack, and the snapshot at its end. The cluster is gone.

Promised: "An archive that has lost blocks above its last snapshot is refused" (docs/archive.md), and a loss raises an
alarm (P103). What happens: the scrub sets the pack aside because the snapshot shows the hole, and then sets the
snapshot aside too. No alarm names the blocks, the archive looks shorter, and `restore` drops an archived payment with
exit 0. With --control there is no scrub.
"""

import re
import shutil
import sys

from operator_kit import Operator, verdict

desk = Operator(replicas=3).open()
for _ in range(3):
    desk.next_height()
    desk.archive_once("--to a --snapshot-seconds 0")
archived = desk.gained(902)
desk.stop(0, 1, 2)
for data in desk.dir.glob("replica-*/data"):
    shutil.rmtree(data)
for path in max(desk.home.glob("a/blocks/*/*/*")), max(desk.home.glob("a/state/*/*")):
    path.write_bytes(bytes(path.stat().st_size))
if "--control" not in sys.argv:
    desk.run("archive scrub --from a", exits=1)
    status = desk.attempt("archive status --from a")[1]
    for height in re.findall(r"lost the snapshot at height (\d+)", status):
        desk.run(f"archive resolve {height} --accept --from a")
    desk.attempt("archive scrub --from a")
if desk.attempt(desk.ending("restore a --dir trial --replicas 3"))[0]:
    verdict(None)
desk.restore("a")
restored = desk.gained(902)
verdict(restored != archived and f"`restore` exits with 0 and has {restored} of {archived} archived payments")
