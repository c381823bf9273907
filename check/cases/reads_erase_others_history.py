# Verdict: holds (L5)
"""A member that is suspended, and may add 1,000 bytes of history a day, reads its balance in a loop.

Promised (docs/guarantees.md): "A member's limits are its own", and (docs/limits.md) in a day it adds at most
`history_bytes_per_day`.
Each linearizable read sends a barrier, and each barrier makes a block. If no limit counts those, they fill all seven
disks, or with a retention push out the others' history.
"""

import contextlib
import http.client
import ssl
import sys
import threading
import time

from cluster import Cluster

ALL, SECONDS_MAX = range(3), 240
cluster = Cluster(replicas=3, sets=["storage.retention_mib=4", "storage.snapshot_interval_blocks=2000"]).found()
assert cluster.pay(0, 1, 777)["verdict"] == "settled"
assert cluster.cli("member", "limits", 9, "--history-bytes-per-day", 1000, "--transfers-per-second", 1)[0] == 0
assert cluster.cli("member", "suspend", 9)[0] == 0
is_over = threading.Event()


def read(i):
    connection = http.client.HTTPSConnection(
        "127.0.0.1", cluster.client_port(i), context=ssl._create_unverified_context(), timeout=30
    )
    headers = {"Authorization": "Bearer " + cluster.key(9).read_text().strip()}
    with contextlib.suppress(OSError):
        while not is_over.is_set():
            connection.request("GET", "/v1/accounts/901", headers=headers)
            connection.getresponse().read()


def history():
    return sum(path.stat().st_size for path in cluster.data(0).glob("history-*.blocks"))


before, began = history(), time.time()
for i in [*ALL] * 4:
    threading.Thread(target=read, args=(i,), daemon=True).start()
time.sleep(10)
rate = (history() - before) / (time.time() - began)
print(f"its reads add {rate:,.0f} bytes of history a second, or {rate * 86400 / 1e9:.1f} GB a day")
answer = {}
while rate > 10_000 and time.time() < began + SECONDS_MAX and answer.get("code") != "too_old":
    time.sleep(2)
    answer = cluster.api(0, "/v1/clients/1/requests/1")
is_over.set()
print(f"another member's payment, {time.time() - began:.0f} s later:", answer.get("code", "still there"))
print("BUG: a suspended member writes history past its limit" if rate > 10_000 else "holds")
sys.exit(rate > 10_000)
