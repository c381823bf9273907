# Verdict: holds (aliases)
"""This release's connector and Python send the same 50 recalls, with text ids, at the same time.

docs/payment-ids.md: whichever way comes second gets a conflict. Control: in turn.
"""

import uuid
from concurrent.futures import ThreadPoolExecutor

from connector_kit import Connector
from files_kit import CONTROL, Office, now, verdict
from kestrel import Notice, Transfer, payment_id_of
from ways_kit import bank, tried

office = Office(replicas=1).open()
one, two, hub, twice = bank(office), bank(office, 2), Connector(office, 1), 0
for n in range(50):
    assert one.pay(paid := str(uuid.uuid4()), Transfer(101, 201, 5)).settled
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        pool.submit(
            hub.send,
            {"type": "recall", "id": f"CXL-{n}", "payment": paid, "payee": 2, "reason": "DUPL", "instructed": now()},
        )
        pool.submit(tried, one.pay, payment_id_of(f"CXL-{n}"), Notice(2, 1, paid, "recall", "DUPL"))
    twice += len(two.find_payments(paid, freshness="linearizable", with_notices=True).notices) > 1
verdict(twice > 0 and f"{twice} of 50 recalls reach the payee twice")
