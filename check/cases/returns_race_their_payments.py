# Verdict: holds (P50)
"""Signing Python clients race returns against the transfers and acceptances that they name, while replicas are killed.

Promised (docs/rules.md): a return "is never `unknown_payment` at a place after a retained payment".
"""

import random
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import PATIENCE_S
from desk import OPENING, Desk
from kestrel import Client, Profile, Return, Transfer

RACERS, KILLS = 8, 6
desk = Desk(signed=True).open()
profile = Profile.load(desk.dir / "cluster.toml")
payer, payee, refunds = (Client(profile, desk.key(member).read_text(), PATIENCE_S) for member in (1, 2, 2))
pool, is_over = ThreadPoolExecutor(3 * RACERS), False


def race(is_offer: bool) -> bool:
    """Whether the return settled."""
    name, transfer = str(uuid.uuid4()), Transfer(101, 201, 10)
    assert not is_offer or payer.offer(name, transfer, 3_600_000).settled
    returning = pool.submit(refunds.pay, uuid.uuid4(), Return(Transfer(201, 101, 3), 1, name, "FOCR"))
    time.sleep(random.uniform(0, 0.04))
    paid, returned = payee.accept(1, name) if is_offer else payer.pay(name, transfer), returning.result()
    assert paid.settled and returned.settled == (returned.place > paid.place), (paid, returned)
    assert returned.settled or returned.refusal == "unknown_payment", returned
    return returned.settled


def keep_racing(nth: int) -> list[bool]:
    return [race(nth % 2 == 0) for _ in iter(lambda: is_over, True)]


racers = [pool.submit(keep_racing, nth) for nth in range(RACERS)]
try:
    for _ in range(KILLS):
        time.sleep(1)
        desk.stop(*(victims := random.sample(range(7), 3)))
        time.sleep(1)
        desk.start(*victims)
        assert desk.ready(*victims)
finally:
    is_over = True
ends = Counter(end for racer in racers for end in racer.result())
assert payer.balance(101, "linearizable").balance == OPENING - 10 * ends.total() + 3 * ends[True]
print(f"{ends[True]} returns came after their payments and settled. {ends[False]} came before and were refused.")
