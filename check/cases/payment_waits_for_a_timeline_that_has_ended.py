# Verdict: holds (B3)
"""A payment that is on its way during a recovery waits until its deadline, if the new timeline has a smaller name.

Promised (docs/sequence-numbers.md): "The cluster refuses a payment that a recovery has overtaken, and the logbook sends
it again once it is bound."

What happens: every replica takes a greater name for that of a timeline which it has yet to enter, and says "try
another". So the logbook never looks again. A second recovery from a disk that the first left out draws a smaller name
half of the time. To need no luck, this case makes both recoveries first, and runs the one with the greater name first.
"""

import shutil
import sys

from cluster import Cluster
from kestrel import Client, Logbook, Profile, Transfer, Unknown

ALL = range(3)
cluster = Cluster(replicas=3)
shutil.copytree(cluster.dir, cluster.home / "blank")
cluster.found()
profile, key = Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text()
cluster.stop(*ALL)
shutil.copytree(cluster.dir, cluster.home / "old")


def start_from(*copies):
    cluster.stop(*cluster.running)
    cluster.reboot(*ALL)
    for replica, copy in enumerate(copies):
        shutil.rmtree(cluster.dir / f"replica-{replica}")
        shutil.copytree(cluster.home / f"{copy}/replica-{replica}", cluster.dir / f"replica-{replica}")
    cluster.start(*ALL)


def recover_from_the_old_disk():
    start_from("blank", "blank", "old")
    cluster.recover()
    with Client(profile, key, deadline_s=60) as client:
        name = client._used(7).timeline
    cluster.stop(*ALL)
    shutil.copytree(cluster.dir, cluster.home / str(name))
    return name


smaller, greater = sorted(recover_from_the_old_disk() for _ in range(2))
start_from(greater, greater, greater)
assert cluster.ready(*ALL)
bank = Client(profile, key, deadline_s=20)
logbook = Logbook(bank, 7, cluster.home / "logbook")
send = bank._driver.submit


def delay_the_payment(client, requests, *rest):
    if requests[0].seq == 1:
        bank._driver.submit = send
        start_from(smaller, smaller, smaller)
        assert cluster.ready(*ALL)
    return send(client, requests, *rest)


bank._driver.submit = delay_the_payment
try:
    assert logbook.submit("invoice", Transfer(101, 205, 1)).settled
except Unknown as error:
    assert "timeline" in str(error), error
    print(f"BUG: a cluster that serves kept the payment waiting until its deadline: {error}")
    sys.exit(1)
assert cluster.balance(0) == 100_000_000 - 1
print("OK: the payment settled")
