# Verdict: holds (found)
"""One bit decays in a pack above the archive's newest snapshot, in its only copy. The archiver then restarts.

Promised: it "may be killed at any time", and replaces a bad copy "from the cluster if the replicas still keep those
blocks". What happens: every start fails at that pack, so nothing more is archived, and no alarm is raised.
With --control the archiver restarts first, and the bit decays afterwards.
"""

import sys
import time

from operator_kit import Archiver, Bucket, Operator, verdict

OPTIONS = "--to s3://b/a --flush-ms 200"

bucket, desk = Bucket(), Operator(replicas=3).open()
for _ in range(3):
    desk.next_height()
    desk.archive_once(OPTIONS)


def decay():
    name = "a/blocks/" + bucket.names("a/blocks/")[1]
    bucket.objects[name] = bucket.objects[name][:-1] + bytes([bucket.objects[name][-1] ^ 1])


if "--control" in sys.argv:
    archiver = Archiver(desk, OPTIONS)
    archiver.reach("executed_height", desk.next_height())
    decay()
else:
    decay()
    desk.attempt("archive scrub --from s3://b/a")
    archiver = Archiver(desk, OPTIONS)

assert desk.floor() == 1, "the replicas keep every block"
paid, deadline = int(desk.next_height()), time.time() + 40
while (report := archiver.report()).get("archived_height", 0) < paid and time.time() < deadline:
    time.sleep(0.2)
print(report)
verdict(report["archived_height"] < paid and f"the archiver stores nothing more: {report['error']}")
