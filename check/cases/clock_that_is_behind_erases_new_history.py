"""A cluster has ordered no block for three days, although its replicas ran. They all restart. Two of the three come
back, one with a clock that is behind, and settle payments. Then the third comes back, and the clock is set right.

Promised (docs/backup.md): "no start ages a block, whatever the clocks say". docs/guarantees.md lets a minority of wrong
clocks cost no more than that holds expire late.

What happened: the ledger's time went on from the last block, so the payments were stamped three days early. Once the
time was right again, every replica deleted them under `retention_days = 1`, although they were seconds old.
"""

import functools
import itertools
import signal
import struct
import sys
import time

from cluster import PATIENCE_S, Cluster

ALL, DAY = range(3), 86400
# The limit on size is never reached. It makes the segments small.
sets = ["storage.retention_days=1", "storage.retention_mib=16", "storage.snapshot_interval_blocks=10"]
cluster = Cluster(replicas=3, sets=sets)
cluster.start = functools.partial(cluster.start, skew_s=-3 * DAY)
cluster.found()
del cluster.start


def wait_for(is_done):
    deadline = time.time() + PATIENCE_S
    while not (result := is_done()) and time.time() < deadline:
        time.sleep(0.2)
    return result


def receipts(answer):
    return [cluster.api(i, f"/v1/receipts/{answer['height']}/{answer['index']}").get("code", "receipt") for i in ALL]


def run_for_days(i):
    """It runs alone, so no block is ordered, until its retention clock has reached the present."""
    passed, clock = cluster.home / "passed", cluster.data(i) / "history-clock"
    passed.write_bytes(struct.pack("l", 0))
    cluster.start(i, env={"LD_PRELOAD": cluster.library("time_passes"), "PASSED": str(passed)})
    days = itertools.count(1)

    def has_caught_up():
        with open(passed, "r+b") as file:
            file.write(struct.pack("l", next(days) * DAY))
        # The time is a varint, which follows the frame's head, the format and the salt.
        varint = clock.read_bytes()[28:36] if clock.exists() else b""
        return sum((byte & 127) << 7 * n for n, byte in enumerate(varint)) / 1e6 > time.time() - 3600

    assert wait_for(has_caught_up)
    cluster.stop(i)


def fill(client):
    """More than one segment, and a snapshot above it."""
    transfer = {"from": "102", "to": "202", "amount": "1", "reference": "x" * 64}
    for n in range(40):
        requests = [{"seq": str(n * 512 + k), "transfer": transfer} for k in range(512)]
        assert "answers" in cluster.api(0, "/v1/batches", {"client": client, "requests": requests})


old = cluster.pay(0, 1, 1)
fill(client="8")
assert wait_for(lambda: receipts(old) == ["receipt"] * 3)
cluster.stop(*ALL, how=signal.SIGTERM)
for i in ALL:
    run_for_days(i)

cluster.start(0)
cluster.start(1, skew_s=-10 * DAY)
assert cluster.ready(0, 1)
paid_at = time.time()
payment = cluster.pay(0, 2, 777)
assert payment["verdict"] == "settled"
fill(client="9")
stamp = int(cluster.api(0, f"/v1/header?height={payment['height']}")["header"]["time_us"]) / 1e6
print(f"the payment is stamped {(paid_at - stamp) / DAY:.1f} days early")

cluster.start(2)
assert cluster.ready(2)
cluster.stop(1)
cluster.start(1)
assert cluster.ready(*ALL)


def has_retention_run():
    """Replica 1 may keep more for a while, since its clock was behind."""
    cluster.balance(0)  # This orders a block.
    return "receipt" not in receipts(old)[::2]


assert wait_for(has_retention_run), "the payment that is three days old is still kept"
for _ in range(15):  # Retention takes one segment in each tick, and a few lie between the two payments.
    cluster.balance(0)
    time.sleep(0.2)
is_lost = not wait_for(lambda: receipts(payment) == ["receipt"] * 3)
print(f"its receipt at each replica, {time.time() - paid_at:.0f} s after it was paid:", receipts(payment))
print("BUG: outcomes and receipts that are seconds old are gone" if is_lost else "holds")
sys.exit(is_lost)
