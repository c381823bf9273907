# Verdict: holds (reconciled)
# Verdict under rules 4: holds (reconciled)
"""An offer of 5 s expires. Its payer is told so, and its payee's acceptance is refused. A recovery loses both, and the
payee's hub sends the same bytes again. With --control the recovery keeps the expiry.
"""

import time

from after_recovery_kit import lose_two, post
from files_kit import CONTROL, Office, verdict
from hub_kit import Hub, eventually, later, payment

office = Office(replicas=3).open()
payer, payee = Hub(office, 1), Hub(office, 2)
offer = payment("offer", "T-1", "100.00", 101, 201, lifetime_ms=10_000)
assert post(payer, offer)[1] == "offered"
office.next_height()
office.api(2, "/v1/accounts/101")
CONTROL or office.stop(2)
assert eventually(lambda: any(it[0] == "outgoing.expired" for it in payer.events()))
accept = {"type": "accept", "id": "T-1", "payer": "1"}
assert post(payee, accept)[1] != "settled"
CONTROL and (office.api(2, "/v1/accounts/101"), office.stop(2))
time.sleep(5)
lose_two(office)
post(payee, accept)
if not office.gained(201):
    new = payment("offer", "T-2", "1.00", 101, 202, lifetime_ms=600_000, instructed=later())
    assert post(payer, new)[1] == "offered"
    assert post(payee, accept | {"id": "T-2"})[1] == "settled"
verdict(office.gained(201) and "an acceptance that was refused before the recovery has settled after it")
