# Verdict: holds (found)
"""No replica has one old block, as after a recovery from one disk with a decayed sector. A member runs `transfer`.

Promised (docs/payment-ids.md): ids then need a `since`, but "a command that makes its own id" needs "none from you".
The runbook of KestrelHistoryLost says only that receipts and statements cannot be read. What happens: the command sends
its random id with no `since`, so every plain `kestrel transfer` ends as unknown, and it refuses `--since` without
`--id`. The cluster is a restored one only so that the block is not in the log too. With --control nothing decays.
"""

import signal
import sys

from operator_kit import Operator, until, verdict

desk = Operator(replicas=1).open()
for n in range(10):
    desk.ask(f"transfer --from 101 --to 201 --amount 1 --reference invoice-{n}.", 1)
desk.run("backup --out backup")
desk.restore("backup")
desk.stop(0, how=signal.SIGTERM)
if is_lost := "--control" not in sys.argv:
    [file] = [it for it in desk.data(0).glob("history-*") if b"invoice-5." in it.read_bytes()]
    file.write_bytes(file.read_bytes().replace(b"invoice-5.", b"invoice-5,"))
desk.start(0)
desk.ask("transfer --from 301 --to 401 --amount 1 --client 1 --seq 1", 3)
until("the loss to be known", lambda: not is_lost or desk.status().get("lost_blocks"))

code, said = desk.attempt("transfer --from 301 --to 401 --amount 2 --deadline-ms 20000", 3)
verdict(code and f"a new payment cannot be made: {said.splitlines()[0]}")
