# Verdict: holds (connector)
"""A bank runs two connectors. An offer goes through the first, and its payee accepts it. Once that acceptance has been
acknowledged, the hub repeats the offer at the second connector.

Promised (docs/connector.md): "run several for one member", and a repeat gets the payment's status, which is `settled`
for an offer that was accepted. docs/first-payment.md: "`offered` means that nothing is paid yet."
What happens: the second connector takes the repeat for a first attempt, since its block is newer than any that this
process has heard of, and so says `offered` of money that has moved. With --control the repeat goes to the first.
"""

import uuid

from connector_kit import Connector
from files_kit import CONTROL, Office, now, verdict

office, ROUNDS = Office(replicas=1).open(), 20
first, second, payee = Connector(office, 1), Connector(office, 1), Connector(office, 2)
told = []
for _ in range(ROUNDS):
    offer = {"type": "offer", "id": str(uuid.uuid4()), "instructed": now(), "amount": "1.00", "currency": "EUR"}
    offer |= {"debtor": {"account": "101"}, "creditor": {"account": "201"}, "lifetime_ms": 600_000}
    assert first.send(offer) == (200, "offered")
    assert payee.send({"type": "accept", "id": offer["id"], "payer": "1"}) == (200, "settled")
    told.append((first if CONTROL else second).send(offer)[1])
assert office.gained(201) == 100 * ROUNDS
verdict("offered" in told and f"{told.count('offered')} of {ROUNDS} offers were called open after they had been paid")
