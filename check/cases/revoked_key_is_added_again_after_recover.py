# Verdict: holds (A2)
"""After a recovery, `kestrel member keys add` puts a key that was revoked back in force.

Promised (docs/guarantees.md): "A revoked key settles nothing that is ordered after its revocation". The runbook for a
recovery keeps that promise by having the operator repeat each revocation.

What happens: the recovery has lost the key's addition too, so there is nothing to revoke. The operator later asks for a
new key. That gets the same id, and so the same file by default, and the command adds the key that it finds there.
"""

import shutil
import sys

from cluster import Cluster

cluster = Cluster(replicas=3).found()
assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(2)
assert cluster.cli("member", "keys", "add", 1)[0] == 0
leaked = (cluster.keys / "member-1.2.key").read_text()
assert cluster.cli("member", "keys", "revoke", 1, 2)[0] == 0
cluster.stop(0, 1)
for i in 0, 1:
    shutil.rmtree(cluster.data(i))
cluster.start(0, 1, 2)
cluster.recover(stay_closed=True)
print("the revocation, made again:", cluster.cli("member", "keys", "revoke", 1, 2))
assert cluster.cli("open", "--dir", cluster.dir)[0] == 0 and cluster.ready(0, 1, 2)
print("a new key:", cluster.cli("member", "keys", "add", 1))

cluster.key(1).write_text(leaked)
answer = cluster.pay(0, 2, 5000)
if answer.get("verdict") == "settled":
    print("BUG: the revoked key has paid")
    sys.exit(1)
assert answer["code"] == "unauthenticated", answer
print("OK: the revoked key is turned away")
