# Verdict: holds (found)
"""No replica has the older history, and one pack in the middle of the only archive is damaged.

Promised (docs/archive.md): `archive fill` gives a replica the blocks that it lacks, and says how many the archive does
not hold. What happens: it stops at that pack in every run, so the sound packs below it are never filled, and their
payments have no receipt. If the pack is removed instead, as with --removed, the command refuses to fill anything.
Cause: `Reader::fill` (archive/src/read/fill.rs) passes over a pack that is not listed, but not one that cannot be read.
And `Reader::open` refuses an archive with a hole above its last snapshot. With --control the pack is sound.
"""

import signal
import sys
from pathlib import Path

from known_kit import IS_CONTROL, verdict
from operator_kit import Operator

desk, paid = Operator(replicas=1).open(), []
for seq in 1, 2, 3:
    paid.append(desk.pay(0, seq, 500)["height"])
    desk.archive_once("--to archive")
desk.stop(0, how=signal.SIGTERM)
desk.start(0, sets=["storage.snapshot_interval_blocks=5"])
assert desk.ready(0)
while int(desk.next_height()) < 60:
    pass
desk.stop(0, how=signal.SIGTERM)
for path in desk.data(0).glob("history-0*"):
    path.unlink()


def holds(pack: Path, height: str) -> bool:
    first, last = map(int, pack.name.split("-")[:2])
    return first <= int(height) <= last


pack = next(it for it in Path("archive/blocks").rglob("*-*") if holds(it, paid[1]))
assert not holds(pack, paid[0]) and not holds(pack, paid[2])
if "--removed" in sys.argv:
    pack.unlink()
elif not IS_CONTROL:
    pack.write_bytes(pack.read_bytes()[:-1])
for _ in range(2):
    desk.attempt(f"archive fill --config {desk.dir}/replica-0/replica.toml --from archive")
desk.start(0)
assert desk.ready(0)
lacking = [it for it in (paid[0], paid[2]) if "header" not in desk.api(0, f"/v1/header?height={it}")]
verdict(lacking and f"the archive holds the blocks {lacking} in sound packs, and fill does not bring them back")
