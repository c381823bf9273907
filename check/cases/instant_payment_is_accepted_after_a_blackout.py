# Verdict: holds (connector)
# Verdict under rules 4: fails (connector)
"""An offer is open when the whole ledger stops until its time is up. Its payee then accepts it at once.

A lifetime does not count a blackout, but the payer's bank has told its customer that the payment failed. With --control
the ledger runs on, and the acceptance must settle.
"""

import time
import uuid

from files_kit import CONTROL, verdict
from hub_kit import between_customers, two_banks

LIFETIME_S = 25
office, payer, payee = two_banks()
offer = between_customers("offer", str(uuid.uuid4()), lifetime_ms=1000 * LIFETIME_S)
ends = time.time() + LIFETIME_S
assert payer.sent(offer)["status"] == "offered"
if not CONTROL:
    office.stop(0)
    time.sleep(max(0, ends - time.time()))
    office.start(0)
    assert office.ready(0)
while (answer := payee.post({"type": "accept", "id": offer["id"], "payer": 1}))[0] == 503:
    pass
assert answer[0] == 200 and (office.gained(201) or not CONTROL)
verdict(
    office.gained(201) and not CONTROL and "an instant payment settles after its time is up",
    not CONTROL and all(it[0] != "outgoing.expired" for it in payer.events()) and "its payer is not told of its end",
)
