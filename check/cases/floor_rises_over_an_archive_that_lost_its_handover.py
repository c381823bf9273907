# Verdict: holds (found)
"""After a change of the voters, the bucket loses its object under `handovers/`, while the archiver runs.

Promised: archives "hold the handovers, so `audit` and `restore` work with any of the cluster's profiles"
(docs/roster.md), and a loss is replaced or raises an alarm (P103, P104). What happens: the floor rises with no alarm,
and the profile that was kept apart can no longer restore the archive. With --control nothing is lost.
"""

import shutil
import sys
import time

from desk import PATIENT
from operator_kit import Archiver, Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=3).open()
shutil.copy(desk.dir / "cluster.toml", "kept.toml")
archiver = Archiver(desk, "--to s3://b/a --flush-ms 100 --keep-days 0")
desk.add_observer(7)
desk.run(f"roster change --promote 7 --release 1 --timeout 60 {PATIENT}")
archiver.reach("floor", desk.next_height())
if "--control" not in sys.argv:
    bucket.remove("a/handovers/")
paid = int(desk.next_height())
archiver.reach("archived_height", paid)
time.sleep(15)  # The listings are compared every 6 s.
report = archiver.report()
print(report)
archiver.kill()
desk.attempt("archive scrub --from s3://b/a")
is_refused = desk.attempt(desk.ending("restore s3://b/a --profile kept.toml --dir new --replicas 3"))[0] != 0
verdict(
    is_refused and report["floor"] > paid and "the floor rose over an archive that the first profile cannot restore"
)
