# Verdict: holds (found)
"""The only disk left slept through a change of the voters. The archive, which `archive-locations` lists, did not.

Promised (docs/runbooks.md, step 4): `recover` "also reads each copy of the archive that `clearing/archive-locations`
lists", and nothing that it holds is given up unless the operator names it. What happens: here `recover` fails before it
reads the archive. Like the runbook, it advises restoring the best disk, and `restore` does not read the list either. So
an acknowledged payment that is safely archived is lost, and no command mentions the archive. With --control the voters
do not change, and `recover` warns.
"""

import shutil

from core_kit import IS_CONTROL, admit, change, until, verdict
from operator_kit import Operator

desk = Operator(replicas=3).open()
admit(desk, 7)
assert desk.ready(7)
assert desk.pay(2, 1, 1)["verdict"] == "settled"
desk.stop(2, how=15)
if not IS_CONTROL:
    change(desk, "--promote", 7, "--release", 0, "--without", 2)
desk.ask("transfer --from 301 --to 401 --amount 777", 3)
desk.archive_once("--to vault")
assert "vault" in (desk.dir / "archive-locations").read_text()

desk.stop(0, 1, 7)
desk.reboot(0, 1, 7)
for i in 0, 1, 7:
    shutil.rmtree(desk.data(i))
desk.start(0 if IS_CONTROL else 7, 1, 2)


def advice():
    said = desk.cli("recover", "--dir", desk.dir)[1]
    return ("--continue-from" in said or "kestrel restore" in said) and said


print(said := until(advice, "the advice of `recover`"))
if "vault" in said:
    verdict("")
desk.stop(*desk.running)
code, said = desk.attempt(f"restore {desk.dir}/replica-2/replica.toml --dir trial --replicas 3")
if code != 0 or "vault" in said:
    verdict("")
desk.restore(desk.dir / "replica-2/replica.toml")
verdict(desk.gained(401) != 777 and "an archived payment is lost, and neither command named the archive")
