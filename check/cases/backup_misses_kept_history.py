# Verdict: holds (L9)
"""A majority of the disks have lost their oldest blocks. The replica that keeps all history is down for a
moment.

Promised (docs/guarantees.md): `too old` is said "past retention", and (docs/runbooks.md) "if only some disks are full,
the other replicas still answer for those blocks".
What happens: a retry gets the final answer `too old`, and a whole backup leaves those blocks out and exits with 0.
docs/backup.md admits both.
"""

import json
import sys
import time

from cluster import Cluster

TRIMMED, KEEPER = (0, 1), 2
cluster = Cluster(replicas=3, sets=["storage.snapshot_interval_blocks=50"]).found()
first = cluster.pay(0, 1, 777)
transfer = {"from": "102", "to": "202", "amount": "1", "reference": "x" * 64}
for n in range(520):  # More than one segment of the history.
    requests = [{"seq": str(n * 1024 + k), "transfer": transfer} for k in range(1024)]
    assert "answers" in cluster.api(n % 3, "/v1/batches", {"client": "9", "requests": requests})
assert cluster.pay(KEEPER, 1, 777) == first
cluster.stop(KEEPER, *TRIMMED)
for i in TRIMMED:
    (cluster.data(i) / "history-0000000000.blocks").unlink()
cluster.start(*TRIMMED, sets=["storage.retention_mib=4"])
time.sleep(2)
assert cluster.ready(*TRIMMED)
retry = cluster.pay(0, 1, 777).get("code", "settled")
code, said = cluster.cli("backup", "--out", cluster.home / "backup", "--json")
first_height = json.loads(said)["first_height"] if code == 0 else None
print(f"a retry: {retry}; a whole backup exits with {code}, and begins at height {first_height}")
is_wrong = retry == "too_old" or code == 0 and first_height != 1
print("BUG: history that a replica keeps is taken to be gone" if is_wrong else "holds")
sys.exit(is_wrong)
