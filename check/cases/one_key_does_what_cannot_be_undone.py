# Verdict: holds (K66)
# Verdict under rules 4: fails (K66)
"""K66. On a ledger that demands two approvals, the operator's full key acts alone.

Until rules 5 it confirms a date, retires a member's clients and deletes the history. None of these can be undone.
With --control it tries to issue money, which takes an order.
"""

import sys
import time

from desk import Desk
from known_kit import verdict

desk = Desk(replicas=1, signed=True).open()
desk.run("member suspend 2")
commands = [
    f"date confirm {time.strftime('%F', time.gmtime())}",
    "member retire-clients 1 --first 1 --last 1000",
    desk.raising_floor(),
]
if "--control" in sys.argv:
    commands = ["account issue 101 --amount 5000 --reference in-1"]
done = [command for command in commands if desk.attempt(command)[0] == 0]
verdict(bool(done) and f"one key was enough for {done}")
