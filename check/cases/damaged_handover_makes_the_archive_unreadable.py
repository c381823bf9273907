# Verdict: holds (found)
"""One bit decays in the archive's record of a change of the voters. Every replica holds that handover too.

Promised: a bad copy is replaced, from the cluster if need be, and a loss raises an alarm. What happens: every reader
refuses the whole archive, whose blocks are sound, and the archiver fails at each start. A scrub does not help.
With --control nothing decays.
"""

import sys

from desk import PATIENT
from operator_kit import Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=3).open()
desk.add_observer(7)
paid = desk.next_height()
desk.run(f"roster change --promote 7 --release 0 --timeout 60 {PATIENT}")
desk.next_height()
desk.archive_once("--to s3://b/a --keep-days 0")
assert desk.floor() > int(paid)

if "--control" not in sys.argv:
    name = "a/handovers/" + bucket.names("a/handovers/")[0]
    bucket.objects[name] = bucket.objects[name][:-1] + bytes([bucket.objects[name][-1] ^ 1])

desk.attempt("archive scrub --from s3://b/a")
for _ in range(2):
    archived, _ = desk.attempt(f"archive --once --key {desk.keys}/archiver.key --to s3://b/a")
read, said = desk.attempt(f"archive receipt {paid}:0 --from s3://b/a")
restored, _ = desk.attempt(desk.ending("restore s3://b/a --dir new --replicas 3"))
codes = archived, read, restored
verdict(any(codes) and f"the archiver, `archive receipt` and `restore` exit with {codes}: {said}")
