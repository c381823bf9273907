# Verdict: holds (A4)
"""A replica that is closed shows its console's overview to a key of the operator's whose revocation was lost.

Promised (docs/runbooks.md): a recovery "first closes every replica to all but `clearing/keys/operator.key`". And
(docs/guarantees.md) a revoked key "is shown nothing from there on".

What happens: the console checks a key against the ledger, and does not ask whether the replica is closed.
"""

import shutil
import sys
import urllib.request

from cluster import Cluster


def overview(key_file):
    """The HTTP status with which the survivor answers."""
    headers = {"Authorization": "Bearer " + key_file.read_text().strip()}
    request = urllib.request.Request(f"http://127.0.0.1:{cluster.client_port(2) + 1}/console/overview", None, headers)
    try:
        return urllib.request.urlopen(request, timeout=60).status
    except urllib.error.HTTPError as error:
        return error.code


cluster = Cluster(replicas=3).found()
stolen = cluster.home / "stolen.key"
assert cluster.cli("member", "keys", "add", 0, "--out", stolen)[0] == 0
assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(2)
assert cluster.cli("member", "keys", "revoke", 0, 2)[0] == 0
cluster.stop(0, 1)
for i in 0, 1:
    shutil.rmtree(cluster.data(i))
cluster.start(0, 1, 2)
cluster.recover(stay_closed=True)

assert 2 in cluster.api(2, "/v1/member", member=0)["member"]["keys"], "the revocation was not lost"
assert overview(cluster.key(0)) == 200
status = overview(stolen)
print("BUG: the revoked key is shown the overview" if status == 200 else f"OK: the revoked key is told {status}")
sys.exit(status == 200)
