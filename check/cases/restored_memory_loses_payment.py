# Verdict: holds (restored-memory)
"""One replica's disk and boot marker go back together, as when a virtual machine's snapshot with memory is resumed.

Promised (README.md): restarting a replica "even with an old or empty disk, may cost time, never a right answer".
Here both are copied back. `restored_clock_loses_payment.py` leaves no such trace.
What happens: the copy has the newest generation, so its peers trust it. With three replicas that missed a payment it
makes a majority.
"""

import atexit
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster

memory = Path(tempfile.mkdtemp(dir="/dev/shm"))
atexit.register(shutil.rmtree, memory, ignore_errors=True)
cluster = Cluster()


def start(*ids):
    return [cluster.start(i, sets=[f'witness_dir="{memory}/{i}"']) for i in ids]


start(*range(7))
assert cluster.cli("bootstrap", "--dir", cluster.dir)[0] == 0 and cluster.ready(*range(7))
cluster.pay(0, 1, 1)
time.sleep(1)
cluster.stop(4, 5, 6)
assert cluster.ready(0, 1, 2, 3)
machine = {cluster.data(3): cluster.home / "disk-image", memory / "3": cluster.home / "memory-image"}
cluster.running[3].send_signal(signal.SIGSTOP)
time.sleep(0.2)
for part, image in machine.items():
    shutil.copytree(part, image)
cluster.running[3].send_signal(signal.SIGCONT)
assert cluster.ready(0, 1, 2, 3) and cluster.pay(0, 2, 777)["verdict"] == "settled"
acknowledged = cluster.balance(0)
cluster.stop(0, 1, 2, 3)
for part, image in machine.items():
    shutil.rmtree(part)
    shutil.copytree(image, part)
start(3, 4, 5, 6)
found = cluster.balance(4) if cluster.ready(3, 4, 5, 6) else acknowledged  # To stall is right.
print(f"acknowledged {acknowledged}, afterwards {found}")
print("BUG: an acknowledged payment is lost" if found != acknowledged else "holds")
sys.exit(found != acknowledged)
