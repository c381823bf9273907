# Verdict: holds (A3)
"""A restore loses an acknowledged payment, and the timeline keeps its name.

Promised (ledger.proto, `GetClientResponse.timeline`): "If two linearizable reads give the same name, nothing that was
acknowledged between them has been lost."

What happens: the name is the timeline's first term, which is 0 in every cluster that has not been recovered.
"""

import shutil
import sys

from cluster import Cluster

cluster = Cluster(replicas=1).found()
assert cluster.pay(0, 1, 1)["verdict"] == "settled"
assert cluster.cli("backup", "--out", cluster.home / "backup")[0] == 0
before = cluster.api(0, "/v1/clients/1")
assert cluster.pay(0, 2, 1)["verdict"] == "settled"
cluster.stop(0)
new = cluster.home / "new"
restore = cluster.giving_up(
    f"restore {cluster.home}/backup --dir {new} --replicas 1 --base-port {cluster.port}"
).split()
assert cluster.cli(*restore)[0] == 0
cluster.dir = new
shutil.copy(new / "keys/operator.key", cluster.keys)
cluster.found(is_restored=True)

after = cluster.api(0, "/v1/clients/1")
assert after["next_seq"] == "2", after
if after["timeline"] == before["timeline"]:
    print(f"BUG: a payment was lost between two reads that both name the timeline {after['timeline']}")
    sys.exit(1)
print(f"OK: the name went from {before['timeline']} to {after['timeline']}")
