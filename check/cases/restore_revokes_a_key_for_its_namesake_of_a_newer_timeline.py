# Verdict: holds (found)
"""A recovery loses a member's key that a backup holds. Another key gets its id and is revoked. The backup is restored.

Promised (docs/backup.md): members' keys are "As in the backup", and `restore` says "their keys still hold".
What happens: `restore` lists the backup's key, which nobody has revoked, and `open` revokes it.
Cause: `later_revocations` (cli/src/backup/old_disks.rs) now reads a newer timeline at any height, and gives only ids,
although it has seen that timeline add another key under this one. With --control the other key is not revoked.
"""

import shutil
import sys

from operator_kit import Operator, verdict

desk = Operator(replicas=3).open()
desk.pay(0, 1, 1)
desk.stop(0)
desk.ask("member keys add 1 --out sound.key")
for seq in range(2, 100):
    desk.pay(1, seq, 1)
desk.run("backup --out backup")
desk.stop(1, 2)
desk.reboot(0, 1, 2)
for i in 1, 2:
    shutil.rmtree(desk.data(i))
desk.start(0, 1, 2)
desk.recover()
desk.ask("member keys add 1 --out other.key")
if "--control" not in sys.argv:
    desk.ask("member keys revoke 1 2")
desk.restore("backup")
code, said = desk.attempt("transfer --from 101 --to 201 --amount 1 --key sound.key --deadline-ms 60000")
verdict(code != 0 and f"the restore has revoked a key that nobody had: {' '.join(said.split())}")
