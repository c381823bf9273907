# Verdict: holds (W7)
"""A feed that runs through `kestrel recover` skips payments that settle after it.

Promised: a feed has "no gap and no repeat" (ledger.proto), and after an error one just calls it again.
docs/runbooks.md only warns that cursors above the kept height "are void", and has the operator say so two steps after
the cluster serves again.

What happens: a cursor names no timeline. It is refused only until the new timeline reaches its height, which on a busy
ledger takes as long as the lost tail did. From then on it is accepted, and the new payments below it never appear.
"""

import shutil
import sys

from cluster import Cluster
from kestrel import Client, KestrelError, Profile, Transfer

cluster = Cluster(replicas=3).found()
profile = Profile.load(cluster.dir / "cluster.toml")
payer, payee = (Client(profile, cluster.key(member).read_text()) for member in (1, 2))
cluster.stop(2)
for _ in range(30):
    payer.balance(101, "linearizable")
feed = payee.feed()

cluster.stop(0, 1)
for lost in (0, 1):
    shutil.rmtree(cluster.data(lost))
cluster.start(0, 1, 2)
cluster.recover()

for seq in range(1, 61):
    assert payer.submit(1, seq, Transfer(101, 201, 1)).settled
seen = 0
try:
    for _ in range(3):
        seen += len(feed.next())
except KestrelError as error:
    print("the feed says that its cursor is void:", error)
    sys.exit(0)
print(f"{'BUG' if seen < 60 else 'sound'}: the feed showed {seen} of the 60 payments since the recovery, and no error")
sys.exit(seen < 60)
