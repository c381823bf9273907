# Verdict: holds (found)
"""The bucket loses the object that lists the archive's first snapshot. Its parts stay.

Promised (docs/archive.md): the loss of a snapshot from every copy raises an alarm, and `archive scrub` "exits with 0
only if every copy holds every object". What happens: scrub, the archiver and `audit` all exit with 0, although the
first span can never be executed again. With --control the object decays instead, which is noticed.
"""

import json
import sys

from operator_kit import Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=1).open()
for _ in range(3):
    desk.next_height()
    desk.archive_once("--to s3://b/a --keep-days 0 --snapshot-seconds 0")
assert json.loads(desk.run("audit s3://b/a --json"))["executed_after"] == 0
name = "a/snapshots/" + bucket.names("a/snapshots/")[0]
if "--control" in sys.argv:
    bucket.objects[name] = bytes(len(bucket.objects[name]))
else:
    del bucket.objects[name]
lines = "archive scrub --from s3://b/a", f"archive --once --key {desk.keys}/archiver.key --to s3://b/a"
is_noticed = any(desk.attempt(line)[0] for line in lines)
after = 0 if is_noticed else json.loads(desk.run("audit s3://b/a --json"))["executed_after"]
verdict(after and f"nothing notices the lost snapshot, and a sound audit no longer executes blocks 1 to {after}")
