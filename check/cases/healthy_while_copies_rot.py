# Verdict: holds (L8)
"""`kestrel status` says healthy while copies of a block are gone, so three lost disks lose a payment's outcome.

Promised (docs/guarantees.md): an outcome and its receipt survive "the loss of any three disks". "Three" counts the
disks that went back since all seven "had their whole history. `kestrel status` says healthy only then."

Nothing ever reads a sealed file of history unless a member asks for a block in it, not even a start. Here one bit of an
old block flips on one replica after another. After each, that replica is restarted, and gets 15 s to notice. Then the
three other disks are replaced.
"""

import shutil
import signal
import sys
import tempfile
import time

from cluster import Cluster

ALL, memory = range(7), tempfile.TemporaryDirectory(dir="/dev/shm")
cluster = Cluster(sets=["storage.snapshot_interval_blocks=50", "execution.threads=1"])
cluster.start = lambda *ids, start=cluster.start: [start(i, sets=[f'witness_dir="{memory.name}/{i}"']) for i in ids]
cluster.found()


def becomes_healthy():
    return any(cluster.status().get("health") == "healthy" or time.sleep(0.5) for _ in range(60))


transfer = {"from": "101", "to": "205", "amount": "1"}
payment = {"client": "1", "seq": "1", **transfer, "reference": "the-one-that-rots"}
assert cluster.api(0, "/v1/transfers", payment)["verdict"] == "settled"
for batch in range(560):  # This seals the first 32 MiB, and takes two snapshots after that.
    requests = [
        {"seq": str(batch * 1024 + n + 1), "transfer": {**transfer, "reference": "x" * 64}}
        for n in range(1024 if batch < 450 else 1)
    ]
    assert any(
        "answers" in cluster.api(0, "/v1/batches", {"client": "2", "requests": requests}) or time.sleep(0.2)
        for _ in range(100)
    )
time.sleep(2)

for i in range(4):
    [path] = [it for it in cluster.data(i).glob("history-*.blocks") if b"the-one-that-rots" in it.read_bytes()]
    assert path.with_suffix(".index").exists(), "it is not sealed"
    with open(path, "r+b") as file:
        file.seek(path.read_bytes().index(b"the-one-that-rots"))
        file.write(b"u")  # One bit from "t".
    cluster.stop(i, how=signal.SIGTERM)
    cluster.start(i)
    assert cluster.ready(i)
    time.sleep(15)
    assert becomes_healthy(), "the cluster is not healthy, so no more disks may go back"
    print(f"a bit has flipped on replica {i}: healthy")

cluster.stop(4, 5, 6)
for i in (4, 5, 6):
    shutil.rmtree(cluster.data(i))
cluster.start(4, 5, 6)
assert cluster.ready(*ALL, seconds=60)
time.sleep(20)
answers = [cluster.api(i, "/v1/transfers", payment) for i in ALL]
answers = [it.get("verdict") or it["code"] for it in answers]
print("the retry is answered", answers)
print("missing blocks:", [it["history_missing_blocks"] for it in cluster.status()["replicas"]])
print(
    "the outcome is kept"
    if "settled" in answers
    else "BUG: an acknowledged payment's outcome and receipt are on no disk"
)
sys.exit("settled" not in answers)
