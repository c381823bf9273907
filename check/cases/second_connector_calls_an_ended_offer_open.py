# Verdict: holds (connector)
"""A bank runs two connectors. An offer goes through the first, and its payee accepts it. Once that acceptance has been
acknowledged, the hub repeats the offer at the second connector.

Promised (docs/connector.md): "run several for one member", and a repeat gets the payment's status, which is `settled`
for an offer that was accepted. docs/first-payment.md: "`offered` means that nothing is paid yet."
What happens: the second connector takes the repeat for a first attempt, since its block is newer than any that this
process has heard of, and so says `offered` of money that has moved. With --control the repeat goes to the first.
"""

import uuid
from datetime import UTC, datetime, timedelta

from files_kit import CONTROL, Office, interbank, pacs_008, redated, tag, verdict
from hub_kit import Hub, payment

office, ROUNDS = Office(replicas=1).open(), 8
first, second, payee = Hub(office, 1), Hub(office, 1), Hub(office, 2)


def in_json(id: str, lead_s: int = 0) -> dict:
    instructed = (datetime.now(UTC) + timedelta(seconds=lead_s)).isoformat()
    return payment("offer", id, "1.00", 101, 201, lifetime_ms=600_000, instructed=instructed)


def in_iso(id: str) -> str:
    return redated(pacs_008(id[:30], [interbank(tag("EndToEndId", id[:30]) + tag("UETR", id), "1.00", 101, 1, 201, 2)]))


faults = []
for name, make in ("JSON", in_json), ("JSON from a fast clock", lambda id: in_json(id, 50)), ("pacs.008", in_iso):
    told = []
    for _ in range(ROUNDS):
        offer = make(id := str(uuid.uuid4()))
        assert first.post(offer, quiet=True)[:2] == (200, "offered")
        assert payee.post({"type": "accept", "id": id, "payer": "1"}, quiet=True)[:2] == (200, "settled")
        told.append((first if CONTROL else second).post(offer, quiet=True)[1])
    faults.append(set(told) != {"settled"} and f"repeats of paid offers in {name} are called {told}")
assert office.gained(201) == 300 * ROUNDS
verdict(*faults)
