# Verdict: holds (found)
"""An observer is removed, and an order for its successor is approved. The removal is then run once more.

Promised (docs/roster.md): "Every command is safe to repeat". What happens: `dropped-ids` lets the repeat pass, and it
deletes replica-7/signing.key, which is by now the only copy of the successor's key. The order admits that key,
`observer add` says to start the observer, and it cannot start. With --control the removal is not repeated.
"""

import sys

from operator_kit import Operator, verdict

desk = Operator(replicas=3, signed=True).open()
add, remove = f"observer add --host 127.0.0.1 --port {desk.port + 21}", "observer remove 7"
for line in add, remove:
    desk.order(line)
    desk.run(line)
order = desk.approved(add)
if "--control" not in sys.argv:
    desk.attempt(remove)
desk.run(f"order submit {order}")
desk.run(add)
desk.start(7)
verdict(not desk.ready(7) and f"the new observer cannot start: {desk.last_words(7)}")
