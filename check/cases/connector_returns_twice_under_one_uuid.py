# Verdict: holds (files)
"""A hub sends a partial return as JSON, and repeats it with its UUID in capitals and without hyphens.

Promised: an id is a UUID in either case, with or without its hyphens, and is paid at most once.
"""

import uuid

from connector_kit import Connector
from files_kit import Office, now, verdict

office, payment, id = Office(replicas=1).open(), uuid.uuid4(), uuid.uuid4()
office.run(f"transfer --from 101 --to 201 --amount 1000 --id {payment}", 1)
hub = Connector(office, 2)
back = {"type": "return", "instructed": now(), "payment": str(payment), "payer": 1, "amount": "1.00", "currency": "EUR"}
assert hub.send(back | {"id": str(id)}) == (200, "settled")
for spelling in str(id).upper(), id.hex:
    hub.send(back | {"id": spelling})
verdict((returned := 1000 - office.gained(201)) != 100 and f"one return of 100 cents has moved {returned}")
