# Verdict: holds (aliases)
"""During an upgrade a hub gives an instruction to two connectors, of which one is still 0.4.0. That one's payment comes
between the other's claim and its payment. The claim is made here, so that the race always goes that way.

The old connector must not call it a conflict while the new one pays it.
"""

import uuid

from files_kit import Office, program_of, verdict
from hub_kit import Hub
from kestrel import Transfer, payment_id_of
from ways_kit import bank, transfer

office = Office(replicas=1).open()
old, new, instruction = Hub(office, 1, program_of("0.4.0")), Hub(office, 1), transfer("INV-1")
claim = "alias {} {}".format(payment_id_of("transaction\0INV-1"), payment_id_of("transaction\0")[:13])
bank(office).pay(uuid.UUID(payment_id_of("INV-1")), Transfer(0, 0, 0, claim))
codes = old.post(instruction)[0], new.post(instruction)[0]
assert office.gained(201) == 700
verdict(codes[0] == 409 and f"the two connectors answer {codes}")
