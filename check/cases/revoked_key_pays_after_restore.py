# Verdict: holds (S3)
"""A key is stolen and revoked after the last backup. The backup is then restored, as docs/backup.md says.

Promised (docs/backup.md, "Restoring", step 4): the operator revokes the key again after `bootstrap`, and "No member can
connect until the next step", which hands out the new profile.
What happens: only the new TLS authority keeps callers out, and a thief need not check it (`curl -k`). The revoked key
empties the account between steps 3 and 4. A suspended member, a frozen account and a retired client are as free.
"""

import json
import shutil
import ssl
import sys
import urllib.request

from cluster import Cluster

cluster = Cluster(replicas=3).found()
stolen = cluster.key(1).read_text().strip()


def steal():
    body = {"client": "666", "seq": "1", "from": "101", "to": "905", "amount": "99000000"}
    headers = {"Authorization": f"Bearer {stolen}", "Content-Type": "application/json"}
    request = urllib.request.Request(
        f"https://127.0.0.1:{cluster.client_port(0)}/v1/transfers", json.dumps(body).encode(), headers
    )
    try:
        return json.load(urllib.request.urlopen(request, context=ssl._create_unverified_context(), timeout=15))
    except urllib.error.HTTPError as error:
        return {"code": json.load(error)["code"]}
    except OSError as error:
        return {"code": str(error)}


assert cluster.pay(0, 1, 777)["verdict"] == "settled"
assert cluster.cli("backup", "--out", cluster.home / "backup")[0] == 0
assert cluster.cli("member", "keys", "add", 1, "--out", cluster.home / "replacement.key")[0] == 0
assert cluster.cli("member", "keys", "revoke", 1, 1)[0] == 0
print("the thief, after the revocation:", steal())

cluster.stop(0, 1, 2)  # Step 1.
new = cluster.home / "new"
restore = cluster.giving_up(f"restore {cluster.home}/backup --dir {new} --base-port {cluster.port} --replicas 3")
assert cluster.cli(*restore.split())[0] == 0  # Step 2.
cluster.dir = new
shutil.copy(new / "keys/operator.key", cluster.keys)
cluster.start(0, 1, 2)
assert cluster.cli("bootstrap", "--dir", new)[0] == 0  # Step 3.
assert "header" in cluster.api(0, "/v1/header", member=0), "the replica does not serve the operator"
answer = steal()
print("the thief, who was given no new profile, before step 4:", answer)
is_robbed = answer.get("verdict") == "settled"
print("BUG: a revoked key has paid" if is_robbed else "holds")
sys.exit(is_robbed)
