# Verdict: holds (K6)
"""A statement whose whole period is kept is called too old, because a bound that does not matter lies past retention.

Promised (docs/guarantees.md, promise 4): `too old` is said only of history that retention has taken.
What happens: a request gives `from_height` and `from_time_us`, of which the later counts. The replica looks the time up
first, and fails if that is older than its history. The same request without the time is answered.
"""

import shutil
import sys

from cluster import Cluster

cluster = Cluster(1, sets=["storage.snapshot_interval_blocks=4"]).found()
backup, new = cluster.home / "backup", cluster.home / "new"
for seq in range(1, 1000):
    assert cluster.pay(0, seq, 1)["verdict"] == "settled"
    if "saved a snapshot" in (cluster.home / "0.log").read_text() and seq > 20:
        break
# A cluster that is restored from a recent backup lacks the oldest blocks, as if retention had taken them.
assert cluster.cli("backup", "--recent", "--out", backup)[0] == 0
cluster.stop(0)
shape = "--replicas", 1, "--base-port", cluster.port
assert cluster.cli("restore", backup, "--shorten-history", "--dir", new, *shape)[0] == 0
cluster.dir = new
shutil.copy(new / "keys/operator.key", cluster.keys)
cluster.found(is_restored=True)

height = cluster.pay(0, 1000, 7)["height"]
statement = f"/v1/accounts/101/statement?from_height={height}"
assert cluster.api(0, "/v1/accounts/101/statement?from_height=1")["code"] == "too_old"
assert [entry["change"] for entry in cluster.api(0, statement)["entries"]] == ["-7"]
is_refused = False
cluster.pay(0, 1001, 7)
cursor = cluster.api(0, statement + "&limit=1")["next"]
page = f"/v1/accounts/101/statement?cursor.height={cursor['height']}&cursor.index={cursor['index']}"
for start in (f"{statement}&to_height={height}", page):
    reply = cluster.api(0, start + "&from_time_us=1")
    print(reply)
    is_refused |= reply.get("code") == "too_old"
    assert reply.get("code") == "too_old" or [entry["change"] for entry in reply["entries"]] == ["-7"]
# A time that is the later bound still counts.
later = int(cluster.api(0, statement)["entries"][-1]["time_us"]) + 1
assert not cluster.api(0, f"{statement}&from_time_us={later}")["entries"]
print("BUG: a period that is kept is called too old" if is_refused else "holds")
sys.exit(is_refused)
