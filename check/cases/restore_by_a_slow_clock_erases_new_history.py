"""A backup ends in blocks that are stamped three days early, and the machine that restores it has a clock that is
three days behind. All clocks of the new cluster are right.

Promised (docs/backup.md): "Days are counted from the latest time at which a block can have been made".

What happened: the block that the restore added said that all below it had been made by that machine's time. Under
`retention_days = 1`, a payment was deleted when it was 15 hours old.
"""

import functools
import os
import shutil
import struct
import sys
import time
from unittest import mock

from cluster import PATIENCE_S, Cluster

HOUR, DAY = 3600, 86400
# The backup is taken and restored this long before the present.
AGE = 15 * HOUR
LONG_AGO = -AGE - 3 * DAY

cluster = Cluster(replicas=3)
cluster.start = functools.partial(cluster.start, skew_s=LONG_AGO)
cluster.found()
del cluster.start
assert cluster.pay(0, 1, 1)["verdict"] == "settled"
cluster.stop(0, 1, 2)

# Two come back after three days, one with a clock that is behind. So the ledger's time goes on from the last block.
cluster.start(0, skew_s=-AGE)
cluster.start(1, skew_s=-10 * DAY)
assert cluster.ready(0, 1)
payment = cluster.pay(0, 2, 777)
assert payment["verdict"] == "settled"
stamp = int(cluster.api(0, f"/v1/header?height={payment['height']}")["header"]["time_us"]) / 1e6
assert stamp < time.time() - AGE - 2 * DAY, "the payment is not stamped early"
# This fills a segment, so that the restored one ends in the block that the restore adds.
transfer = {"from": "102", "to": "202", "amount": "1", "reference": "x" * 64}
for n in range(20):
    requests = [{"seq": str(n * 512 + k), "transfer": transfer} for k in range(512)]
    assert "answers" in cluster.api(0, "/v1/batches", {"client": "8", "requests": requests})
code, said = cluster.cli("backup", "--out", cluster.home / "backup")
assert code == 0, said
cluster.stop(0, 1)

new = cluster.home / "new"
with mock.patch.dict(os.environ, LD_PRELOAD=cluster.library("skew"), SKEW_S=str(LONG_AGO)):
    code, said = cluster.cli(
        "restore", cluster.home / "backup", "--dir", new, "--replicas", 1, "--base-port", cluster.port
    )
assert code == 0, said
cluster.dir, cluster.replicas = new, 1
shutil.copy(new / "keys/operator.key", cluster.keys)
# The limit on size is never reached. It makes the segments small.
cluster.sets = ["storage.retention_days=1", "storage.retention_mib=16", "storage.snapshot_interval_blocks=10"]
passed = cluster.home / "passed"
passed.write_bytes(struct.pack("l", 0))
env = {"LD_PRELOAD": cluster.library("time_passes"), "PASSED": str(passed)}
cluster.start = functools.partial(cluster.start, host="b", env=env)
cluster.found(is_restored=True)


def receipt():
    return cluster.api(0, f"/v1/receipts/{payment['height']}/{payment['index']}").get("code", "receipt")


def retention_clock():
    """The time is a varint, which follows the frame's head, the format and the salt."""
    clock = cluster.data(0, host="b") / "history-clock"
    varint = clock.read_bytes()[28:36] if clock.exists() else b""
    return sum((byte & 127) << 7 * n for n, byte in enumerate(varint)) / 1e6


def let_pass(seconds):
    with open(passed, "r+b") as file:
        file.write(struct.pack("l", struct.unpack("l", passed.read_bytes())[0] + seconds))


assert receipt() == "receipt"
# The retention clock begins at the oldest block, is saved after a minute, and runs at twice the true rate.
deadline = time.time() + PATIENCE_S
while not retention_clock():
    assert time.time() < deadline, "the retention clock does not begin"
    let_pass(30)
    time.sleep(0.2)
let_pass(AGE)
while retention_clock() < stamp + DAY + HOUR:
    assert time.time() < deadline, "the retention clock does not go on"
    time.sleep(0.2)
for seq in range(3, 23):  # A snapshot follows, and retention has a few ticks.
    assert cluster.pay(0, seq, 1)["verdict"] == "settled"
    time.sleep(0.2)
answer = receipt()
print(f"the receipt of a payment that is {AGE // HOUR} hours old: {answer}")
print("holds" if answer == "receipt" else "BUG: it is gone, although the retention is one day")
sys.exit(answer != "receipt")
