# Verdict: holds (aliases)
"""This release's connector sends 33 recalls with text ids. Python is given the same texts in one batch. Control: 32."""

import uuid

from connector_kit import Connector
from files_kit import CONTROL, Office, now, verdict
from kestrel import Notice, Transfer, payment_id_of
from ways_kit import bank

office = Office(replicas=1).open()
one, two, hub = bank(office), bank(office, 2), Connector(office, 1)
paid = [str(uuid.uuid4()) for _ in range(32 if CONTROL else 33)]
one.pay_batch([(it, Transfer(101, 201, 5)) for it in paid])
for n, it in enumerate(paid):
    assert (
        hub.send(
            {"type": "recall", "id": f"CXL-{n}", "payment": it, "payee": 2, "reason": "DUPL", "instructed": now()}
        )[0]
        == 200
    )
one.pay_batch([(payment_id_of(f"CXL-{n}"), Notice(2, 1, it, "recall", "DUPL")) for n, it in enumerate(paid)])
told = sum(len(two.find_payments(it, freshness="linearizable", with_notices=True).notices) for it in paid)
verdict(told != len(paid) and f"{len(paid)} recalls reach the payee as {told}")
