# Verdict: holds (found)
"""An archiver with default settings writes to a bucket and a directory. The bucket stops answering.

Promised (docs/archive.md): the archive is "a backup that is about ten seconds old", any one copy is enough, and the
status "says degraded if it is dead, behind or held up". What happens: five packs wait 120 s for the bucket, so from
50 s on the directory gets nothing, and the status is healthy. With the earlier limit of 30 s the directory never fell
behind. With --control the bucket answers with errors.
"""

import sys
import time

from operator_kit import Archiver, Bucket, Operator, until, verdict

bucket, desk = Bucket(), Operator(replicas=1).open()
(copy := desk.home / "copy").mkdir()
archiver = Archiver(desk, f"--to s3://b/a --to {copy}")
until("health", lambda: desk.status_with(archiver)["health"] == "healthy")
bucket.fault = lambda *_: 403 if "--control" in sys.argv else time.sleep(1000)
for seq in range(1, 38):
    time.sleep(2)
    paid = desk.pay(0, seq, 1)
time.sleep(20)
end = max((int(it.name.split("-")[1]) for it in (copy / "blocks").rglob("*-*")), default=0)
health, height = desk.status_with(archiver)["health"], int(paid["height"])
verdict(end < height and f"20 s after block {height}, the sound copy ends at {end}, and the status is {health}")
