# Verdict: holds (E6)
"""A guard on the fix to E6: through an HTTP proxy, the Python client must not throw away the only dials that work.

After an outage, the proxy passes on every other dial, as one does that takes turns between two routes of which one is
dead. A client that closes its second dial and dials again gets the dead route each time, and never pays.
"""

import sys

from cluster import Cluster, Proxy
from kestrel import Client, Profile, Transfer, Unknown

cluster = Cluster(replicas=1).found()
proxy = Proxy(delay_s=lambda nth: 0 if nth >= 3 and nth % 2 else 600)
with Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text(), deadline_s=90) as bank:
    try:
        is_paid = bank.submit(1, 1, Transfer(101, 205, 5)).settled
    except Unknown:
        is_paid = False
print(f"{'OK: it paid' if is_paid else 'BUG: it had not paid'} after {proxy.dials.qsize()} dials")
sys.exit(not is_paid)
