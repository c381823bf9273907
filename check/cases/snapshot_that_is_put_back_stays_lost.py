# Verdict: holds (found)
"""The archive loses one part of its only snapshot. After the alarm, the operator puts that part back.

Promised: "Put the objects back from any other copy, and run `kestrel archive resolve HEIGHT`" (docs/archive.md). What
happens: the scrub has moved the snapshot's sound head to `damaged/`, and nothing brings it back. So the archive stays
unreadable, although it holds every byte. With --control the part is put back before the scrub.
"""

import re
import sys

from operator_kit import Operator, until, verdict

desk = Operator(replicas=3).open()
# An archive that begins late has one snapshot for its first day.
desk.raise_floor(desk.next_height())
until("an archive", lambda: desk.attempt(f"archive --once --key {desk.keys}/archiver.key --to a")[0] == 0)
desk.stop(0, 1, 2)
(part,) = desk.home.glob("a/state/*/*")
spare = part.rename("spare")
if "--control" not in sys.argv:
    desk.run("archive scrub --from a", exits=1)
spare.rename(part)
for height in re.findall(r"ALARM at height (\d+)", desk.attempt("archive status --from a")[1]):
    desk.run(f"archive resolve {height} --from a")
desk.attempt("archive scrub --from a")
is_refused = desk.attempt(desk.ending("restore a --dir new --replicas 3"))[0] != 0
verdict(is_refused and "all that was lost has been put back, and the archive still cannot be restored")
