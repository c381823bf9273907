# Verdict: holds (found)
"""A key revokes itself from the operator's directory, and its line fails before the answer. The command is run again.

Promised (docs/runbooks.md): "the command line lists each key that it revokes with that profile". What happens: the
second run's key is not accepted, so no run lists it. It pays after a restore. With --control the line holds.
"""

import shutil
import time

from desk import PATIENT
from known_kit import IS_CONTROL, SlowPath, verdict
from operator_kit import Operator

desk = Operator(replicas=1).open()
desk.ask("member keys add 1 --signing --out own.key")
shutil.copy("own.key", desk.key(1))
desk.run("backup --out backup")


def fail_once_revoked(_):
    if not IS_CONTROL and "account" not in desk.api(0, "/v1/accounts/101"):
        time.sleep(100)


profile = shutil.move(SlowPath(desk, back=fail_once_revoked).profile, desk.dir)
desk.run(f"member keys revoke 1 2 --profile {profile} --deadline-ms 15000", 1, exits=0 if IS_CONTROL else 5)
desk.attempt(f"member keys revoke 1 2 {PATIENT}", 1)
assert desk.ask("member show 1")["member"]["revoked_keys"]

desk.stop(0)
shutil.rmtree(desk.data(0))
desk.restore("backup")
pays = desk.attempt(f"transfer --from 101 --to 901 --amount 5 {PATIENT}", 1)[0] == 0
verdict(pays and "a key that was revoked from this directory pays after the restore")
