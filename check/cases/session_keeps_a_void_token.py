# Verdict: holds (U8)
"""A Python client that stays open through a recovery cannot read.

What happens: its token is above the height that was kept, so its default reads raise `Invalid` until the ledger has
passed that height.
"""

import shutil
import sys

from cluster import Cluster
from kestrel import Client, Invalid, Profile, Transfer

cluster = Cluster(replicas=3)
shutil.copytree(cluster.dir, cluster.home / "blank")
cluster.found()
bank = Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text(), deadline_s=60)
assert bank.submit(1, 1, Transfer(101, 205, 1)).settled
cluster.stop(2)
for seq in range(2, 200):
    assert bank.submit(1, seq, Transfer(101, 205, 1)).settled
bank.balance(101)
void = bank.token
for replica in 0, 1:
    cluster.stop(replica)
    shutil.rmtree(cluster.dir / f"replica-{replica}")
    shutil.copytree(cluster.home / f"blank/replica-{replica}", cluster.dir / f"replica-{replica}")
cluster.start(0, 1, 2)
cluster.recover()
try:
    before = bank.balance_proof(101).account.balance
    for seq in 1, 2, 3:
        assert bank.submit(2, seq, Transfer(101, 205, 1)).settled
        assert bank.balance(101).balance == before - seq and bank.status(1, 199) is None
except Invalid as error:
    print(f"BUG: a read of the session is told: {error}")
    sys.exit(1)
assert bank.token < void
try:
    sys.exit(f"a void token that is named must be refused: {bank.balance(101, void)}")
except Invalid:
    print(f"OK: the token went from {void} to {bank.token}")
