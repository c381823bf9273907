# Verdict: fails (old-disks)
"""An operator vouches for a disk that went back to an older copy.

Promised (README.md): restarting a replica "even with an old or empty disk, may cost time, never a right answer".
docs/guarantees.md excepts a false vouch.
What happens: with a replica that missed a payment, the old disk makes a majority.
"""

import shutil
import sys
import time

from cluster import Cluster

cluster = Cluster(replicas=3).found()
cluster.stop(0, 1, 2)
shutil.copytree(cluster.data(1), cluster.home / "image")
cluster.start(0, 1)
assert cluster.ready(0, 1) and cluster.pay(0, 1, 777)["verdict"] == "settled"
acknowledged, token = cluster.balance(0), cluster.token
cluster.stop(0, 1)
shutil.rmtree(cluster.data(1))
shutil.copytree(cluster.home / "image", cluster.data(1))
cluster.reboot(1)
cluster.start(1, 2)
vouch = ["vouch", "--config", cluster.dir / "replica-1/replica.toml", "--set", f'witness_dir="{cluster.memory}/a1"']
is_vouched = any(cluster.cli(*vouch)[0] == 0 or time.sleep(0.1) for _ in range(300))
found = cluster.balance(2) if is_vouched and cluster.ready(1, 2) else acknowledged  # To refuse or stall is right.
assert found == acknowledged or cluster.api(2, f"/v1/accounts/101?token={token}")["code"] == "forked", "it is silent"
print(f"acknowledged {acknowledged}, afterwards {found}")
print("BUG: an acknowledged payment is lost" if found != acknowledged else "holds")
sys.exit(found != acknowledged)
