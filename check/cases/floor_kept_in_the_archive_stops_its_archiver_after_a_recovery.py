# Verdict: holds (found)
"""A recovery keeps half of an archived pack. The operator then runs `floor raise --kept-in ARCHIVE` into that half.

Promised (docs/backup.md): the command verifies that the archive holds every block below the new floor. What happens:
it reads the old timeline. Once the archiver enters the new one, that pack no longer counts, so the archive lacks the
payment and the archiver exits with 78 for good. With --control the archiver runs first.
"""

import shutil
import sys

from operator_kit import Operator, verdict

desk = Operator(replicas=3).open()
desk.archive_once("--to archive")
paid, kept = desk.pay(0, 1, 500)["height"], desk.pay(0, 2, 1)["height"]
desk.stop(0)
desk.next_height()
desk.archive_once("--to archive")
desk.stop(1, 2)
desk.reboot(0, 1, 2)
for i in 1, 2:
    shutil.rmtree(desk.data(i))
desk.start(0, 1, 2)
desk.recover("--without-archive", "archive")
if "--control" in sys.argv:
    desk.archive_once("--to archive")
desk.attempt(f"floor raise --to {kept} --kept-in archive")
for i in range(3):
    desk.balance(i)
code = desk.attempt(f"archive --once --key {desk.keys}/archiver.key --to archive")[0]
failed, said = desk.attempt(f"archive receipt {paid}:0 --from archive")
verdict((code or failed) and f"the archiver exits with {code}, and a kept payment's receipt gives: {said[:200]}")
