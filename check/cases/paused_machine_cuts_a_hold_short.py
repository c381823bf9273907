# Verdict: holds (L4)
"""Three replicas are down, and the machine of a fourth is paused for 40 s, during which its clocks stand still.

Promised (docs/guarantees.md): no pause makes a hold expire early. The paused replica leads and takes a hold while its
clocks are 40 s behind, and then the other three return.
"""

import re
import signal
import struct
import sys
import time

from cluster import Cluster

PAUSE_S, LIFETIME_S = 40, 30
cluster = Cluster(sets=["tuning.place_leader=false"])
lost = cluster.home / "lost"
lost.write_bytes(struct.pack("l", 0))
cluster.start(0, env={"LD_PRELOAD": cluster.library("machine_pause"), "LOST": str(lost)})
cluster.start(*range(1, 7))
assert cluster.cli("bootstrap", "--dir", cluster.dir)[0] == 0 and cluster.ready(*range(7))
assert cluster.pay(0, 1, 1)["verdict"] == "settled"
cluster.stop(4, 5, 6)
time.sleep(2)

cluster.running[0].send_signal(signal.SIGSTOP)
time.sleep(PAUSE_S + 0.1)
with open(lost, "r+b") as file:
    file.write(struct.pack("l", PAUSE_S))
cluster.running[0].send_signal(signal.SIGCONT)
# It cannot tell the pause from a restore, so it restarts and waits for the operator.
while "its clock has lost" not in (cluster.home / "0.log").read_text():
    time.sleep(0.2)
settings = ["--config", cluster.dir / "replica-0/replica.toml", "--set", f'witness_dir="{cluster.memory}/a0"']
time.sleep(3)
while cluster.cli("vouch", *settings)[0] != 0:
    time.sleep(0.2)


def find_leader():
    while not (found := re.search(r"Replica (\d) leads", cluster.status().get("summary", ""))):
        time.sleep(0.2)
    return int(found[1])


# Any of the four may be elected. Short pauses of the others cause elections until it is this one.
# The pauses grow, since one of a second often causes none on a busy machine.
for nth in range(40):
    cluster.balance(0)
    if (leader := find_leader()) == 0:
        break
    cluster.running[leader].send_signal(signal.SIGSTOP)
    time.sleep(min(1 + nth, 5))
    cluster.running[leader].send_signal(signal.SIGCONT)
    time.sleep(2)
assert leader == 0

hold = {"id": "7", "lifetime_ms": str(LIFETIME_S * 1000), "transfer": {"from": "102", "to": "202", "amount": "1"}}
sent = time.monotonic()
answers = cluster.api(0, "/v1/batches", {"client": "2", "requests": [{"seq": "1", "hold": hold}]})["answers"]
assert answers[0]["verdict"] == "settled"
cluster.start(4, 5, 6)
while "expires_us" in (found := cluster.api(1, "/v1/holds/7")) and time.monotonic() < sent + 3 * LIFETIME_S:
    time.sleep(0.2)
assert found.get("code") == "not_found", found
lasted = time.monotonic() - sent
print(f"{'BUG' if lasted < LIFETIME_S else 'holds'}: a hold of {LIFETIME_S} s is gone after {lasted:.1f} s")
sys.exit(lasted < LIFETIME_S)
