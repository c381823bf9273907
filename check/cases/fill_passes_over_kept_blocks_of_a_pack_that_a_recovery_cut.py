# Verdict: holds (found)
"""A recovery keeps the first half of an archived pack, and the only disk that is left has lost its history.

Promised (docs/archive.md): `archive fill` gives a replica the blocks that it lacks, and the archiver follows a
recovery. What happens: a pack counts only if its last block was kept. So fill says that the archive does not hold
those blocks. With --control the recovery keeps the whole pack.
"""

import shutil
import signal
import sys

from operator_kit import Operator, verdict

desk = Operator(replicas=3).open()
paid = desk.pay(0, 1, 500)
desk.run("backup --out backup")
desk.restore("backup")  # The payment is then in no log, as after any snapshot.
if "--control" not in sys.argv:
    desk.stop(0, how=signal.SIGTERM)
desk.next_height()
desk.archive_once("--to archive")
if "--control" in sys.argv:
    desk.balance(0)
desk.stop(*desk.running, how=signal.SIGTERM)
desk.reboot(0, 1, 2)
for i in 1, 2:
    shutil.rmtree(desk.data(i))
for path in desk.data(0).glob("history-0*"):
    path.unlink()
desk.start(0, 1, 2)
desk.recover("--without-archive", "archive")
desk.stop(0, how=signal.SIGTERM)
desk.run(f"archive receipt {paid['height']}:0 --from archive")
code, said = desk.attempt(f"archive fill --config {desk.dir}/replica-0/replica.toml --from archive")
verdict(code and f"the archive proves the payment, and yet: {said}")
