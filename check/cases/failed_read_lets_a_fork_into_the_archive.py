# Verdict: holds (found)
"""The cluster of one replica forks on an old disk. Then one read of the archive's last pack fails.

Promised: after a fork the archiver "stores nothing more", and the archive holds the acknowledged payments, so that one
can restore from it (docs/archive.md, P103). What happens: it fetches the pack's heights from the forked cluster, and
readers prefer that pack since it is longer. With --control no read fails.
"""

import shutil
import sys

from operator_kit import Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=1).open()
desk.next_height()
desk.archive_once("--to s3://b/a")
desk.stop(0)
shutil.copytree(desk.dir / "replica-0", "old")
desk.start(0)
assert desk.ready(0)
desk.ask("transfer --from 101 --to 201 --amount 700", 1)
desk.archive_once("--to s3://b/a")
desk.stop(0)
desk.reboot(0)
shutil.rmtree(desk.dir / "replica-0")
shutil.move("old", desk.dir / "replica-0")
desk.start(0)
assert desk.ready(0)
for _ in range(8):
    desk.next_height()

faults = {} if "--control" in sys.argv else {("GET", "a/blocks/" + bucket.names("a/blocks/")[-1]): 403}
bucket.fault = lambda *call: faults.pop(call, None)
for _ in range(2):
    desk.attempt(f"archive --once --key {desk.keys}/archiver.key --to s3://b/a")
desk.attempt("archive status --from s3://b/a")
desk.stop(0)
shutil.rmtree(desk.dir / "replica-0/data")
if desk.attempt(desk.ending("restore s3://b/a --dir trial --replicas 1"))[0]:
    verdict("the archive can no longer be restored")
desk.restore("s3://b/a")
verdict(desk.gained(201) != 700 and "the restored ledger is the fork, and lacks a payment that was archived")
