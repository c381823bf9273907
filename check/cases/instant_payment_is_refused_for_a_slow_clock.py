# Verdict: holds (connector)
"""The ledger's clocks are 30 s ahead of those of a hub and its connector, which send an offer of 20 s.

Its time counts by its sender's clock, so the ledger must not find its deadline passed.
"""

import os
import uuid

from files_kit import Office, verdict
from hub_kit import Hub, payment

office, plain = Office(replicas=1), dict(os.environ)
os.environ |= {"LD_PRELOAD": office.library("skew"), "SKEW_S": "30"}
office.open()
os.environ.clear()
os.environ |= plain
payer, payee = Hub(office, 1), Hub(office, 2)
offer = payment("offer", str(uuid.uuid4()), "10.00", 101, 201)
statuses = payer.sent(offer)["status"], payee.post({"type": "accept", "id": offer["id"], "payer": 1})[1]
verdict(statuses != ("offered", "settled") and f"an offer and its acceptance within their time are {statuses}")
