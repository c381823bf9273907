# Verdict: holds (L12)
"""A rebuilt replica gives up the old history for good, because a peer could not read it for three seconds.

Promised (docs/backup.md): "By default all of it is kept", and a rebuilt replica "fetches what it lacks".
(docs/guarantees.md): an outcome survives the loss of a minority of the disks.

Replica 0 has lost its oldest blocks, which replicas 1 and 2 hold. While replica 2 is
rebuilt, reads of the history fail on replica 1, and nothing is damaged. It answers that it lacks the blocks. On that
word replica 2 raises its floor over the whole gap, and never asks again. The loss of one disk then loses payments.
"""

import contextlib
import shutil
import sys
import time

from cluster import Cluster

TRIMMED, KEEPER, REBUILT = ALL = range(3)
cluster = Cluster(3, sets=["storage.snapshot_interval_blocks=16"]).found()
fail = cluster.home / "fail"


def lookup(i):
    reply = cluster.api(i, "/v1/clients/1/requests/1")
    return reply.get("code") or reply["answer"]["verdict"]


def floor(i):
    return max((int(it.name.split("-")[-1]) for it in cluster.data(i).glob("history-floor-*")), default=0)


def comes_true(condition):
    deadline = time.time() + 120
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True


def serves(i):
    """It is not ready yet, since it has history to copy."""
    with contextlib.suppress(OSError):
        return "account" in cluster.call(i, "/v1/accounts/101", None, 1)


def rebuild(i):
    cluster.stop(i)
    shutil.rmtree(cluster.data(i))
    cluster.start(i)
    assert comes_true(lambda: serves(i))


cluster.stop(KEEPER)
cluster.start(KEEPER, env={"LD_PRELOAD": cluster.library("fail_index_reads"), "FAIL": str(fail)})
assert cluster.ready(*ALL)
assert cluster.pay(0, 1, 777)["verdict"] == "settled"
# More than one segment of the history.
link = {"transfers": [{"from": "102", "to": "103", "amount": "1", "reference": "r" * 64}] * 16}
requests = [{"seq": str(seq), "linked": link} for seq in range(160)]
for client in range(2, 260):
    assert "answers" in cluster.api(0, "/v1/batches", {"client": str(client), "requests": requests})
assert comes_true(lambda: any(cluster.data(KEEPER).glob("history-*.index")))

fail.touch()
cluster.stop(TRIMMED)
(cluster.data(TRIMMED) / "history-0000000000.blocks").unlink()
cluster.start(TRIMMED)
assert comes_true(lambda: serves(TRIMMED))
rebuild(REBUILT)
time.sleep(3)
print("while the reads fail, the rebuilt replica says", lookup(REBUILT))
fail.unlink()
assert comes_true(lambda: floor(REBUILT) > 0 or lookup(REBUILT) == "settled")
given_up = floor(REBUILT)

cluster.stop(KEEPER)
answers = [lookup(TRIMMED), lookup(REBUILT)]
print("without the replica whose reads failed, the first payment is", answers)
is_lost = given_up > 0 or "settled" not in answers
print(f"BUG: a replica with no retention gave up {given_up} blocks that a peer held" if is_lost else "nothing is lost")
sys.exit(is_lost)
