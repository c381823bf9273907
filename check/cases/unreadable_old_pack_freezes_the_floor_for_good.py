# Verdict: holds (found)
"""One pack below the newest snapshot cannot be read until it is written anew. Every replica keeps its blocks.

Promised: the archiver "replaces a bad copy from a sound one, or from the cluster if the replicas still keep those
blocks" (P104). What happens: it does so only for packs that it executes at its start. This one is never replaced, so
the floor never rises and the archive cannot be restored. With --control the pack reads as zeros.
"""

import sys
import time

from operator_kit import Archiver, Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=3).open()
for _ in range(3):
    paid = int(desk.next_height())
    desk.archive_once("--to s3://b/a --snapshot-seconds 0")
pack = "a/blocks/" + bucket.names("a/blocks/")[1]
bad = bucket.objects[pack] = bytes(len(bucket.objects[pack]))
if "--control" not in sys.argv:
    bucket.fault = lambda method, name: 403 if method == "GET" and bucket.objects.get(name) is bad else None
archiver = Archiver(desk, "--to s3://b/a --flush-ms 100 --keep-days 0")
archiver.reach("archived_height", desk.next_height())
time.sleep(20)  # The listings are compared every 6 s.
report = archiver.report()
verdict(report["floor"] <= paid and f"the floor is frozen: {report['floor_obstacle']}")
