# Verdict: holds (B1)
"""A logbook whose client number is retired names no timeline, so a payment on its way during a recovery is made twice.

Promised (docs/sequence-numbers.md): "The cluster refuses a payment that a recovery has overtaken."

What happens: the logbook drops its fence as soon as it learns of the retirement. The recovery loses the retirement and
the binding of the payment's name. The standby gives that name another number, and pays it. The first payment then
arrives, and is applied as well.
"""

import shutil
import sys

from cluster import Cluster
from kestrel import Client, Logbook, LogbookError, Profile, Transfer

PAY = Transfer(101, 205, 1)
cluster = Cluster(replicas=3)
shutil.copytree(cluster.dir, cluster.home / "blank")
cluster.found()
profile, key = Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text()
bank, other = Client(profile, key, deadline_s=60), Client(profile, key, deadline_s=60)
active = Logbook(bank, 7, cluster.home / "active")
shutil.copy(cluster.home / "active", cluster.home / "standby")
# Without replica 1, no block is final until replica 2 has it and all before it.
cluster.stop(1)
assert bank.submit(1, 1, Transfer(102, 205, 1)).settled
cluster.start(1)
assert cluster.ready(1)
cluster.stop(2)
assert active.submit("lost", Transfer(102, 205, 1)).settled
assert active.submit("invoice", PAY).settled
code, said = cluster.cli("member", "retire-clients", 1, "--first", 7, "--last", 7)
assert code == 0, said
send = bank._driver.submit


def delay_the_payment(client, requests, *rest):
    if requests[0].seq == 2:
        bank._driver.submit = send
        for replica in 0, 1:
            cluster.stop(replica)
            shutil.rmtree(cluster.dir / f"replica-{replica}")
            shutil.copytree(cluster.home / f"blank/replica-{replica}", cluster.dir / f"replica-{replica}")
        cluster.start(0, 1, 2)
        cluster.recover()
        with Logbook(other, 7, cluster.home / "standby") as standby:
            assert standby.submit("invoice", PAY).settled
    return send(client, requests, *rest)


bank._driver.submit = delay_the_payment
try:
    sys.exit(f"the copy that lost must be refused: {active.submit('invoice', PAY)}")
except LogbookError:
    paid = 100_000_000 - other.balance(101, "linearizable").balance
print(f"{'OK' if paid == 1 else 'BUG'}: the invoice was paid {paid} times")
sys.exit(paid != 1)
