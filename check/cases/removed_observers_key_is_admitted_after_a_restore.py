# Verdict: holds (found)
"""An observer is removed, the ledger is restored, and the same key is offered again.

Promised (help of `observer remove`): "its key is never admitted again". What happens: `restore` does not carry
authority/dropped-replicas over, so the new cluster admits it. With --control there is no restore.
"""

import re
import sys

from operator_kit import Operator, verdict

desk = Operator(replicas=1).open()
key = re.findall("[0-9a-f]{64}", desk.run("key new-replica --out observer.key"))[0]
add = f"observer add --port {desk.port + 21} --replica-key {key}"
desk.run(add)
desk.run("observer remove 7")
if "--control" not in sys.argv:
    desk.run("backup --out backup")
    desk.restore("backup")
verdict(desk.attempt(add)[0] == 0 and "the key of a removed observer is admitted again")
