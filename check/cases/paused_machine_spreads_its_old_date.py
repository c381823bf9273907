# Verdict: holds (old-date)
"""One machine of three is paused with its clocks, while the other replicas are stopped. One of those starts again.

Promised (docs/guarantees.md): with a minority of wrong clocks, no payment is dated over 5 s back. The paused replica
told its old date to the other before it restarted, and then learnt that date back.
"""

import signal
import struct
import sys
import time

from cluster import Cluster

PAUSE_S = 20
cluster = Cluster(replicas=3)
lost = cluster.home / "lost"
lost.write_bytes(struct.pack("l", 0))
cluster.start(0, env={"LD_PRELOAD": cluster.library("machine_pause"), "LOST": str(lost)})
cluster.start(1, 2)
assert cluster.cli("bootstrap", "--dir", cluster.dir)[0] == 0 and cluster.ready(0, 1, 2)
assert cluster.pay(0, 1, 1)["verdict"] == "settled"
cluster.stop(1, 2)
time.sleep(2)

cluster.running[0].send_signal(signal.SIGSTOP)
time.sleep(PAUSE_S + 0.1)
with open(lost, "r+b") as file:
    file.write(struct.pack("l", PAUSE_S))
cluster.running[0].send_signal(signal.SIGCONT)
cluster.start(1)
while "its clock has lost" not in (cluster.home / "0.log").read_text():
    time.sleep(0.2)
settings = ["--config", cluster.dir / "replica-0/replica.toml", "--set", f'witness_dir="{cluster.memory}/a0"']
time.sleep(3)
while cluster.cli("vouch", *settings)[0] != 0:
    time.sleep(0.2)
cluster.balance(1)

payment = {"client": "1", "seq": "2", "from": "101", "to": "205", "amount": "777"}
sent = time.time()
if "height" not in (answer := cluster.call(1, "/v1/transfers", payment, 1)):
    print(answer)
    cluster.start(2)
    answer = cluster.api(1, "/v1/transfers", payment)
behind_s = sent - int(cluster.api(1, f"/v1/header?height={answer['height']}")["header"]["time_us"]) / 1e6
print(f"{'BUG' if behind_s > 5 else 'holds'}: the payment is dated {behind_s:.1f} s before it was sent")
sys.exit(behind_s > 5)
