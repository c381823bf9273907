# Verdict: holds (found)
"""The power fails on all replicas just after a payment, and the archive, which lacks it, is restored beside the disks.

Promised (docs/archive.md): `restore` refuses "if an old replica's disk lies beside the profile and
holds a later request". What happens: it reads only the history, which is synced only before a snapshot, and not the
log. It exits with 0, and the acknowledged payment is gone. With --control the processes are only killed.
"""

import os
import sys

from operator_kit import Operator, until, verdict

desk = Operator(replicas=3).open()
desk.next_height()
desk.archive_once("--to archive")
desk.run("backup --out earlier")  # Any snapshot, with its sync, comes before the payment.
sizes = {path: path.stat().st_size for i in range(3) for path in desk.data(i).glob("history-*.blocks")}
assert desk.pay(0, 1, 500)["verdict"] == "settled"
until("the block in every history", lambda: all(path.stat().st_size > size for path, size in sizes.items()))
for i in range(3):
    desk.balance(i)
desk.stop(0, 1, 2)
if "--control" not in sys.argv:
    desk.reboot(0, 1, 2)
    for path, size in sizes.items():
        os.truncate(path, size)
code, said = desk.attempt(desk.ending("restore archive --dir new --replicas 3"))
desk.start(0, 1, 2)
assert desk.ready(0, 1, 2) and desk.gained(205) == 500, "the old disks hold the payment"
assert code == 0 or "holds later requests" in said, said
verdict(code == 0 and "restore exits with 0 without a payment that all three old disks beside the profile hold")
