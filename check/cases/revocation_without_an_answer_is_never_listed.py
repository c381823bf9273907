# Verdict: holds (found)
"""`member keys revoke` settles, but its line fails before the answer, so it exits with 5. The operator runs it again.

Promised (docs/runbooks.md): "the command line lists each key that it revokes with that profile", and `open` revokes
those again after a restore. What happens: only a run that is told `settled` lists the key. The second run is told
`unknown_key`, and `member show` confirms the revocation. The key pays after a restore. With --control the line holds.
"""

import shutil
import time

from desk import PATIENT
from known_kit import IS_CONTROL, SlowPath, verdict
from operator_kit import Operator

desk = Operator(replicas=1).open()
desk.next_height()
desk.run("backup --out backup")


def fail_once_revoked(_):
    if not IS_CONTROL and "account" not in desk.api(0, "/v1/accounts/101"):
        time.sleep(100)


profile = shutil.move(SlowPath(desk, back=fail_once_revoked).profile, desk.dir)
desk.run(f"member keys revoke 1 1 --profile {profile} --deadline-ms 15000", exits=0 if IS_CONTROL else 5)
desk.run(f"member keys revoke 1 1 {PATIENT}", exits=3)
assert desk.ask("member show 1")["member"]["revoked_keys"]

desk.stop(0)
shutil.rmtree(desk.data(0))
desk.restore("backup")
pays = desk.attempt(f"transfer --from 101 --to 901 --amount 5 {PATIENT}", 1)[0] == 0
verdict(pays and "a key that was revoked from this directory pays after the restore")
