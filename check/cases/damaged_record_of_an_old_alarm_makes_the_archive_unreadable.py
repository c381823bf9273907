# Verdict: holds (found)
"""In a single bucket, the small record that resolved an old alarm decays. Every block and a snapshot are sound.

Promised: an archive gives receipts and restores (P102), and damage is replaced or raises an alarm (P103, P104). What
happens: the archiver, every reader, `scrub` and `resolve` all fail on that record, and none names a way out.
With --control nothing decays.
"""

import re
import sys

from operator_kit import Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=3).open()
paid = desk.next_height()
desk.archive_once("--to s3://b/a")
bucket.remove("a/state/" + bucket.names("a/state/")[-1])
desk.run("archive scrub --from s3://b/a", exits=1)
(height,) = re.findall(r"ALARM at height (\d+)", desk.attempt("archive status --from s3://b/a")[1])
desk.run(f"archive resolve {height} --accept --from s3://b/a")
desk.archive_once("--to s3://b/a")

if "--control" not in sys.argv:
    name = "a/resolved/" + bucket.names("a/resolved/")[0]
    bucket.objects[name] = bytes(len(bucket.objects[name]))
desk.attempt("archive scrub --from s3://b/a")
desk.attempt(f"archive resolve {height} --accept --from s3://b/a")
lines = [
    f"archive --once --key {desk.keys}/archiver.key --to s3://b/a",
    f"archive receipt {paid}:0 --from s3://b/a",
]
codes = [desk.attempt(line)[0] for line in lines]
codes.append(desk.attempt(desk.ending("restore s3://b/a --dir new --replicas 3"))[0])
verdict(any(codes) and f"the archiver, a receipt and a restore exit with {codes}")
