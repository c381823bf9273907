# Verdict: holds (restored-memory)
"""A machine's disk, boot marker and clocks all go back, while the three others that hold a payment are down.

Promised (docs/guarantees.md): a virtual machine that is restored from a snapshot may cost time, never a right answer.
Nothing on the machine shows the restore: its files are overwritten in place. The three replicas that missed the payment
have restarted, and have not heard of it since before the snapshot. Only the time that it has lost gives it away.
"""

import shutil
import signal
import struct
import sys
import time

from cluster import Cluster

cluster = Cluster()
lost = cluster.home / "lost"
lost.write_bytes(struct.pack("l", 0))
machine = {"LD_PRELOAD": cluster.library("machine_pause"), "LOST": str(lost)}
cluster.start(0, 1, 2, 4, 5, 6)
cluster.start(3, env=machine)
assert cluster.cli("bootstrap", "--dir", cluster.dir)[0] == 0 and cluster.ready(*range(7))
assert cluster.pay(0, 1, 1)["verdict"] == "settled"
time.sleep(1)
cluster.stop(4, 5, 6)
assert cluster.ready(0, 1, 2, 3)

images = {cluster.data(3): cluster.home / "disk-image", cluster.memory / "a3": cluster.home / "memory-image"}
cluster.running[3].send_signal(signal.SIGSTOP)
time.sleep(0.2)
saved_at = time.monotonic()
for part, image in images.items():
    shutil.copytree(part, image)
cluster.running[3].send_signal(signal.SIGCONT)
assert cluster.ready(0, 1, 2, 3) and cluster.pay(0, 2, 777)["verdict"] == "settled"
acknowledged = cluster.balance(0)
cluster.stop(0, 1, 2, 3)
time.sleep(2)

for part, image in images.items():
    for file in part.iterdir():
        file.unlink()
    shutil.copytree(image, part, dirs_exist_ok=True)
lost.write_bytes(struct.pack("l", int(time.monotonic() - saved_at)))
cluster.start(3, env=machine)
cluster.start(4, 5, 6)
is_lost = cluster.ready(4, seconds=15) and cluster.balance(4) != acknowledged
if not is_lost:
    assert "restored from a snapshot" in (cluster.home / "3.log").read_text()
    # Nobody starts replica 3 again.
    cluster.start(0, 1, 2)
    assert cluster.ready(*range(7))
    is_lost = any(cluster.balance(i) != acknowledged for i in range(7))
print("BUG: an acknowledged payment is lost" if is_lost else "holds")
sys.exit(is_lost)
