# Verdict: holds (found)
"""The bucket loses the head of its only snapshot, while the archiver runs.

Promised: a loss raises an alarm (P103), and `status` says degraded if the archiver is held up. What happens: there is
no alarm, `status` says healthy, and no snapshot is taken before the next is due, a day later. Meanwhile the archive can
be neither read nor restored, and the floor stands still with no reason given. With --control nothing is lost.
"""

import sys
import time

from operator_kit import Archiver, Bucket, Operator, until, verdict

bucket, desk = Bucket(), Operator(replicas=3).open()
archiver = Archiver(desk, "--to s3://b/a --flush-ms 100 --keep-days 0")
archiver.reach("floor", desk.next_height())
until("a healthy cluster", lambda: desk.status_with(archiver)["health"] == "healthy")
if "--control" not in sys.argv:
    bucket.remove("a/snapshots/")
archiver.reach("archived_height", desk.next_height())
time.sleep(20)  # The listings are compared every 6 s.
health = {desk.status_with(archiver)["health"] for _ in range(5)}
print(archiver.report(), health)
archiver.kill()
is_refused = desk.attempt(desk.ending("restore s3://b/a --dir new --replicas 3"))[0] != 0
verdict(is_refused and "healthy" in health and "`status` says healthy, and the archive has no snapshot to restore from")
