# Verdict: holds (G4)
"""A bank that sends many single payments can no longer read, although it has read nothing.

Promised (docs/reference.md, Budgets): a member has a share for its transfers, "and apart from that half a core for
its reads".
What happens: each call's key is checked by a look at the state, which costs the budget for reads 100 microseconds.
Payments do not wait for that budget, so above 5,000 calls a second its debt grows without bound.

The replica's clock is slowed fifty times, so that any machine reaches that rate.
"""

import http.client
import json
import ssl
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster

CONNECTIONS, PAYMENTS = 400, 12_000

cluster = Cluster(1).found()
cluster.stop(0)
slow_from = cluster.home / "slow-from"
slow_from.write_bytes(bytes(8))
cluster.start(0, env={"LD_PRELOAD": cluster.library("slow_clock"), "SLOWER": "50", "SLOW_FROM": str(slow_from)})
assert cluster.ready(0)
context = ssl.create_default_context(cafile=cluster.dir / "authority/ca.pem")
context.verify_flags = 0


def call(connection, path, body=None, member=1):
    headers = {"Authorization": "Bearer " + keys[member], "Content-Type": "application/json"}
    connection.request("POST" if body else "GET", path, body and json.dumps(body).encode(), headers)
    return json.load(connection.getresponse())


def connect(member=1):
    connection = http.client.HTTPSConnection("127.0.0.1", cluster.client_port(0), context=context, timeout=120)
    assert "account" in call(connection, f"/v1/accounts/{member}01?token=0", member=member)
    return connection


def pay(nth):
    for seq in range(1 + nth, 1 + PAYMENTS, CONNECTIONS):
        transfer = {"client": "1", "seq": str(seq), "from": "101", "to": "205", "amount": "1"}
        answer = call(connections[nth], "/v1/transfers", transfer)
        assert answer.get("verdict") == "settled", answer


keys = {member: cluster.key(member).read_text().strip() for member in (1, 2)}
assert cluster.balance(0)
connections, other = [connect() for _ in range(CONNECTIONS)], connect(2)
with slow_from.open("r+b") as file:
    file.write(struct.pack("l", time.monotonic_ns() + 500_000_000))
time.sleep(0.5)
began = time.monotonic()
with ThreadPoolExecutor(CONNECTIONS) as threads:
    list(threads.map(pay, range(CONNECTIONS)))
print(f"The payments took {time.monotonic() - began:.0f} s. Their debt takes 120 s to repay.")

assert "account" in call(other, "/v1/accounts/201?token=0", member=2)
connections[0].sock.settimeout(15)
try:
    assert "account" in call(connections[0], "/v1/accounts/101?token=0")
except TimeoutError:
    print("BUG: a bank's payments keep it from reading its balance")
    sys.exit(1)
print("holds")
