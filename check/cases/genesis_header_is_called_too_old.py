# Verdict: holds (W13)
"""With no retention at all, the header at height 0 must not be "past retention".

Promised (ledger.proto): `GetHeader` takes "a height that is final on any replica", and its proof is "absent at genesis,
which nobody signs". `too_old` means "that part of the history is past retention".
"""

import sys

from cluster import Cluster

cluster = Cluster(replicas=1).found()
assert cluster.pay(0, 1, 1)["verdict"] == "settled"  # Until a block is final, the genesis is the newest header.
answer = cluster.api(0, "/v1/header?height=0")
print(answer)
if answer.get("code") == "too_old":
    print("BUG: the genesis header is called too old")
    sys.exit(1)
print("OK: it is not called too old")
