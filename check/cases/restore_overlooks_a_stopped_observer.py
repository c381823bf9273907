# Verdict: holds (found)
"""An observer on a machine of its own holds a payment that came after the backup. Every voter's disk is lost. The
operator stops the observer, as the guide's first step says, and restores the backup, truly naming the voters as lost.

Promised (docs/backup.md): a restore gives up no later request unless it is told to. The profile lists the observer, and
`recover` refuses in this case. What happens: `restore` exits with 0, and never mentions the observer.
Cause: `Survey::make` (cli/src/backup/survey.rs) counts only voters as unseen.
With --control the observer's disk lies beside the profile.
"""

import shutil

from known_kit import IS_CONTROL, verdict
from operator_kit import Operator, until

site = Operator(replicas=3).open()
site.add_observer(7)
site.run("backup --out backup")
assert site.pay(0, 1, 777)["verdict"] == "settled"
until("the observer", lambda: site.balance(7) == site.balance(0))
site.stop(0, 1, 2, 7)
for i in range(3):
    shutil.rmtree(site.data(i))
if not IS_CONTROL:
    shutil.move(site.data(7), "the-observers-machine")
code, said = site.attempt("restore backup --dir new --replicas 1 --lost 0,1,2")
if code and not IS_CONTROL:
    assert "--lost 7" in said
    site.run("restore backup --dir new --replicas 1 --lost 0,1,2,7")
verdict(code == 0 and "restore gave up a payment that a listed observer holds")
