# Verdict: holds (connector)
"""A member pays one cent with a reference that is padded with a NUL, as fixed-width systems leave them. The payee's
hub reads JSON, and saves each event with its cursor in one transaction, as the manual says.

Promised (docs/first-payment.md): "Save it in the same database transaction as the booking ... You then book everything
once". The connector makes a NUL harmless in every name and text, and in the same reference in ISO 20022.
What happens: the event's `reference` holds the NUL itself. PostgreSQL takes that neither as text nor as jsonb, so the
transaction fails at every try, and the hub never gets past the event. With --control the padding is a space.
"""

import uuid

from files_kit import CONTROL, verdict
from hub_kit import two_banks
from kestrel import Client, Profile, Transfer

office, _, payee = two_banks()
with Client(Profile.load(office.dir / "cluster.toml"), office.key(3).read_text(), deadline_s=60) as bank:
    transfer = Transfer(301, 201, 1, reference="INV-17 " if CONTROL else "INV-17\0")
    [decision] = bank.pay_batch([(uuid.uuid4(), transfer)], since=office.newest_height())
print(decision)
fields = [name for _, data, _ in payee.events() for name, value in data.items() if "\0" in str(value)]
verdict(fields and f"the payee's event has a NUL in {fields}")
