# Verdict: holds (E6)
"""A guard on the fix to E6: through an HTTP proxy, the Python client must still reach a replica that is slow.

Every handshake takes 12 s, so the first two dials are given up. The third has 20 s, and must be left to end.
"""

import sys

from cluster import Cluster, Proxy
from kestrel import Client, Profile, Transfer, Unknown

cluster = Cluster(replicas=1).found()
proxy = Proxy(delay_s=lambda _: 12)
with Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text(), deadline_s=90) as bank:
    try:
        is_paid = bank.submit(1, 1, Transfer(101, 205, 5)).settled
    except Unknown:
        is_paid = False
print(f"{'OK: it paid' if is_paid else 'BUG: it had not paid'} after {proxy.dials.qsize()} dials")
sys.exit(not is_paid)
