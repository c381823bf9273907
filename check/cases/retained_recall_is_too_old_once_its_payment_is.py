# Verdict: holds (connector)
"""A bank recalls a payment on its last retained day, and the payee refuses. The floor then passes the payment, but
neither notice. Both hubs send the same bytes again, as they must after a 503.

Promised (docs/payment-ids.md): "A repeat gets its first outcome while that is retained".
What happens: both get 409, "the retained history does not have that payment".
With --control the floor does not rise.
"""

import time
import uuid

from files_kit import CONTROL, Office, verdict
from hub_kit import Hub, later, payment

site, id = Office(replicas=3).open(), str(uuid.uuid4())
payer, payee = Hub(site, 1), Hub(site, 2)
assert payer.post(payment("transfer", id, "10.00", 101, 201))[0] == 200
floor = site.next_height()
notices = [
    (payer, {"type": "recall", "id": "R-1", "instructed": later(), "payment": id, "payee": 2}),
    (payee, {"type": "refuse_recall", "id": "R-2", "instructed": later(), "payment": id, "payer": 1}),
]
first = [hub.post(notice) for hub, notice in notices]
assert all(it[:2] == (200, "notified") for it in first)
if not CONTROL:
    site.raise_floor(floor)
time.sleep(3)
again = [hub.post(notice) for hub, notice in notices]
verdict(again != first and f"the repeats of two retained notices got {[it[0] for it in again]}")
