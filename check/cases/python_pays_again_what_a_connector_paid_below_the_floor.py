# Verdict: holds (aliases)
"""A connector of 0.4.0 pays two texts. After the upgrade the floor passes them, and Python is given the same texts.

docs/payment-ids.md: an id that is not found is paid only if the ledger can show that it is new. Control: no floor.
"""

from datetime import datetime

from connector_kit import Connector
from files_kit import CONTROL, Office, now, program_of, verdict
from kestrel import Transfer, payment_id_of
from ways_kit import bank, transfer, tried

office = Office("0.4.0", replicas=1).open()
hub, time = Connector(office, 1, program_of("0.4.0")), now()
assert hub.send(transfer("INV-1", time, "0.01"))[0] == hub.send(transfer("INV-2", time, "0.10"))[0] == 200
assert hub.send(transfer("INV-3", time, "1.00"))[0] == 200
hub.kill()
office.upgrade(4)
office.next_height()
if not CONTROL:
    office.raise_floor(office.next_height())
office.next_height()
client = bank(office)
tried(client.pay, payment_id_of("INV-1"), Transfer(101, 201, 1))
tried(client.pay, payment_id_of("INV-2"), Transfer(101, 201, 10), since=datetime.fromisoformat(time))
print(
    "A long batch claims, and gets:",
    repr(
        client.pay_batch(
            [(payment_id_of("INV-3"), Transfer(101, 201, 100))]
            + [(payment_id_of(f"n{n}"), Transfer(101, 102, 1)) for n in range(40)]
        )[0]
    ),
)
gained = office.gained(201)
verdict(gained != 111 and f"instructions of 1 (no since), 10 (since) and 100 (long batch) cents have paid {gained}")
