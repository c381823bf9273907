# Verdict: holds (F1)
"""A machine that joins a closed cluster honours the key that its own, older `closed-to-members` names.

Promised (docs/runbooks.md): a recovery "closes every replica to all but `clearing/keys/operator.key`, or the key that
`--key` names", and a machine that turns up meanwhile "closes itself too".

What happens: a replica that is closed already never compares its key with its peers'. The file may be from an earlier
closing, as in any copy of a directory that `kestrel restore` wrote. If that key has leaked, the thief is the operator.
"""

import shutil
import sys
import time

from cluster import Cluster

cluster = Cluster(replicas=3).found()
good, mark = cluster.home / "good.key", cluster.dir / "replica-0/closed-to-members"


def lose_two_disks():
    cluster.stop(0, 1)
    for i in 0, 1:
        shutil.rmtree(cluster.data(i))
    # A survivor that still leads would lengthen its log, and `recover` would ask to be run again.
    while 2 in cluster.running and cluster.status()["replicas"][2]["leader"] == 2:
        time.sleep(0.1)
    cluster.start(*{0, 1, 2} - set(cluster.running))


assert cluster.pay(2, 1, 1)["verdict"] == "settled"
lose_two_disks()
cluster.recover(stay_closed=True)
kept_copy = mark.read_text()
assert cluster.cli("open", "--dir", cluster.dir)[0] == 0 and cluster.ready(0, 1, 2)

assert cluster.cli("member", "keys", "add", 0, "--out", good)[0] == 0
assert cluster.pay(2, 2, 1)["verdict"] == "settled"
cluster.stop(2)
assert cluster.cli("member", "keys", "revoke", 0, 1, "--key", good)[0] == 0
lose_two_disks()
cluster.recover("--key", good, stay_closed=True)

# Machine 0 is installed anew, from the kept copy of its directory.
cluster.stop(0)
shutil.rmtree(cluster.data(0))
mark.write_text(kept_copy)
cluster.start(0)
answer = cluster.cli("member", "keys", "revoke", 0, 2, "--client", 9, "--seq", 1, "--deadline-ms", 20000)
print("the thief revokes the operator's good key:", answer)
if answer[0] == 0:
    print("BUG: the revoked key has locked the operator out")
    sys.exit(1)
assert cluster.cli("member", "keys", "revoke", 0, 1, "--key", good)[0] == 0
print("OK: the revoked key is kept out")
