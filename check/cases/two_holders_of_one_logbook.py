# Verdict: holds (W3)
"""Two holders of one logbook go unnoticed.

Promised: a logbook "gives that name the same number ever after. A client number belongs to one file for ever"
(docs/sequence-numbers.md).

What happens:
- copy: a standby opens a copy that is up to date. Its claim is the same as the original's, so both go on. Two invoices
  of one amount get one number: both are told "settled", and one is paid.
- fork: a child process shares the file and its lock. Its call ends as `Unknown`, but its name is in the file and not in
  the parent's memory, so each later name of the parent's has another number after a restart, and the last is paid
  twice.
"""

import multiprocessing
import shutil
import sys

from cluster import Cluster
from kestrel import Client, KestrelError, Logbook, Profile, Transfer

cluster = Cluster(replicas=1).found()
bank = Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text(), deadline_s=5)


def pay(logbook, name, account):
    """Whether it is told that the payment settled."""
    try:
        return logbook.submit(name, Transfer(account, 201, 1000)).settled
    except KestrelError:
        return False


def is_wrong(case, told, account):
    paid = (100_000_000 - bank.balance(account, "linearizable").balance) // 1000
    print(f"{case}: {told} invoices were told settled, and {paid} were paid")
    return told != paid


with Logbook(bank, 7, cluster.home / "active") as active:
    shutil.copy(cluster.home / "active", cluster.home / "standby")
    try:
        with Logbook(bank, 7, cluster.home / "standby") as standby:
            told = pay(active, "invoice-1", 101) + pay(standby, "invoice-2", 101)
    except KestrelError:
        told = 0
bugs = is_wrong("copy", told, 101)

with Logbook(bank, 8, cluster.home / "forked") as logbook:
    child = multiprocessing.get_context("fork").Process(target=pay, args=(logbook, "invoice-1", 102))
    child.start()
    child.join(20)
    child.kill()
    pay(logbook, "invoice-2", 102)
with Logbook(bank, 8, cluster.home / "forked") as logbook:
    bugs += is_wrong("fork", int(pay(logbook, "invoice-2", 102)), 102)
print(f"BUG in {bugs} of 2 cases" if bugs else "each invoice was paid once")
sys.exit(bugs > 0)
