# Verdict under rules 3: holds (index)
# Verdict under rules 9999: holds (index)
"""Enough ids are paid for the index to have files. The replica is then killed, and those files are damaged and deleted.

Under rules 3 the real release 0.3.0 runs in between, and pays ids of its own. Under the trial rules the ledger's table
forgets the ids, so only the index knows them.
Promised: a retained id gets its first outcome and is not paid again, however late its `since` is.
"""

import os
import signal
import uuid

from cluster import RULES
from kestrel import Client, Profile, Transfer, Unknown
from known_kit import verdict
from operator_kit import Operator

desk, paid = Operator(replicas=1).open(), {}


def pay(ids, transfer, **more):
    """Gives the place of each payment."""
    places = {}
    with Client(Profile.load(desk.dir / "cluster.toml"), desk.key(1).read_text(), deadline_s=60) as bank:
        while ids:
            batch, ids = ids[:1000], ids[1000:]
            for id, end in zip(batch, bank.pay_batch([(id, transfer) for id in batch], **more), strict=True):
                if isinstance(end, Unknown):
                    ids.append(id)
                else:
                    places[id] = end.place if getattr(end, "settled", False) else end
    return places


def pay_new(count, transfer):
    return pay([uuid.uuid4() for _ in range(count)], transfer)


def files():
    return sorted(desk.data(0).glob("history-ids-??-??????"))


def restart(how, change=lambda: None, **program):
    desk.stop(0, how=how)
    change()
    desk.start(0, **program)
    assert desk.ready(0)


def damage():
    for file in files():
        with file.open("r+b") as opened:
            opened.write(bytes(os.path.getsize(file) // 2))


def check(when):
    again = pay(list(paid), Transfer(101, 201, 2), since=desk.newest_height())
    if wrong := sum(again[id] != place for id, place in paid.items()):
        verdict(f"{when}, {wrong} of {len(paid)} repeats did not get their first outcome")


while len(files()) < 2:
    paid |= pay_new(10, Transfer(101, 201, 2))
    pay_new(20_000, Transfer(102, 202, 2))
check("while the files are written")
if RULES == "3":
    restart(signal.SIGTERM, program=os.environ["KESTREL_PREVIOUS"])
    paid |= pay_new(500, Transfer(101, 201, 2))
restart(signal.SIGKILL)
desk.fill_the_table_of_ids()
check("after a restart")
restart(signal.SIGKILL, damage)
check("with damaged files")
restart(signal.SIGKILL, lambda: [file.unlink() for file in files()])
check("without the files")
count = desk.gained(201) / 2
verdict(count != len(paid) and f"{len(paid)} ids were paid {count} times")
