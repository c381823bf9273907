# Verdict: holds (C11)
"""After a recovery, `kestrel member add` under its old number puts back a key that was revoked from another machine.

Promised (docs/guarantees.md): "A revoked key settles nothing that is ordered after its revocation".

What happens: as in mark_outlasts_a_revocation.py, but the revocation names a copy of the profile in another
directory. So it does not find the key's `.pending` mark.
"""

import os
import shutil
import sys

from cluster import Cluster

cluster = Cluster(replicas=3).found()
assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(2)
admit = ["member", "add", 77, "--name", "New", "--client", 8, "--seq"]
os.environ["LD_PRELOAD"] = cluster.library("die_at_unlink")
print("the first run:", cluster.cli(*admit, 1))
del os.environ["LD_PRELOAD"]
assert "code" not in cluster.api(0, "/v1/clients/1", member=77)
leaked = cluster.key(77).read_text()
revoke = ["member", "keys", "revoke", 77, 1, "--profile", shutil.copy(cluster.dir / "cluster.toml", cluster.home)]
assert cluster.cli(*revoke)[0] == 0
cluster.stop(0, 1)
for i in 0, 1:
    shutil.rmtree(cluster.data(i))
cluster.start(0, 1, 2)
cluster.recover(stay_closed=True)
print("the revocation, made again:", cluster.cli(*revoke))
assert cluster.cli("open", "--dir", cluster.dir)[0] == 0 and cluster.ready(0, 1, 2)
print("the admission, under its old number:", cluster.cli(*admit, 1))

cluster.key(77).write_text(leaked)
answer = cluster.api(0, "/v1/clients/1", member=77)
if "code" not in answer:
    print("BUG: the revoked key is in force again:", answer)
    sys.exit(1)
assert answer["code"] == "unauthenticated", answer
print("OK: the revoked key is turned away")
