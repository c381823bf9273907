# Verdict: holds (aliases)
"""Python 0.5.0 pays a text and returns under a UUID. A connector that is still 0.4.0 is given the same instructions.

Python's short calls only looked their aliases up, so nothing stopped it. Control: the calls are long batches.
"""

import uuid

from connector_kit import Connector
from files_kit import CONTROL, Office, now, program_of, verdict
from kestrel import Return, Transfer, payment_id_of
from ways_kit import bank, transfer

office = Office(replicas=1).open()
one, two = bank(office), bank(office, 2)


def more():
    return [(payment_id_of(f"{uuid.uuid4()}."), Transfer(0, 0, 0)) for _ in range(40 * CONTROL)]


assert one.pay_batch([(payment_id_of("INV-1"), Transfer(101, 201, 700)), *more()])[0].settled
Connector(office, 1, program_of("0.4.0")).send(transfer("INV-1"))
paid = office.gained(201)
original, name = str(uuid.uuid4()), str(uuid.uuid4())
assert one.pay(original, Transfer(102, 202, 1000)).settled
assert two.pay_batch([(name, Return(Transfer(202, 102, 300), 1, original, "FOCR")), *more()])[0].settled
Connector(office, 2, program_of("0.4.0")).send(
    {
        "type": "return",
        "id": name,
        "payment": original,
        "payer": 1,
        "reason": "FOCR",
        "amount": "3.00",
        "currency": "EUR",
        "instructed": now(),
    }
)
returned = 1000 - office.gained(202)
verdict(paid != 700 and f"a payment of 700 pays {paid}", returned != 300 and f"a return of 300 returns {returned}")
