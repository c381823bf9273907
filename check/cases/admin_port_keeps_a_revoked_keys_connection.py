# Verdict: holds (A7)
"""The admin port keeps a connection open that has shown a key of the operator's, after that key is revoked.

Promised (SECURITY.md): "Five seconds after a replica learns of the revocation, it closes every connection that has
shown the key."

What happens: only the client port watches for revocations. The key reads nothing more on the connection that stays.
"""

import http.client
import sys
import time

from cluster import Cluster

cluster = Cluster(replicas=1).found()
assert cluster.cli("member", "keys", "add", 0, "--out", cluster.home / "second.key")[0] == 0
key = (cluster.home / "second.key").read_text().strip()
connection = http.client.HTTPConnection("127.0.0.1", cluster.client_port(0) + 1, timeout=60)
connection.connect()
connection.auto_open = 0


def get(path, headers):
    connection.request("GET", path, headers=headers)
    response = connection.getresponse()
    response.read()
    return response.status


shown = {"Authorization": "Bearer " + key}
assert get("/console/overview", shown) == 200
assert cluster.cli("member", "keys", "revoke", 0, key.split("_")[2])[0] == 0
deadline = time.time() + 10
try:
    # An idle connection might be closed for another reason.
    while time.time() < deadline:
        get("/healthz", {})
        time.sleep(0.5)
    status = get("/console/overview", shown)
except (OSError, http.client.HTTPException):
    print("OK: the connection was closed")
    sys.exit(0)
assert status == 401, status
print("BUG: the connection is still open ten seconds after the revocation")
sys.exit(1)
