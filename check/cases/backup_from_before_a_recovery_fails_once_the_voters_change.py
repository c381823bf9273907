# Verdict: holds (found)
"""A recovery gives up a backup's last blocks. A voter is then replaced, and the backup is audited and restored.

Promised (docs/backup.md): with the profile from after the recovery, `audit` and `restore` warn, and "still exit with
0". docs/roster.md: they "work with any of the cluster's profiles". What happens: both call the backup uncertified,
since its epoch now ends at a lower height. With --control the voters do not change.
"""

import shutil
import sys

from operator_kit import Operator, verdict

desk = Operator(replicas=3).open()
desk.pay(0, 1, 1)
desk.stop(0)
for seq in range(2, 200):
    desk.pay(1, seq, 1)
desk.run("backup --out backup")
desk.stop(1, 2)
desk.reboot(0, 1, 2)
for i in 1, 2:
    shutil.rmtree(desk.data(i))
desk.start(0, 1, 2)
desk.recover()
desk.add_observer(7)
if "--control" not in sys.argv:
    desk.run("roster change --promote 7 --release 1 --timeout 60")
ends = [desk.attempt(line) for line in ("audit backup", desk.giving_up("restore backup --dir new --replicas 3"))]
failures = [" ".join(said.split()) for code, said in ends if code]
verdict(failures and f"the only record of the lost payments is refused by {len(failures)} commands: {failures[0]}")
