# Verdict: fails (reconciled)
"""A hub's clock is 59 s fast. Only its stream tells it that an instruction was refused. A recovery within that time
loses the refusal, and the same bytes are sent again once the ledger has reached their time.
"""

import time
from datetime import UTC, datetime, timedelta

from after_recovery_kit import lose_two, post
from files_kit import Office, verdict
from hub_kit import Hub, eventually, payment

# On a slow machine the recovery may come too late, and it is all done again.
while True:
    office = Office(replicas=3).open()
    hub = Hub(office, 1)
    office.next_height()
    office.api(2, "/v1/accounts/101")
    office.stop(2)
    instructed = datetime.now(UTC) + timedelta(seconds=59)
    instruction = payment("transfer", "J-1", "1500000.00", 101, 201, instructed=instructed.isoformat())
    post(hub, instruction | {"id": "first", "amount": "1.00", "creditor": {"account": "202"}})
    hub.post(instruction)
    assert eventually(lambda hub=hub: any(name == "outgoing.refused" for name, *_ in hub.events()))
    lose_two(office)
    office.ask("transfer --from 102 --to 101 --amount 100000000", 1)
    if datetime.now(UTC) < instructed:
        break
    hub.kill()
    office.stop(0, 1, 2)
time.sleep(max(0.0, (instructed - datetime.now(UTC)).total_seconds()))
post(hub, instruction)
verdict(office.gained(201) and "an instruction whose refusal the stream had told has settled after the recovery")
