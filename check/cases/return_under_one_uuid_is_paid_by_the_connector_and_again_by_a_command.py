# Verdict: holds (files)
"""A bank returns 1.00 of a payment of 10.00 through its connector, under a UUID of the return's own. It sends the same
return again under the same UUID with `kestrel return --id`, as it might while its connector is down.

Promised (docs/payment-ids.md): "A payment with an id ... is paid at most once, whichever of your processes sends it",
and "use UUIDs if you pay both ways". docs/known-issues.md: "a payment that is sent both ways needs a UUID".
What happens: the connector hashes even a UUID together with the payment's id, so the return is made twice.
A repeat, a conflict or a refusal would all pass. With --control the repeat goes through the connector too.
"""

import sys
import uuid

from connector_kit import Connector
from files_kit import CONTROL, Office, now, verdict

sys.excepthook = lambda *error: (sys.__excepthook__(*error), sys.exit(2))
office, payment, id = Office(replicas=1).open(), uuid.uuid4(), uuid.uuid4()
office.run(f"transfer --from 101 --to 201 --amount 1000 --id {payment}", 1)
hub, instructed = Connector(office, 2), now()
back = {"type": "return", "id": str(id), "instructed": instructed, "payment": str(payment), "payer": 1}
back |= {"amount": "1.00", "currency": "EUR", "reason": "FOCR"}
assert hub.send(back) == (200, "settled") and office.gained(201) == 900
if CONTROL:
    hub.send(back)
else:
    office.attempt(f"return {payment} --amount 100 --reason FOCR --id {id} --since {instructed}", 2)
verdict(
    (returned := 1000 - office.gained(201)) != 100 and f"one return of 100 cents, under one UUID, has moved {returned}"
)
