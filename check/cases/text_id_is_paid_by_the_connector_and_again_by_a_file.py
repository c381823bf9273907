# Verdict: holds (files)
"""A bank pays an invoice through its connector under a text id. It then sends the same payment under the same text,
first in the `id` column of CSV, and then from Python by `payment_id_of`.

Promised (docs/payment-ids.md): "A payment with an id ... is paid at most once, whichever of your processes sends it."
docs/files.md: the `id` of CSV is "a UUID, or any text that you never use again", and that page warns of nothing.
What happens: the connector hashes `transaction\\0TEXT` and the others hash `TEXT`, so each invoice is paid twice.
A repeat, a conflict or a refusal would all pass. With --control the ids are UUIDs.
"""

import contextlib
import sys
import uuid
from datetime import datetime

from connector_kit import Connector
from files_kit import CONTROL, Office, now, verdict
from kestrel import Client, Profile, Transfer, payment_id_of

sys.excepthook = lambda *error: (sys.__excepthook__(*error), sys.exit(2))
office, instructed = Office(replicas=1).open(), now()
hub = Connector(office, 1)
ids = {payee: str(uuid.uuid4()) if CONTROL else f"INV-2027-{payee}" for payee in (201, 202)}
for payee, id in ids.items():
    payment = {"type": "transfer", "id": id, "instructed": instructed, "amount": "125.00", "currency": "EUR"}
    assert hub.send(payment | {"debtor": {"account": "101"}, "creditor": {"account": str(payee)}}) == (200, "settled")

office.send("again.csv", f"from,to,amount,id\n101,201,125.00,{ids[201]}\n", 1)
with Client(Profile.load(office.dir / "cluster.toml"), office.key(1).read_text(), deadline_s=60) as bank:
    id = ids[202] if CONTROL else payment_id_of(ids[202])
    with contextlib.suppress(Exception):
        print(bank.pay(id, Transfer(101, 202, 12_500), since=datetime.fromisoformat(instructed)))
verdict(
    (paid := office.gained(201)) != 12_500 and f"the connector and CSV paid {paid} cents under one id of 12500",
    (paid := office.gained(202)) != 12_500 and f"the connector and Python paid {paid} cents under one id of 12500",
)
