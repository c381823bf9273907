# Verdict: holds (connector)
"""A bank is paid by a link of two legs, which is the first request of its block. Its hub books the first leg, saves
that event's cursor, and stops. A recovery then loses that block, and keeps the one before. The hub resumes at its
cursor.

Promised (docs/connector.md): a cursor "that a recovery has overtaken gets 409".
What happens: the cursor is HEIGHT:0:1:TIME. The replica takes index 0 for "nothing of that block was read", and the
connector passes over a TIME that is not the block's. So the hub gets 200, and keeps a credit that the ledger has lost.
With --control the hub has booked both legs.
"""

import shutil
import time

from cluster import PATIENCE_S
from files_kit import CONTROL, Office, verdict
from hub_kit import Hub

office = Office(replicas=3).open()
office.api(2, "/v1/accounts/101")
time.sleep(0.5)
office.stop(2)
assert office.ready(0, 1)
link = {"linked": {"transfers": [{"from": "101", "to": to, "amount": "500"} for to in ("201", "202")]}}
print(office.api(0, "/v1/batches", {"client": "1", "requests": [{"seq": "1"} | link]}))
payee = Hub(office, 2)
cursor = payee.events()[CONTROL][2]

office.stop(0, 1)
for replica in 0, 1:
    shutil.rmtree(office.data(replica))
office.start(0, 1, 2)
office.recover()
assert office.gained(201) == 0

code, deadline = 503, time.time() + PATIENCE_S
while code == 503 and time.time() < deadline:
    with payee.open(f"follow=false&cursor={cursor}") as answer:
        print(f"The cursor {cursor} gets {(code := answer.status)}: {answer.read()[:200]!r}")
verdict(code != 409 and f"a cursor after a credit that was lost gets {code}")
