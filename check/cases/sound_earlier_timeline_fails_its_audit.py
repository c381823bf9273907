# Verdict: holds (found)
"""An archive begins at a raised floor. A recovery takes the floor back, and the archiver follows it.

Promised (docs/archive.md): the blocks that were given up stay, and are read "with the old profile and `--timeline N`".
What happens: the new timeline's first snapshot counts in the old one too, whose blocks do not reach down to it. So
`audit` calls a history unsound that it passed before. With --control the archiver does not run after the recovery.
With --vanish the old timeline's first snapshot is removed instead, and the scrub is judged.
"""

import shutil
import sys

from operator_kit import Operator, until, verdict

IS_CONTROL, VANISHES = "--control" in sys.argv, "--vanish" in sys.argv
desk = Operator(replicas=3, sets=["storage.snapshot_interval_blocks=20"]).open()
(desk.home / "archive").mkdir()
shutil.copy(desk.dir / "cluster.toml", "old.toml")
desk.pay(0, 1, 1)
desk.stop(0)
for seq in range(2, 100):
    floor = desk.pay(1, seq, 1)["height"]
desk.raise_floor(floor)
feed = "/v1/feed?from_earliest=true"
until("the floor", lambda: all(int(desk.api(i, feed, member=3)["next"]["height"]) >= int(floor) for i in (1, 2)))
for seq in range(100, 150):
    desk.pay(1, seq, 1)
desk.archive_once("--to archive")
first = min((desk.home / "archive/snapshots").iterdir())
desk.run(audit := "audit archive --timeline 0 --profile old.toml")
desk.stop(1, 2)
desk.reboot(0, 1, 2)
for i in 1, 2:
    shutil.rmtree(desk.data(i))
desk.start(0, 1, 2)
desk.recover("--without-archive", desk.home / "archive")
if VANISHES or not IS_CONTROL:
    desk.archive_once("--to archive")
if VANISHES:
    first.write_bytes(b"decayed") if IS_CONTROL else first.unlink()
    verdict(not desk.attempt("archive scrub --from archive")[0] and "the scrub passes without a recorded snapshot")
code, said = desk.attempt(audit)
verdict(code and " ".join(said.split()))
