# Verdict: holds (restored-memory)
"""A machine's clock loses time while three peers reboot. The operator vouches for those, since three others are down.

Promised (docs/runbooks.md): a replica that cannot tell a pause from a restore makes no majority.
The rebooted peers have no reading of its clock, so only their wall clocks can tell. `--control` only stops its process,
and the four must then settle.
"""

import contextlib
import http.client
import signal
import struct
import sys
import time

from cluster import Cluster

is_control, rebooted = "--control" in sys.argv, (4, 5, 6)
cluster = Cluster()
lost = cluster.home / "lost"
lost.write_bytes(struct.pack("l", 0))
cluster.start(0, 1, 2, *rebooted)
cluster.start(3, env={"LD_PRELOAD": cluster.library("machine_pause"), "LOST": str(lost)})
assert cluster.cli("bootstrap", "--dir", cluster.dir)[0] == 0 and cluster.ready(*range(7))
# Replica 3 has surely met the three once it has made a majority with them.
cluster.stop(0, 1, 2)


def eventually(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def has_doubted():
    return "restored from a snapshot" in (cluster.home / "3.log").read_text()


def settles(seq):
    try:
        return cluster.pay(4, seq, 1).get("verdict") == "settled"
    except OSError:
        return False


eventually(lambda: settles(1))
cluster.running[3].send_signal(signal.SIGSTOP)
stopped_at = time.monotonic()
cluster.stop(*rebooted)
cluster.reboot(*rebooted)
cluster.start(*rebooted)
for i in rebooted:
    settings = ["--config", cluster.dir / f"replica-{i}/replica.toml", "--set", f'witness_dir="{cluster.memory}/a{i}"']
    eventually(lambda settings=settings: cluster.cli("vouch", *settings)[0] == 0)
time.sleep(10)
if not is_control:
    with open(lost, "r+b") as file:
        file.write(struct.pack("l", int(time.monotonic() - stopped_at) - 1))
cluster.running[3].send_signal(signal.SIGCONT)

eventually(lambda: has_doubted() or settles(2))
# A doubt can end.
watched_until = time.monotonic() + 3
while not is_control and time.monotonic() < watched_until:
    time.sleep(0.5)
    with contextlib.suppress(OSError, http.client.HTTPException):
        payment = {"client": "1", "seq": "2", "from": "101", "to": "205", "amount": "1"}
        if cluster.call(4, "/v1/transfers", payment, 1).get("verdict") == "settled":
            print("BUG: the four settle a payment")
            sys.exit(1)
is_bug = has_doubted() == is_control
print(f"BUG: replica 3 has {'' if is_control else 'not '}doubted its clock" if is_bug else "holds")
sys.exit(is_bug)
