# Verdict: holds (A1)
"""The Python client sends a request whose sequence number is `None` under number 0.

Promised (docs/sequence-numbers.md): "Every request has a number", and "settled" is final.

What happens: protobuf reads `None` as a field that is not set, and so as zero. An application that takes its numbers
from a database, and meets two equal payments whose rows have none, is told "settled" of both. One is made.
"""

import sys

from cluster import Cluster
from kestrel import Client, KestrelError, Profile, Transfer

cluster = Cluster(replicas=1).found()
bank = Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text(), deadline_s=60)
try:
    told = sum(bank.submit(7, None, Transfer(101, 205, 500)).settled for _ in range(2))
except (TypeError, ValueError, KestrelError) as error:
    assert cluster.balance(0) == 100_000_000
    print(f"OK: nothing was paid, and the call raised {error!r}")
    sys.exit(0)
print(f"BUG: {told} payments of 500 were told settled, and {100_000_000 - cluster.balance(0)} was paid")
sys.exit(1)
