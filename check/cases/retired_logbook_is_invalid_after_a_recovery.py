# Verdict: holds (J2)
"""After a recovery, an open logbook of a retired client number is told `Invalid` of a payment that has settled.

Promised (docs/sequence-numbers.md): once its client number is retired, "a logbook still gets the answers for the names
that it holds".

What happens: a retired number is told no timeline, so the logbook looks up its anchor, which was kept. It goes on
naming the timeline that has ended, and every payment is refused until the file is opened again.
"""

import shutil
import sys

from cluster import Cluster
from kestrel import Client, Invalid, Logbook, Profile, Transfer

PAY = Transfer(101, 205, 1)
cluster = Cluster(replicas=3)
shutil.copytree(cluster.dir, cluster.home / "blank")
cluster.found()
bank = Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text(), deadline_s=60)
logbook = Logbook(bank, 7, cluster.home / "logbook")
# Without replica 1, no block is final until replica 2 has it.
cluster.stop(1)
first = logbook.submit("invoice", PAY)
code, said = cluster.cli("member", "retire-clients", 1, "--first", 7, "--last", 7)
assert first.settled and code == 0, said
assert logbook.submit("invoice", PAY) == first
cluster.stop(0, 2)
for replica in 0, 1:
    shutil.rmtree(cluster.dir / f"replica-{replica}")
    shutil.copytree(cluster.home / f"blank/replica-{replica}", cluster.dir / f"replica-{replica}")
cluster.start(0, 1, 2)
cluster.recover()
assert bank.status(7, 1, "linearizable").decision == first
try:
    assert logbook.submit("invoice", PAY) == first
except Invalid as error:
    print(f"BUG: a repeat of a payment that was kept is told: {error}")
    sys.exit(1)
print("OK: the repeat is told the first outcome")
