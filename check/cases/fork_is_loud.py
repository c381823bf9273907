# Verdict: holds (old-disks)
"""A majority of the disks go back to older copies, which no replica can detect. A member's token can.

Promised (docs/guarantees.md): a read with a checked token fails with `forked` if the ledger lacks that token's block.
That must hold both before and after the ledger has passed the token's height again.
"""

import shutil
import sys

from cluster import Cluster
from kestrel import Client, Forked, Profile, Transfer

ALL, OLD = range(3), (0, 1)
cluster = Cluster(replicas=3).found()
assert cluster.pay(0, 1, 1)["verdict"] == "settled"
kept = cluster.token
cluster.stop(*ALL)
for i in OLD:
    shutil.copytree(cluster.data(i), cluster.home / f"image-{i}")
cluster.start(*OLD)
bank = Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(1).read_text(), deadline_s=60)
assert all(bank.submit(2, seq, Transfer(101, 205, 777)).settled for seq in range(100))
lost, height = bank.checked_token, bank.token
cluster.stop(*OLD)
for i in OLD:
    shutil.rmtree(cluster.data(i))
    shutil.copytree(cluster.home / f"image-{i}", cluster.data(i))
cluster.reboot(*OLD)
cluster.start(*ALL)
assert cluster.ready(*ALL)


def read(replica: int, token: int) -> str:
    return str(cluster.api(replica, f"/v1/accounts/101?token={token}").get("code", "ok"))


def is_loud() -> bool:
    assert [read(i, kept) for i in ALL] == ["ok"] * 3, "a token that was kept is refused"
    try:
        bank.balance(101)
    except Forked:
        return [read(i, lost) for i in ALL] == ["forked"] * 3
    return False


assert read(0, height) == "invalid", "the ledger is not behind the token"
is_loud_at_first = is_loud()
assert all(bank.submit(3, seq, Transfer(101, 205, 1)).settled for seq in range(height + 10))
assert read(0, height) == "ok", "a plain height no longer works"
holds = is_loud_at_first and is_loud()
print("holds" if holds else "BUG: a member reads on from a ledger that has lost its payments")
sys.exit(not holds)
