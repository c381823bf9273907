# Verdict: holds (found)
"""The disk that is restored has lost one file of its history. All the older files are sound.

Promised (docs/backup.md): a restore of a disk "keeps the history up to its last certified block", and a restored
cluster has the same holes as its source. What happens: the command advises naming the earlier backups too, which it
refuses beside a disk. Its only other advice, `--shorten-history`, raises the floor over every sound block below the
gap. With --control no file is lost.
"""

from core_kit import IS_CONTROL, SMALL_SEGMENTS, verdict
from desk import PATIENT, place
from operator_kit import Operator, until

desk = Operator(replicas=1, sets=[SMALL_SEGMENTS]).open()
paid = desk.pay(0, 1, 777)
for client in range(10, 22):
    transfer = {"from": "201", "to": "202", "amount": "1", "reference": f"batch-{client}".ljust(64, "x")}
    requests = [{"seq": str(seq), "transfer": transfer} for seq in range(1, 1001)]
    assert "answers" in desk.api(0, "/v1/batches", {"client": str(client), "requests": requests}, 2)
desk.run("backup --out earlier")
desk.raise_floor(2)  # That has the replica write a snapshot.
until("a snapshot", lambda: list(desk.data(0).glob("snapshot-0*")))
desk.next_height()
desk.stop(0, how=15)
if not IS_CONTROL:
    next(it for it in desk.data(0).glob("*.blocks") if b"batch-16" in it.read_bytes()).unlink()

disk = desk.dir / "replica-0/replica.toml"
ways = [f"{disk}", f"earlier {disk}", f"{disk} --shorten-history"]
way = next(it for n, it in enumerate(ways) if desk.attempt(f"restore {it} --dir trial-{n} --replicas 1")[0] == 0)
desk.restore(way)
code, said = desk.attempt(f"receipt {place(paid)} {PATIENT}", 1)
verdict(code and f"no restore of the disk keeps a sound block of it: {said}")
