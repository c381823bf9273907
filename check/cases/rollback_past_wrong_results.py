"""A faulty release runs on all replicas and certifies other results. It is rolled back after a snapshot has passed the
last of those.

Promised (docs/runbooks.md, "A replica that diverged"): if it "computed other results on four or more ... the old
release exits with 65, or signs nothing".
What happens: a start checks nothing below its snapshot, so the old release serves, and adds results of its own. From
then on neither release can take a whole backup, and the guide's advice to put the faulty release back stops every
replica.
The faulty release is this build with one letter of one hash's name changed.
"""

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


assert install(faulty)
assert cluster.pay(0, 1, 777)["verdict"] == "settled"
deadline = time.time() + 120
while not all(map(has_passed_it, ALL)):
    assert time.time() < deadline, "no snapshot is saved"
    cluster.balance(0)  # It makes an empty block, on which both releases agree.
serves = install(KESTREL)
print("rolled back:", "it serves" if serves else cluster.exits(*ALL))
if serves:
    assert cluster.pay(0, 2, 888)["verdict"] == "settled"
    print("a retry of the first payment:", cluster.pay(0, 1, 777))
    for name, program in ("sound", KESTREL), ("faulty", faulty):
        code, said = cluster.cli("backup", "--out", cluster.home / name, program=program)
        print(f"a backup with the {name} release exits with {code}:", said.splitlines()[-1][-120:])
    print("status:", cluster.status()["summary"])
    print("the faulty release again:", "it serves" if install(faulty) else cluster.exits(*ALL))
print("BUG: the old release goes on from results that it cannot reproduce" if serves else "holds")
sys.exit(serves)
