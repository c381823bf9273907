# Verdict: holds (U4)
"""An open logbook pays nothing while one replica of three is down, although the ledger settles.

Promised (README.md): the ledger serves while a minority of its replicas is down.

What happens: before each payment the logbook looks up its last binding in the history. That binding is lost
at the replicas that are up, and is kept by the one that is down, so the answer is `history_missing`. The logbook asks
until its deadline, and never moves on to the new binding that it has just made.
"""

import sys
import time

from cluster import Cluster
from kestrel import Client, Logbook, Profile, Transfer, Unknown

LINK = {"transfers": [{"from": "101", "to": "102", "amount": "0", "reference": "x" * 64}] * 16}
cluster = Cluster(replicas=3, sets=["storage.snapshot_interval_blocks=20"]).found()
bank = Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text())
logbook = Logbook(bank, 7, cluster.home / "logbook")
assert logbook.submit("first", Transfer(101, 205, 1)).settled
for batch in range(260):
    requests = [{"seq": str(batch * 250 + n), "linked": LINK} for n in range(250)]
    cluster.api(0, "/v1/batches", {"client": "2", "requests": requests})
cluster.stop(0, 1, 2)
for replica in 1, 2:
    (cluster.data(replica) / "history-0000000000.blocks").unlink()
cluster.start(1, 2)
assert cluster.ready(1, 2)
time.sleep(5)
assert cluster.api(1, "/v1/clients/2/requests/0")["code"] == "history_missing"
assert bank.submit(3, 1, Transfer(101, 205, 1)).settled
try:
    print("OK:", logbook.submit("second", Transfer(101, 205, 1)))
except Unknown as error:
    print(f"BUG: a payment without a logbook settles, and one with it is told: {error}")
    sys.exit(1)
