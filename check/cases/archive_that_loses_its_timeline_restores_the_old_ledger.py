# Verdict: holds (found)
"""After a recovery the bucket loses its one object under `timelines/`, while the archiver runs.

Promised: a loss raises an alarm that freezes the floor, and an archive restores what it holds. What happens: the floor
passes new payments with no alarm. `audit` says sound, and `restore` gives the ledger of before the recovery with no
warning, although the profile names the later timeline and the bucket holds its blocks. With --control nothing is lost.
"""

import shutil
import sys
import time

from operator_kit import Archiver, Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=3).open()
desk.next_height()
desk.archive_once("--to s3://b/a")
desk.next_height()
assert desk.balance(0), "the survivor has all that is archived"
desk.stop(0, 1, 2)
for i in 1, 2:
    shutil.rmtree(desk.data(i))
desk.start(0, 1, 2)
desk.recover()

archiver = Archiver(desk, "--to s3://b/a --flush-ms 200 --keep-days 0")
archiver.reach("floor", desk.next_height())
if "--control" not in sys.argv:
    bucket.remove("a/timelines/")
paid = int(desk.ask("transfer --from 101 --to 201 --amount 777", 1)["height"])
archiver.reach("archived_height", paid)
deadline = time.time() + 20
while archiver.report()["floor"] <= paid and time.time() < deadline:
    time.sleep(0.2)
report = archiver.report()
print(report, desk.status_with(archiver)["health"])
archiver.kill()
if report["alarms"] or desk.attempt("audit s3://b/a")[0] != 0:
    verdict(report["floor"] > paid and "the floor passed a payment that the archive cannot give back")
restored = desk.restore("s3://b/a")
verdict(
    desk.gained(201) != 777
    and f"the floor passed block {paid}, the audit passed, and the restore ends at {restored['restored_height']}"
)
