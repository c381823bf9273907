# Verdict: holds (F10)
"""Whoever holds a backup can change a block's elapsed time, with no key, and an audit calls the backup sound.

Promised (check/promise-list.md, P79): an audit "fails one that is damaged, forged or has a gap".

The header has no field for that time, and this block makes no hold. The restored cluster's log would show the forgery.
"""

import struct
import sys
import zlib

from cluster import Cluster

YEAR_US = 365 * 86400 * 10**6

cluster = Cluster(1).found()
height = int(cluster.pay(0, 1, 777)["height"])


def logged():
    return cluster.api(0, f"/v1/operator/log?from_height={height}", member=0)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


date, true = varint(int(logged()["blocks"][0]["time_us"])), int(logged()["elapsed_us"][0])
backup = cluster.home / "backup"
assert cluster.cli("backup", "--out", backup)[0] == 0
cluster.stop(0)
assert cluster.cli("audit", backup)[0] == 0

rest, frames = (backup / "blocks").read_bytes(), []
while rest:
    end = 8 + int.from_bytes(rest[:4], "little")
    frames.append(rest[:end])
    rest = rest[end:]
before, found, after = frames[height - 1][8:].rpartition(date + varint(true))
assert found, "the block does not hold that time"
payload = before + date + varint(true + YEAR_US) + after
checksum = zlib.crc32(struct.pack("<QQ", height, len(payload)) + payload) or 1
frames[height - 1] = struct.pack("<II", len(payload), checksum) + payload
(backup / "blocks").write_bytes(b"".join(frames))

code, said = cluster.cli("audit", backup)
print("audit:", said)
if code != 0:
    print("the forged backup is refused")
    sys.exit(0)
new = cluster.home / "new"
code, said = cluster.cli("restore", backup, "--dir", new, "--replicas", 1, "--base-port", cluster.port)
assert code == 0, said
cluster.dir, cluster.keys = new, new / "keys"
cluster.found(is_restored=True)
print(f"the block's elapsed time was {true}, and the restored log says {logged()['elapsed_us'][0]}")
print("BUG: a forged backup passes the audit")
sys.exit(1)
