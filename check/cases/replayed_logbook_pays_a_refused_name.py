# Verdict: holds (lost-refusal)
"""A program replays its logbook from the start, after a recovery has lost a refusal and the payment that replaced it.

Promised (docs/sequence-numbers.md): submitting a name again is safe.
What happens: a logbook keeps no answers, so it sends the refused name in the new timeline. Both names settle.
"""

import contextlib
import shutil
import sys

from cluster import Cluster
from kestrel import Client, Logbook, Profile, Recovered, Transfer

LOST, AMOUNT = (0, 1), 150_000_000
cluster = Cluster(replicas=3).found()
funds = {"client": "1", "seq": "1", "from": "104", "to": "103", "amount": "100000000"}
assert cluster.api(2, "/v1/transfers", funds)["verdict"] == "settled"
cluster.stop(2)
assert cluster.ready(*LOST)


def replay():
    bank = Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text(), deadline_s=60)
    with bank, Logbook(bank, 50, cluster.home / "logbook") as logbook:
        return [logbook.submit(f"invoice from {it}", Transfer(it, 205, AMOUNT)).settled for it in (101, 103)]


assert replay() == [False, True]
cluster.stop(*LOST)
for i in LOST:
    shutil.rmtree(cluster.data(i))
cluster.start(0, 1, 2)
cluster.recover()
assert cluster.api(0, "/v1/transfers", funds | {"seq": "2", "from": "102", "to": "101"})["verdict"] == "settled"
with contextlib.suppress(Recovered):
    replay()
is_paid_twice = all(replay())
print("BUG: a refused name and its replacement have both settled" if is_paid_twice else "holds")
sys.exit(is_paid_twice)
