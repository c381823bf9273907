# Verdict: holds (W11)
"""A faulty release runs on all replicas and certifies other results. It is rolled back after a snapshot has passed the
last of those.

Promised (docs/archive.md, "Alarms"): the archiver names the block, keeps the evidence and freezes the floor, both while
the faulty release runs and after the rollback.
What would be wrong: the old release goes on from results that it cannot reproduce, and nobody is told.
The faulty release is this build with one letter of one hash's name changed.
"""

import json
import sys
import time

from cluster import KESTREL, Cluster

ALL, NAME = range(3), b"kestrel seal v1"
cluster = Cluster(replicas=3, sets=["storage.snapshot_interval_blocks=20"]).found()
assert NAME in KESTREL.read_bytes()
faulty = cluster.home / "faulty-release"
faulty.write_bytes(KESTREL.read_bytes().replace(NAME, NAME[:-1] + b"2"))
faulty.chmod(0o755)


def install(program):
    cluster.stop(*ALL)
    cluster.start(*ALL, program=program)
    return cluster.ready(*ALL)


def has_passed_it(i):
    return any(int(it.name.split("-")[-1]) >= 40 for it in cluster.data(i).glob("snapshot-*[0-9]"))


def archive(name):
    """The sound archiver's exit code, and the heights of the alarms that stand afterwards."""
    code, _ = cluster.cli("archive", "--once", "--to", cluster.home / name)
    status = json.loads(cluster.cli("archive", "status", "--json", "--from", cluster.home / name)[1])
    return code, [it["height"] for it in status["alarms"]]


assert archive("early") == (0, [])
assert install(faulty)
payment = cluster.pay(0, 1, 777)
assert payment["verdict"] == "settled"
found = {"while it runs": archive("early")}
deadline = time.time() + 120
while not all(map(has_passed_it, ALL)):
    assert time.time() < deadline, "no snapshot is saved"
    cluster.balance(0)  # It makes an empty block, on which both releases agree.
assert install(KESTREL)
found |= {"after the rollback": archive("early"), "by a new archive": archive("late")}
print(found)
holds = all(it == (65, [int(payment["height"])]) for it in found.values())
print("holds" if holds else "BUG: results that the old release cannot reproduce go unnoticed")
sys.exit(not holds)
