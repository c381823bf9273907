# Verdict: holds (F3)
"""A machine that joins a closed cluster lets a revoked key pay, until the last report that it needs has come.

Promised (docs/runbooks.md): "If the others are still closed to members, it closes itself too".

What happens: a peer that has just started has no report yet, so its first frame on a link is empty, and the next comes
half a second later. The joiner is trusted sooner. The case widens that window by holding up the thread that
reports. Without that, the key paid within 1 to 12 attempts.
"""

import itertools
import shutil
import sys
import time

from cluster import Cluster

cluster = Cluster(replicas=3).found()
assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(2)
assert cluster.cli("member", "keys", "revoke", 1, 1)[0] == 0
cluster.stop(0, 1)
for i in 0, 1:
    shutil.rmtree(cluster.data(i))
cluster.start(0, 1, 2)
cluster.recover(stay_closed=True)
mark, numbers = cluster.dir / "replica-0/closed-to-members", itertools.count(2)

for attempt in range(1, 6):
    cluster.stop(0, 2)
    shutil.rmtree(cluster.data(0))
    mark.unlink()
    cluster.start(0)
    time.sleep(0.3)
    cluster.start(2, env={"LD_PRELOAD": cluster.library("late_admin_thread")})
    deadline = time.time() + 60
    while not mark.exists():
        assert time.time() < deadline, "the joiner does not close"
        payment = {"client": "1", "seq": str(next(numbers)), "from": "101", "to": "205", "amount": "7"}
        try:
            if cluster.call(0, "/v1/transfers", payment, 1).get("verdict") == "settled":
                print(f"BUG: the revoked key has paid, in attempt {attempt}")
                sys.exit(1)
        except OSError:
            pass
        time.sleep(0.005)
    assert "account" in cluster.api(0, "/v1/accounts/101", member=0)
print("OK: the revoked key is kept out")
