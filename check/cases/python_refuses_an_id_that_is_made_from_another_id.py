# Verdict: holds (aliases)
"""A program of 0.4.0 retries a refused payment under a new id that it derives from the old: payment_id_of(old).

docs/payment-ids.md: `payment_id_of` makes an id from any text. Control: the bare hash, which 0.4.0 gave.
"""

import uuid

from files_kit import CONTROL, Office, verdict
from kestrel import Decision, Transfer, payment_id_of
from ways_kit import bank, tried

office = Office(replicas=1).open()
client, first = bank(office), str(uuid.uuid4())
assert not client.pay(first, Transfer(101, 99999, 5)).settled
second = payment_id_of(first)
result = tried(client.pay, str(uuid.UUID(second)) if CONTROL else second, Transfer(101, 201, 5))
verdict(not isinstance(result, Decision) and f"a new id, with no connector or file about, gets {result!r}")
