# Verdict: holds (found)
"""Two archivers share a bucket, so it holds the blocks twice. One of the packs below the floor decays.

Promised: an alarm says that every copy has lost some blocks. What happens: it is raised for blocks that the other
archiver's packs hold, and freezes the floor, while an audit reads every block. With --control nothing decays.
"""

import sys
import time

from operator_kit import Archiver, Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=3).open()
desk.next_height()
desk.archive_once("--to s3://b/a")
pair = [Archiver(desk, f"--to s3://b/a --flush-ms {ms}", port) for ms, port in ((100, 10900), (3000, 10901))]
for _ in range(12):
    paid = desk.next_height()
    time.sleep(0.4)
for archiver in pair:
    archiver.reach("archived_height", paid)
for archiver in pair:
    archiver.kill()
desk.archive_once("--to s3://b/a --keep-days 0")

spans = {it: [int(n) for n in it.rpartition("/")[2].split("-")[:2]] for it in bucket.names("a/blocks/")}
packs = {name: set(range(first, last + 1)) for name, (first, last) in spans.items()}
spare = [it for it in packs if packs[it] <= set().union(*(packs[other] for other in packs if other != it))]
name = "a/blocks/" + min(spare, key=lambda it: len(packs[it]))
if "--control" not in sys.argv:
    bucket.objects[name] = bytes(len(bucket.objects[name]))
desk.attempt("archive scrub --from s3://b/a")
archiver = Archiver(desk, "--to s3://b/a --flush-ms 100 --keep-days 0")
archiver.reach("archived_height", desk.next_height())
time.sleep(10)
alarms = archiver.report()["alarms"]
archiver.kill()
desk.run("audit s3://b/a")
verdict(alarms and f"an audit reads every block, but the floor is frozen: {alarms[0]}")
