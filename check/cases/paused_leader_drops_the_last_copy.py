# Verdict: holds (withdrawn-blocks)
"""A leader signs a payment, and its machine is paused before it learns that the payment is final. Then the disk of the
only other signer is lost.

Promised (docs/guarantees.md): pauses and a minority of lost disks lose no acknowledged payment. The leader cannot tell
the pause from a restore, and withdraws the block. `kestrel recover` then went on without it.
"""

import re
import shutil
import signal
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster

ALL = range(3)


def strike(has_old_copy: bool) -> tuple[Cluster, int, int]:
    """Returns the cluster with all replicas running, the old leader, and the payer's balance before the payment."""
    # No election may come between the payment's two signatures.
    cluster = Cluster(replicas=3, sets=["tuning.place_leader=false", "tuning.election_timeout_ms=5000"])
    libraries = f"{cluster.library('machine_pause')} {cluster.library('slow_sync')}"
    for i in ALL:
        (cluster.home / f"lost-{i}").write_bytes(struct.pack("l", 0))
        files = {"LOST": f"{cluster.home}/lost-{i}", "SLOW_SYNC": f"{cluster.home}/slow-{i}"}
        cluster.start(i, env={"LD_PRELOAD": libraries} | files)
    assert cluster.cli("bootstrap", "--dir", cluster.dir)[0] == 0 and cluster.ready(*ALL)
    assert cluster.pay(0, 1, 1)["verdict"] == "settled"
    while not (found := re.search(r"Replica (\d) leads", cluster.status().get("summary", ""))):
        time.sleep(0.2)
    leader, signer, absent = ((int(found[1]) + offset) % 3 for offset in ALL)
    cluster.stop(absent)
    before = cluster.balance(signer)
    time.sleep(1)
    shutil.copytree(cluster.data(signer), cluster.home / "old")

    (cluster.home / f"slow-{signer}").touch()
    answer = ThreadPoolExecutor().submit(cluster.pay, signer, 2, 777)
    time.sleep(1)
    cluster.running[leader].send_signal(signal.SIGSTOP)
    time.sleep(2.1)
    (cluster.home / f"slow-{signer}").unlink()
    assert answer.result()["verdict"] == "settled"
    cluster.stop(signer)
    shutil.rmtree(cluster.data(signer))
    cluster.reboot(signer)
    if has_old_copy:
        (cluster.home / "old").rename(cluster.data(signer))
    with open(cluster.home / f"lost-{leader}", "r+b") as file:
        file.write(struct.pack("l", 2))
    cluster.running[leader].send_signal(signal.SIGCONT)
    while "its clock has lost" not in (cluster.home / f"{leader}.log").read_text():
        time.sleep(0.2)
    cluster.start(signer, absent)
    assert cluster.ready(*ALL)
    return cluster, leader, before


if __name__ == "__main__":
    cluster, _, before = strike(has_old_copy=False)
    paid = before - cluster.balance(0)
    print(f"{'holds' if paid == 777 else 'BUG'}: of an acknowledged 777, {paid} are paid")
    sys.exit(paid != 777)
