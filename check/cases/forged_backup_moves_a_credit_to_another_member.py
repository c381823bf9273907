# Verdict: holds (S5)
"""Whoever holds a backup can hide a payment from its payee, or show it to another member as received.

Promised (docs/backup.md): an audit needs "no trust in whoever took the backup". Below the snapshot that it executes
from, only "the running balances that statements show" are said to be "covered by checksums alone".

But the same unproven bytes, a block's openings, also say who owns each account, and which statements the block is in at
all. Two blocks are changed here, with no key. `audit --from-snapshot` says sound, and `restore` takes them although the
backup has the genesis.
"""

import struct
import sys
import time
import zlib

from cluster import Cluster

cluster = Cluster(1, sets=["storage.snapshot_interval_blocks=20"]).found()
heights = [
    int(cluster.pay(0, seq, 5000 + seq)["height"]) for seq in range(1, 51)
]  # From account 101 to 205, member 2's.
time.sleep(1)
backup = cluster.home / "backup"
assert cluster.cli("backup", "--out", backup)[0] == 0
cluster.stop(0)


def forge(height, payload):
    """Its results end with: count 2, (hint, balance), (hint, owner, balance). A balance takes four bytes."""
    if height == heights[0]:
        assert payload[-5] == 2
        payload[-5] = 3  # Account 205 is said to be member 3's.
    elif height == heights[1]:
        assert payload[-12] == 2
        payload[-12] = 0  # No account is said to have changed.
    return (
        struct.pack("<II", len(payload), zlib.crc32(struct.pack("<QQ", height, len(payload)) + payload) or 1) + payload
    )


rest, frames = (backup / "blocks").read_bytes(), []
while rest:
    end = 8 + int.from_bytes(rest[:4], "little")
    frames.append(forge(len(frames) + 1, bytearray(rest[8:end])))
    rest = rest[end:]
(backup / "blocks").write_bytes(b"".join(frames))

print("audit --from-snapshot:", cluster.cli("audit", backup, "--from-snapshot")[1].splitlines()[0])
new = cluster.home / "new"
if cluster.cli(*cluster.giving_up(f"restore {backup} --dir {new} --replicas 1 --base-port {cluster.port}").split())[0]:
    print("the forged backup is refused")
    sys.exit(0)
cluster.dir = new
cluster.found(is_restored=True)
time.sleep(1)
feeds = {member: cluster.api(0, "/v1/feed?cursor.height=1", member=member).get("entries", []) for member in (2, 3)}
statement = cluster.api(0, "/v1/accounts/205/statement", member=2)["entries"]
print(f"of 50 payments the payee's statement shows {len(statement)}, and its feed {len(feeds[2])}")
print("member 3, which was paid nothing, has received", [it["received"] for it in feeds[3]])
is_broken = len(statement) != 50 or bool(feeds[3])
print("BUG: a verified backup gives wrong statements and feeds" if is_broken else "statements and feeds are right")
sys.exit(is_broken)
