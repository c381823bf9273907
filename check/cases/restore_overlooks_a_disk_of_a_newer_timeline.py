# Verdict: holds (found)
"""A recovery gives up the archive's last blocks, and a payment settles at a lower height. That archive is restored.

Promised (docs/archive.md): `restore` refuses "if an old replica's disk lies beside the profile and holds a later
request". What happens: it compares only heights, and exits with 0. With --control the archiver has followed.
"""

import shutil
import sys

from operator_kit import Operator, verdict

IS_CONTROL = "--control" in sys.argv
desk = Operator(replicas=3).open()
(desk.home / "archive").mkdir()
desk.pay(0, 1, 1)
desk.stop(0)
for seq in range(2, 100):
    given_up = desk.pay(1, seq, 1)
desk.archive_once("--to archive")
desk.stop(1, 2)
desk.reboot(0, 1, 2)
for i in 1, 2:
    shutil.rmtree(desk.data(i))
desk.start(0, 1, 2)
desk.recover("--without-archive", desk.home / "archive")
assert int(desk.pay(0, 100, 777)["height"]) < int(given_up["height"])
if IS_CONTROL:
    desk.archive_once("--to archive")
desk.stop(0, 1, 2)
code, said = desk.attempt(desk.ending("restore archive --dir new --replicas 3"))
assert code == 0 or (not IS_CONTROL and "holds later requests" in said)
verdict(code == 0 and not IS_CONTROL and "the restore gave up a payment that the old disks hold")
