# Verdict: holds (Y3)
"""`tuning.link_mbit = 0` is accepted, and then nothing settles.

Promised (docs/reference.md, Settings): a mistake in the settings stops the replica with the key's name, and with 78.

What happens: zero, which often means "no limit", paces the leader's blocks to no bytes a second.
"""

import sys

from cluster import Cluster

cluster = Cluster(replicas=3).found()
cluster.stop(0, 1, 2)
cluster.start(0, 1, 2, sets=["tuning.link_mbit=0"])
cluster.ready(0, 1, 2, seconds=10)
if cluster.exits(0, 1, 2, seconds=2) == [78] * 3:
    print("OK:", cluster.last_words(0))
    sys.exit(0)
for seq in range(1, 4):
    transfer = ["transfer", "--from", 101, "--to", 205, "--amount", 1, "--client", 1, "--seq", seq]
    code, said = cluster.cli(*transfer, member=1)
    if code != 0:
        print(said)
        print(f"BUG: it is accepted, and a transfer ends with {code}. The status is {cluster.status()['health']}")
        sys.exit(1)
print("OK: transfers settle")
