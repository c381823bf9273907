# Verdict: holds (old-disks)
"""There are two ledgers, and a member that has the new profile reaches the old one.

Promised (docs/timelines.md): a client never goes back to a timeline that its profile shows to have ended.
What happened: that held only for a call that named no timeline. A logbook, and a program that asked for the timeline,
named the old ledger's own. So the logbook paid again in the old ledger what it had paid in the new one.
"""

import sys

from cluster import Cluster
from kestrel import Client, Forked, KestrelError, Logbook, Profile, Recovered, Transfer

OLD, INVOICE = (0, 1), Transfer(101, 205, 777)
cluster = Cluster(replicas=3).found()


def attempt(call):
    with Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text(), deadline_s=60) as bank:
        try:
            return call(bank)
        except KestrelError as error:
            return type(error)


def pay_by_name(bank, name="invoice"):
    with Logbook(bank, 50, cluster.home / "logbook") as logbook:
        return logbook.submit(name, INVOICE)


assert attempt(lambda bank: pay_by_name(bank, "earlier")).settled
assert cluster.pay(2, 1, 1)["verdict"] == "settled"
cluster.stop(0, 1, 2)
cluster.start(2)
cluster.start(*OLD, host="b")
cluster.recover()
assert attempt(pay_by_name).settled
cluster.stop(0, 1, 2)
cluster.start(*OLD)
assert cluster.ready(*OLD)

ends = [attempt(it) for it in (pay_by_name, Client.timeline, lambda bank: bank.submit(1, 2, INVOICE, timeline=0))]
code, said = cluster.cli(*"transfer --from 101 --to 205 --amount 8 --client 1 --seq 3 --timeline 0".split(), member=1)
leased = cluster.cli(*"transfer --from 101 --to 205 --amount 9".split(), member=1)[1]
print(f"Python: {ends}\ncommand line: {said}\nwith a lease: {leased}")
is_loud = ends == [Forked, Forked, Recovered] and code == 5 and "nothing was sent" in leased and "forked" in leased
holds = is_loud and cluster.balance(0) == 100_000_000 - 778
print("holds" if holds else "BUG: a member of the new ledger has paid in the old one")
sys.exit(not holds)
