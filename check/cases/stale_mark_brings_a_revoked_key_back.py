# Verdict: holds (F2)
"""After a recovery, `kestrel member add` puts a revoked key back in force, if its first run was interrupted.

Promised (docs/guarantees.md): "A revoked key settles nothing that is ordered after its revocation".

What happens: the first run is killed after its key has settled. The repeat says "settled", but leaves the key's
`.pending` mark. From then on, any run with any `--client` and `--seq` takes the file for that of an unanswered run.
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
assert cluster.cli(*admit, 1)[0] == 0
leaked = cluster.key(77).read_text()
assert cluster.cli("member", "keys", "revoke", 77, 1)[0] == 0
cluster.stop(0, 1)
for i in 0, 1:
    shutil.rmtree(cluster.data(i))
cluster.start(0, 1, 2)
cluster.recover(stay_closed=True)
print("the revocation, made again:", cluster.cli("member", "keys", "revoke", 77, 1))
assert cluster.cli("open", "--dir", cluster.dir)[0] == 0 and cluster.ready(0, 1, 2)
print("the admission, under a new number:", cluster.cli(*admit, 2))

cluster.key(77).write_text(leaked)
answer = cluster.api(0, "/v1/clients/1", member=77)
if "code" not in answer:
    print("BUG: the revoked key is in force again:", answer)
    sys.exit(1)
assert answer["code"] == "unauthenticated", answer
print("OK: the revoked key is turned away")
