# Verdict: holds (old-disks)
"""`kestrel recover` is run beside a majority of intact disks, so there are two ledgers.

Promised (docs/guarantees.md): a request is recorded only in the timeline that it names, and a client names no timeline
from before its profile's. So a member that has the new profile cannot pay in the old ledger, nor read there by a token.
"""

import sys

from cluster import Cluster
from kestrel import Client, Forked, Profile, Transfer

OLD = (0, 1)
cluster = Cluster(replicas=3).found()
assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(0, 1, 2)
cluster.start(2)
cluster.start(*OLD, host="b")
cluster.recover()
assert cluster.pay(2, 2, 777)["verdict"] == "settled"
token = cluster.token
cluster.stop(0, 1, 2)
cluster.start(*OLD)
assert cluster.ready(*OLD)

bank = Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text(), deadline_s=60)
[ended] = bank.submit_batch(1, [(2, Transfer(101, 205, 888))])
code, said = cluster.cli("transfer", "--from", 101, "--to", 205, "--amount", 888, "--client", 1, "--seq", 2, member=1)
read = cluster.api(0, f"/v1/accounts/101?token={token}")
print(f"Python: {ended!r}\ncommand line: {said}\nread: {read}")
is_loud = isinstance(ended, Forked) and code == 5 and "forked" in said and read.get("code") == "forked"
holds = is_loud and cluster.balance(0) == 100_000_000 - 1
print("holds" if holds else "BUG: a member of the new ledger has used the old one")
sys.exit(not holds)
