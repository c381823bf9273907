# Verdict under rules 4: holds (aliases)
"""A member returns payments with the Python library, each once and under a new UUID, while the operator activates rules
5. A return whose claims were made under rules 4 was a conflict with them under rules 5, at every later attempt too.

Promised (docs/payment-ids.md): a conflict means that the id was used for a different payment, or in another way.
With --control the rules are activated before the first return.
"""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

from files_kit import CONTROL, Office, verdict
from hub_kit import eventually
from kestrel import Conflict, Return, Transfer
from ways_kit import bank, tried

office, is_over, made = Office(replicas=1).open(), threading.Event(), []
payer, payee = bank(office, 1), bank(office, 2)
assert payer.pay(payment := str(uuid.uuid4()), Transfer(101, 201, 10_000_000)).settled
back = Return(Transfer(201, 101, 1), 1, payment, "FOCR")


def keep_returning() -> list[uuid.UUID]:
    barred = []
    while not is_over.is_set():
        made.append(id := uuid.uuid4())
        try:
            payee.pay(id, back)
        except Conflict:
            barred.append(id)
    return barred


CONTROL and office.upgrade(5)
with ThreadPoolExecutor(32) as pool:
    senders = [pool.submit(keep_returning) for _ in range(32)]
    assert eventually(lambda: len(made) > 100)
    CONTROL or office.upgrade(5)
    is_over.set()
barred = [id for it in senders for id in it.result() if isinstance(tried(payee.pay, id, back), Conflict)]
verdict(barred and f"{len(barred)} of {len(made)} returns that were sent in one way only are conflicts for good")
