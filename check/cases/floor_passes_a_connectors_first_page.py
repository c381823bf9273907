# Verdict: holds (old-payments)
"""A quiet member's hub asks its connector for all messages, with no cursor, while the floor rises in small steps.

Promised (connector.md): with no cursor the messages begin with the earliest that is retained. Only a cursor is too old.

The bug needs a race, so a faulty build may pass. No timing makes a sound one fail.
"""

import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from connector_kit import Connector
from old_payments_kit import Scheme
from operator_kit import verdict

desk, done = Scheme(replicas=1).open(), threading.Event()
paid = desk.pay_singly(40)
connector = Connector(desk, 3)


def read() -> list[int]:
    statuses = []
    while not done.is_set():
        with connector.open("follow=false") as answer:
            answer.read()
            statuses.append(answer.status)
    return statuses


with ThreadPoolExecutor() as pool:
    readers = [pool.submit(read) for _ in range(3)]
    try:
        for _, place in paid:
            desk.raise_floor(place.height)
    finally:
        done.set()
statuses = Counter(status for reader in readers for status in reader.result())
print(statuses)
assert statuses[200]
verdict(statuses[410] and f"a reader with no cursor got 410 in {statuses[410]} of {statuses.total()} tries")
