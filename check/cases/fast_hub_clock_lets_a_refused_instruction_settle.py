# Verdict: holds (reconciled)
"""A hub's clock is 40 s fast, which the connector accepts in JSON. An instruction is refused, a recovery loses the
refusal, and the same bytes are sent again once the ledger has reached their time. With --control the clock is right.
"""

from datetime import UTC, datetime, timedelta

from after_recovery_kit import lose_two, post
from files_kit import CONTROL, Office, verdict
from hub_kit import Hub, eventually, payment

office = Office(replicas=3).open()
hub = Hub(office, 1)
office.next_height()
office.api(2, "/v1/accounts/101")
office.stop(2)
instructed = datetime.now(UTC) + timedelta(seconds=0 if CONTROL else 40)
instruction = payment("transfer", "J-1", "1500000.00", 101, 201, instructed=instructed.isoformat())
assert post(hub, instruction | {"id": "sound", "amount": "1.00", "creditor": {"account": "202"}})[1] == "settled"
assert post(hub, instruction)[1] == "refused"
lose_two(office)
office.ask("transfer --from 102 --to 101 --amount 100000000", 1)
assert eventually(lambda: datetime.now(UTC) > instructed)
post(hub, instruction)
verdict(office.gained(201) and "an instruction that was refused before the recovery has settled after it")
