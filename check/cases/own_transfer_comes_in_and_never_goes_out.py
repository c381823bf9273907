# Verdict: holds (connector)
"""A bank moves money between its own accounts in three ways: a transfer with no id, a link with a fee, and a hold that
it confirms. Its hub books from the stream, as the manual says.

Promised (docs/connector.md): "Funding, withdrawals, holds, links and your own payments with no id appear only in the
statement", and `incoming.settled` means that "your money has come in".
What happens: the credit of each appears as `incoming.settled`, and its debit does not appear. So the stream shows money
that the bank never got, and a hub that takes these from the statement books each credit twice. The case passes if the
stream has both sides or neither. With --control the bank moves the same sums by plain transfers with ids.
"""

import uuid
from decimal import Decimal

from files_kit import CONTROL, Office, verdict
from hub_kit import Hub
from kestrel import Client, Confirm, Hold, Linked, Profile, Transfer

office = Office(replicas=1).open()
hub = Hub(office, 1)
with Client(Profile.load(office.dir / "cluster.toml"), office.key(1).read_text(), deadline_s=60) as bank:
    if CONTROL:
        assert all(bank.pay(uuid.uuid4(), Transfer(101, 102, it)).settled for it in (50000, 7000, 25, 900))
    else:
        office.run("transfer --from 101 --to 102 --amount 50000 --client 5 --seq 1", 1)
        assert bank.pay(uuid.uuid4(), Linked((Transfer(101, 102, 7000), Transfer(101, 103, 25)))).settled
        assert bank.pay(uuid.uuid4(), Hold(1, Transfer(101, 102, 900), 60_000)).settled
        assert bank.pay(uuid.uuid4(), Confirm(1, Transfer(101, 102, 900))).settled

booked = Decimal(0)
for kind, event, _ in hub.events():
    print(kind, event["from"], event["to"], event["amount"])
    booked += Decimal(event["amount"]) * {"incoming.settled": 1, "outgoing.settled": -1}.get(kind, 0)
assert sum(office.gained(it) for it in (101, 102, 103)) == 0
verdict(booked and f"by its stream the bank has gained {booked} EUR, and by the ledger nothing")
