# Verdict: holds (L13)
"""Once one block is lost everywhere, the sound blocks below it can never be copied or backed up again.

Promised (docs/runbooks.md): after `kestrel recover` "The cluster keeps its keys, its profile and its history". And
(docs/guarantees.md) an outcome and its receipt survive the loss of a minority of the disks; recovering gives up only
what the lost disks alone held.

The only survivor of three has one wrong bit in one block. That should cost that block. But a gap is filled only from
its top, by parent hashes, although each block below has a certificate of its own. So the two rebuilt replicas never get
any older block, and no backup that reaches across the hole can be taken. The older history stays on one disk for good,
and goes when that disk does.
"""

import http.client
import json
import shutil
import ssl
import sys
import time

from cluster import Cluster

ALL, PAYMENTS, SURVIVOR = range(3), range(1, 301), 2
cluster = Cluster(3, sets=["storage.snapshot_interval_blocks=500"]).found()


def known(i):
    return {seq for seq in PAYMENTS if "answer" in cluster.api(i, f"/v1/clients/1/requests/{seq}")}


def grow(height):
    """Each transfer makes a block. A replica is rebuilt from a snapshot once the ledger is 16,384 blocks old."""
    context = ssl.create_default_context(cafile=cluster.dir / "authority/ca.pem")
    context.verify_flags = 0
    connection = http.client.HTTPSConnection("127.0.0.1", cluster.client_port(0), context=context, timeout=30)
    headers = {"Authorization": "Bearer " + cluster.key(1).read_text().strip()}
    headers["Content-Type"] = "application/json"
    for seq in range(2 * height):
        transfer = {"client": "2", "seq": str(seq), "from": "102", "to": "103", "amount": "1"}
        connection.request("POST", "/v1/transfers", json.dumps(transfer).encode(), headers)
        if int(json.load(connection.getresponse()).get("height", 0)) >= height:
            break


for seq in PAYMENTS:
    assert cluster.pay(SURVIVOR, seq, 1)["verdict"] == "settled"
grow(17_500)
time.sleep(2)
cluster.stop(*ALL)

path = min(cluster.data(SURVIVOR).glob("history-*.blocks"))
blocks, at = bytearray(path.read_bytes()), 0
for _ in range(150):
    at += 8 + int.from_bytes(blocks[at : at + 4], "little")
blocks[at + 100] ^= 1
path.write_bytes(blocks)
for i in (0, 1):
    shutil.rmtree(cluster.data(i))
cluster.start(*ALL)
cluster.recover()
known(SURVIVOR)  # Members come across the damage.
time.sleep(40)  # A gap that nobody could fill is tried again after 30 s.

print("each replica knows the outcomes of", [len(known(i)) for i in ALL], "of", len(PAYMENTS), "payments")
print("status:", cluster.status()["health"], [it["history_missing_blocks"] for it in cluster.status()["replicas"]])
cluster.stop(SURVIVOR)
shutil.rmtree(cluster.data(SURVIVOR))
cluster.start(SURVIVOR)
assert cluster.ready(*ALL)
time.sleep(5)
lost = set(PAYMENTS).difference(*map(known, ALL))
print(
    f"BUG: one bit, and one more disk long after, cost the outcomes of {len(lost)} payments"
    if len(lost) > 1
    else "one bit cost one block"
)
sys.exit(len(lost) > 1)
