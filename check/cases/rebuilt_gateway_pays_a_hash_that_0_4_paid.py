# Verdict under rules 4: holds (aliases)
"""A connector of 0.4.0 pays texts, with details, under rules 4. Long after rules 5 one replica gets a new disk, and is
given those texts' hashes while it still copies the history. It knows that it has a gap, and pays them again.

Promised (docs/payment-ids.md): the gateway looks for a bare hash's instruction, and one that lacks part of the history
may answer `history_missing`. With --control the hash comes once the gateway has the whole history.
"""

import contextlib
import shutil
import time
import uuid

from desk import PATIENT
from files_kit import CONTROL, Office, program_of, verdict
from hub_kit import Hub, eventually, payment
from kestrel import Transfer, payment_id_of
from ways_kit import bank

office = Office(replicas=3, sets=["tuning.link_mbit=20", "storage.retention_mib=4"]).open()
other = bank(office, 3, 60)


def fill(batches: int) -> None:
    for _ in range(batches):
        assert all(it.settled for it in other.pay_batch([(uuid.uuid4(), Transfer(301, 302, 2)) for _ in range(1000)]))


fill(30)
first = int(office.next_height())
fill(30)
hub = Hub(office, 1, program_of("0.4.0"))
for nth in range(3):
    assert hub.sent(payment("transfer", f"T-{nth}", "7.00", 101, 201))["status"] == "settled"
hub.kill()
# A voter that is late has yet to say that it supports them.
assert eventually(lambda: office.attempt(f"rules activate 5 {PATIENT}") and office.ask("rules show")["rules"] == 5)
fill(60)
office.raise_floor(first)  # With the first blocks gone, a rebuild begins with a snapshot of the present.
time.sleep(5)
for nth in range(3):
    office.stop(2)
    shutil.rmtree(office.data(2))
    office.start(2)
    assert not CONTROL or office.ready(2)
    if CONTROL:
        assert eventually(lambda: office.api(2, f"/v1/header?height={first}").get("header"))
    request = {"payment_id": str(payment_id_of(f"T-{nth}")), "since": first, "from": 101, "to": 201, "amount": 700}
    answer, deadline = {}, time.time() + 90
    while "verdict" not in answer and answer.get("code") != "conflict":
        assert time.time() < deadline, answer
        with contextlib.suppress(OSError):
            answer = office.call(2, "/v1/transfers", {name: str(it) for name, it in request.items()}, 1)
        time.sleep(0.005)
    print("The rebuilt gateway answers", answer)
    assert office.ready(2)
    if (paid := office.gained(201)) != 2100:
        break
verdict(paid != 2100 and f"three instructions of 7.00 have paid {paid} cents")
