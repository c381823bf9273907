# Verdict: holds (found)
"""`revocations` is saved without its last line break. docs/known-issues.md has the operator edit that file by hand.

Promised (docs/runbooks.md): "the command line lists each key that it revokes", and `open` revokes those again after a
restore. What happens: the next entry is appended to the last line, which begins with `final` and is passed over in
silence. That key pays after a restore. With --control the line break stays.
"""

import shutil
import sys

from desk import PATIENT
from operator_kit import Operator, verdict

desk = Operator(replicas=1).open()
desk.ask("member keys revoke 2 1")
desk.run("backup --out backup")
if "--control" not in sys.argv:
    (desk.dir / "revocations").write_text((desk.dir / "revocations").read_text().rstrip())
desk.ask("member keys revoke 1 1")
print((desk.dir / "revocations").read_text())
desk.stop(0)
shutil.rmtree(desk.data(0))
desk.restore("backup")
pays = desk.attempt(f"transfer --from 101 --to 901 --amount 5 {PATIENT}", 1)[0] == 0
verdict(pays and "a key that this profile revoked pays after the restore")
