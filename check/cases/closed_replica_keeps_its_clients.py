# Verdict: holds (Y1)
"""A client stays for ever with a replica that is closed to members, although the others are open.

Promised (ledger.proto, `Submit`): a gateway that cannot settle says so or falls silent, so that a client gets past it.
And (docs/backup.md): a replica that `kestrel open` cannot reach stays closed, while the others serve.

What happens: the client's stream is from before the recovery. Its replica holds the batches, sends keep-alives, and
says that it serves. No rule lets the client leave, so none of its payments is answered.
"""

import shutil
import sys
import time

from cluster import Cluster
from kestrel import Client, Profile, Transfer, Unknown

cluster = Cluster(replicas=3).found()
profile = cluster.dir / "cluster.toml"
cluster.stop(2)
bank = Client(Profile.load(profile), cluster.key(1).read_text())
assert bank.submit(1, 1, Transfer(101, 205, 1)).settled
cluster.stop(1)
cluster.reboot(1, 2)
for i in 1, 2:
    shutil.rmtree(cluster.data(i))
# A survivor that still leads would lengthen its log, and `recover` would ask to be run again.
while cluster.status()["replicas"][0]["leader"] == 0:
    time.sleep(0.1)
cluster.start(1, 2)
cluster.recover(stay_closed=True)
# This ends the client's streams to the other two, and a closed replica refuses new ones.
cluster.stop(1, 2)
cluster.start(1, 2)
time.sleep(5)

profile.write_text(profile.read_text().replace(f":{cluster.client_port(0)}", ":9"))
code, said = cluster.cli("open", "--dir", cluster.dir)
assert code == 1 and "replica 0 at" in said, said
assert cluster.pay(1, 2, 1)["verdict"] == "settled"
for _attempt in range(2):
    try:
        print("OK:", bank.submit(1, 3, Transfer(101, 205, 1)))
        sys.exit(0)
    except Unknown as error:
        why = error
print(f"BUG: two replicas of three settle transfers, and the client is told: {why}")
sys.exit(1)
