# Verdict: holds (reconciled)
"""A hub's clock is 55 s fast, which the connector accepts in JSON. An instruction is refused, a recovery within those
seconds loses the refusal, and the same bytes are sent again. With --control the clock is right.
"""

from datetime import UTC, datetime, timedelta

from after_recovery_kit import lose_two, post
from files_kit import CONTROL, Office, verdict
from hub_kit import Hub, payment

office = Office(replicas=3).open()
hub = Hub(office, 1)
office.next_height()
office.api(2, "/v1/accounts/101")
office.stop(2)
instructed = (datetime.now(UTC) + timedelta(seconds=0 if CONTROL else 55)).isoformat()
instruction = payment("transfer", "J-1", "1500000.00", 101, 201, instructed=instructed)
assert post(hub, instruction)[1] == "refused"
lose_two(office)
office.ask("transfer --from 102 --to 101 --amount 100000000", 1)
post(hub, instruction)
verdict(office.gained(201) and "an instruction that was refused before the recovery has settled after it")
