# Verdict: holds (found)
"""A recovery gives up only empty blocks at the end of the archive's last pack. The site is lost again just afterwards.

Promised (docs/archive.md): the archiver "may be killed at any time", and an archive is a backup. What happens: once the
archiver has recorded the new timeline, readers pass over that whole pack, although the recovery kept most of it. Until
its next flush, the archive is shorter than it was. A restore then loses, with no warning, a payment that was archived
long before and is still in the bucket. With --control the archiver gets to flush.
"""

import shutil
import signal
import sys

from operator_kit import Archiver, Bucket, Operator, until, verdict

bucket, desk = Bucket(), Operator(replicas=3).open()


def lose(*ids):
    desk.stop(*ids)
    desk.reboot(*ids)
    for i in ids:
        shutil.rmtree(desk.data(i))


desk.next_height()
desk.archive_once("--to s3://b/a")
paid = desk.ask("transfer --from 301 --to 401 --amount 777", 3)
assert desk.pay(2, 1, 1)["verdict"] == "settled"
desk.stop(2, how=signal.SIGTERM)
assert desk.gained(401) == 777
desk.archive_once("--to s3://b/a")
lose(0, 1)
desk.start(0, 1, 2)
desk.recover()

archiver = Archiver(desk, "--to s3://b/a")
until("the record of the timeline", lambda: bucket.names("a/timelines/"))
if "--control" in sys.argv:
    archiver.reach("archived_height", paid["height"])
archiver.kill()
lose(0, 1, 2)
height = desk.restore("s3://b/a")["restored_height"]
verdict(desk.gained(401) != 777 and f"the restore ends at {height}, below an archived payment at {paid['height']}")
