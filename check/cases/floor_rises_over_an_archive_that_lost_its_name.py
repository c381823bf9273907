# Verdict: holds (found)
"""While the archiver runs, the bucket loses the small object under `cluster/`, which says whose archive it is.

Promised (CHANGELOG.md): "the floor rises only over blocks that are stored and can be read", and health is reported only
for what was checked. What happens: every reader says that there is no archive, and so does `archive scrub`. The running
archiver never writes the object again, goes on raising the floor, and is healthy. With --control the object decays
instead, and is written again.
"""

import sys
import time

from desk import place
from operator_kit import Archiver, Bucket, Operator, until, verdict

bucket, desk = Bucket(), Operator(replicas=1).open()
archiver = Archiver(desk, "--to s3://b/a --keep-days 0 --flush-ms 100")
archiver.reach("floor", int(desk.next_height()) + 1)
until("health", lambda: desk.status_with(archiver)["health"] == "healthy")
[name] = ["a/cluster/" + it for it in bucket.names("a/cluster/")]
if "--control" in sys.argv:
    bucket.objects[name] = bytes(len(bucket.objects[name]))
else:
    # A scrub that has just listed it takes it for decayed.
    for _ in range(5):
        bucket.objects.pop(name, None)
        time.sleep(2)
time.sleep(15)  # The listings are compared every six seconds.

paid = desk.ask("transfer --from 101 --to 201 --amount 777", 1)
deadline = time.time() + 30
while not (is_freed := desk.floor() > int(paid["height"])) and time.time() < deadline:
    time.sleep(1)
health = desk.status_with(archiver)["health"]
lines = "archive scrub --from s3://b/a", f"archive receipt {place(paid)} --from s3://b/a", "audit s3://b/a"
failures = sum(desk.attempt(line)[0] != 0 for line in lines)
verdict(is_freed and failures and f"the floor passed a payment, {failures} of 3 readers fail, and status is {health}")
