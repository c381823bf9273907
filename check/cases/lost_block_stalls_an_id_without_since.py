# Verdict: holds (known)
# Verdict under rules 9999: fails (known)
"""No replica has one retained block. A member sends a new payment id with no number and no `since`.

Promised: only "without a connected majority, or under overload" may transfers stall. What happens once the ledger's
table has forgotten an id: no gateway can rule this one out, so it is turned away while the block is retained.
The cluster is a restored one only so that the block is not in the log too. With --control nothing decays.
"""

import signal

from known_kit import IS_CONTROL, new_id, until, verdict
from operator_kit import Operator

desk = Operator(replicas=1).open()
for n in range(10):
    desk.ask(f"transfer --from 101 --to 201 --amount 2 --reference invoice-{n}.", 1)
desk.fill_the_table_of_ids()
desk.run("backup --out backup")
desk.restore("backup")
desk.stop(0, how=signal.SIGTERM)
if not IS_CONTROL:
    [file] = [it for it in desk.data(0).glob("history-*") if b"invoice-5." in it.read_bytes()]
    file.write_bytes(file.read_bytes().replace(b"invoice-5.", b"invoice-5,"))
desk.start(0)
desk.ask("transfer --from 301 --to 401 --amount 2 --client 1 --seq 1", 3)
until("the loss to be known", lambda: IS_CONTROL or desk.status().get("lost_blocks"))
desk.ask("transfer --from 101 --to 401 --amount 2", 1)

code, said = desk.attempt(f"transfer --from 101 --to 401 --amount 2 --id {new_id()} --deadline-ms 20000", 1)
verdict(code and f"a new payment cannot be made: {said.splitlines()[0]}")
