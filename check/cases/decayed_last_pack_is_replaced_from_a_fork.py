# Verdict: holds (found)
"""The cluster of one replica forks on an old disk, and the archive's last pack decays.

Promised: a fork or a loss raises an alarm (docs/archive.md, P103). What happens: the archiver fetches the pack's
heights from the forked cluster, and goes on with no alarm. With --control the pack is sound.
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

if "--control" not in sys.argv:
    name = "a/blocks/" + bucket.names("a/blocks/")[-1]
    bucket.objects[name] = bytes(len(bucket.objects[name]))
for _ in range(2):
    desk.attempt(f"archive --once --key {desk.keys}/archiver.key --to s3://b/a")
desk.attempt("archive status --from s3://b/a")
desk.stop(0)
shutil.rmtree(desk.dir / "replica-0/data")
code, said = desk.attempt(desk.ending("restore s3://b/a --dir trial --replicas 1"))
if code:  # The payment's only copy has decayed, so to refuse is right.
    verdict(("--control" in sys.argv or "has forked" not in said) and "the restore fails, or names no fork")
desk.restore("s3://b/a")
verdict(desk.gained(201) != 700 and "the restored ledger is the fork, and lacks a payment that was archived")
