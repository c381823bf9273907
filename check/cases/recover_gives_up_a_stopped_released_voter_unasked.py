# Verdict: holds (found)
"""A released voter, which has not been dropped, holds the only copy of a payment. It is down during the recovery.

Promised (docs/runbooks.md, step 4), of an observer or a released voter: "Step 5 is refused while one holds more or does
not answer, unless you give it up with `--without-observer ID`". What happens: a released voter that does not answer is
taken to have been dropped, although `authority/dropped-replicas` does not list it. The command never mentions it, and
the payment is lost. Step 3 says to start only the voters. With --control it runs, and the recovery is refused.
"""

import re
import shutil

from core_kit import IS_CONTROL, admit, change, until, verdict
from operator_kit import Operator

desk = Operator(replicas=3).open()
admit(desk, 7)
change(desk, "--promote", 7, "--release", 0)
assert desk.pay(2, 1, 1)["verdict"] == "settled"
desk.stop(2, how=15)
desk.ask("transfer --from 301 --to 401 --amount 777", 3)
assert desk.api(0, "/v1/accounts/401", member=4)["account"]["balance"].endswith("777")

desk.stop(0, 1, 7, how=15)
desk.reboot(1, 7)
for i in 1, 7:
    shutil.rmtree(desk.data(i))
desk.start(1, 2, 7, *[0] * IS_CONTROL)


def plan():
    said = desk.cli("recover", "--dir", desk.dir)[1]
    return ("MORE THAN" in said or not IS_CONTROL) and re.search(r"--continue-from (\d+)", said)


print((found := until(plan, "a plan")).string)
if desk.attempt(f"recover --dir {desk.dir} --continue-from {found[1]}")[0] != 0:
    verdict("")
desk.run(f"open --dir {desk.dir}")
verdict(desk.gained(401) != 777 and "a payment that the released voter holds is lost, and `recover` never named it")
