# Verdict: holds (U5)
"""A replica starts with a tls.key that has lost its sealed line, and then only the Rust client can reach it.

A tool that rewrites PEM files, such as `openssl pkey`, drops the line. The replica takes the file for one of an earlier
build, and shows clients a certificate that has none of the names that they expect. `kestrel status` says "healthy".
"""

import sys

from cluster import Cluster
from kestrel import Client, Profile, Transfer, Unknown

cluster = Cluster(replicas=3).found()
for replica in range(3):
    key = cluster.dir / f"replica-{replica}/tls.key"
    key.write_text(key.read_text().partition("sealed-for-clients")[0])
    cluster.stop(replica)
    cluster.start(replica)
    if not cluster.ready(replica):
        assert "tls.key" in cluster.last_words(replica), cluster.last_words(replica)
        print("OK:", cluster.last_words(replica))
        sys.exit(0)
code, said = cluster.cli("status", "--dir", cluster.dir)
print(f"kestrel status exits with {code}: {said}")
try:
    bank = Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text())
    print("OK:", bank.submit(1, 1, Transfer(101, 205, 1)))
except Unknown as error:
    print(f"BUG: every replica is ready, and the Python client is told: {' '.join(str(error).split())}")
    sys.exit(1)
