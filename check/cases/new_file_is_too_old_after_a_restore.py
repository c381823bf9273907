# Verdict: holds (files)
"""A ledger is restored, and later its floor passes the restored height. A member then sends new files and payments,
each with its true date.

Promised (P217): a file that is newer than all history that is past retention is paid.
"""

import uuid

from files_kit import credit, now, pain_001, verdict
from operator_kit import Operator
from rust_kit import pass_retention

desk = Operator(replicas=1).open()
desk.next_height()
desk.run("backup --out backup")
desk.restore("backup")
desk.next_height()
pass_retention(desk, desk.next_height())
desk.next_height()

created = now()
(desk.home / "a.csv").write_text("from,to,amount\n101,201,1.00\n")
message = pain_001("M1", 101, None, [credit("1.00", 202)])
(desk.home / "a.xml").write_text(message.replace(message.split("CreDtTm>")[1], f"{created}</"))
(desk.home / "b.csv").write_text("from,to,amount\n101,203,1.00\n")
commands = [
    f"file send a.csv --message-id a --total 1.00 --created {created}",
    "file send a.xml",
    "file send b.csv --message-id b --total 1.00 --late",
    f"transfer --from 101 --to 204 --amount 100 --id {uuid.uuid4()} --since {created}",
    "transfer --from 101 --to 205 --amount 100",
]
failed = [it for it in commands if desk.attempt(it, 1)[0]]
verdict(failed and f"these are not paid: {failed}", not failed and desk.gained(101) != -500 and "another sum was paid")
