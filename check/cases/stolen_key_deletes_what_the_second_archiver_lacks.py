# Verdict: holds (K18)
"""A cluster has two archivers, each with its own key and store. Both stop, and the ledger goes on past its retention.
A thief of the first key raises the floor. Then the first archiver comes back, and later the second.

Promised (docs/archive.md): with two archivers, the floor passes only what both hold.
"""

from desk import PATIENT
from known_kit import new_id, transfer
from operator_kit import Archiver, Bucket, Operator, until, verdict

bucket, desk = Bucket(), Operator(replicas=1, sets=["storage.retention_mib=1"]).open()
first, second = desk.keys / "archiver.key", desk.home / "second.key"
desk.run(f"member keys add 0 --archiver --out {second} {PATIENT}")
clients, running = iter(range(2, 1000)), list[Archiver]()


def start(key, port: int) -> Archiver:
    desk.key_for_archiver = lambda _: key
    running.append(Archiver(desk, f"--to s3://b/{port} --flush-ms 100", port))
    return running[-1]


def kill(archiver: Archiver) -> None:
    archiver.kill()
    running.remove(archiver)


def outgrow_retention() -> int:
    """Gives a height below which the replica's retention then keeps nothing."""
    height = int(desk.next_height())
    # The floor rises by whole packs, and one may reach far above that height.
    for archiver in running:
        archiver.reach("executed_height", height)
    for _ in range(60):
        requests = [{"seq": str(seq), "transfer": transfer(101, 102, 1, reference=new_id())} for seq in range(1, 501)]
        assert "answers" in desk.api(0, "/v1/batches", {"client": str(next(clients)), "requests": requests})
    return height


def has_reported(key) -> bool:
    """The client of its reports is made of the cluster's id and the key's."""
    cluster = bytes.fromhex(desk.api(0, "/v1/header")["header"]["cluster"])
    client = (1 << 63 | int.from_bytes(cluster[:4], "little") << 32 | key_id(key)) ^ 1 << 62
    return int(desk.api(0, f"/v1/clients/{client}", member=0)["next_seq"]) > 1


def key_id(key) -> int:
    return int(key.read_text().split("_")[2])


def steal(key, height: int) -> bool:
    return desk.attempt(f"{desk.raising_floor(height)} --key {key} {PATIENT}")[0] == 0


def await_floor(height: int) -> None:
    until("the floor", lambda: desk.next_height() and desk.floor() >= height, pause_s=0.5)


one, other = start(first, 10900), start(second, 10901)
await_floor(outgrow_retention())
# Each must have seen the other, and reported, before it counts.
until("both reports", lambda: all(map(has_reported, (first, second))))
kill(one)
kill(other)
unarchived = outgrow_retention()
if steal(first, unarchived) or steal(second, unarchived):
    verdict(f"one key has deleted the blocks below {unarchived}, of which no archive holds the last")

one = start(first, 10900)
outgrow_retention()
until("the obstacle", lambda: desk.next_height() and "no other" in (one.report().get("floor_obstacle") or ""))
if desk.floor() >= unarchived:
    verdict("the floor has passed blocks that only one archive holds")
other = start(second, 10901)
await_floor(unarchived)

# An archiver that is gone for good holds the floor only until its key is revoked.
kill(other)
alone = outgrow_retention()
desk.run(f"member keys revoke 0 {key_id(second)} {PATIENT}")
await_floor(alone)
verdict("")
