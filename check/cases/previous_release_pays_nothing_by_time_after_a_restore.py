# Verdict: holds (P131)
"""A ledger is restored, and later its floor passes the restored height. Its table has forgotten no id, so it can show
that any id is new. A member with the command of 0.3.0 pays with `--since` and a time, as that release's manual says.

Promised: a program that follows the manual of 0.3.0 keeps working. The same payment with no `since` is paid.
"""

import os
import uuid

from files_kit import START, now, verdict
from operator_kit import Operator
from rust_kit import pass_retention

desk, previous = Operator(replicas=1).open(), START / os.environ["KESTREL_PREVIOUS"]
desk.next_height()
desk.run("backup --out backup")
desk.restore("backup")
desk.next_height()
pass_retention(desk, desk.next_height())
desk.next_height()

pay = "transfer --from 101 --to 201 --amount 100 --id"
assert desk.cli(*pay.split(), uuid.uuid4(), member=1, program=previous)[0] == 0
code, said = desk.cli(*pay.split(), uuid.uuid4(), "--since", now(), member=1, program=previous)
verdict(code and f"a new payment with its time exits with {code}: {said.splitlines()[0]}")
