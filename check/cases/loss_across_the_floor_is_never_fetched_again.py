# Verdict: holds (found)
"""The bucket loses two neighbouring packs, one on each side of the floor. The replicas still keep the upper one.

Promised: the archiver replaces what is lost "from the cluster if the replicas still keep those blocks", and the floor
rises again once the alarm is accepted. What happens: it calls both lost, fetches neither, and frees nothing more.
With --control the lower pack that is lost is not the upper one's neighbour.
"""

import re
import sys

from operator_kit import Bucket, Operator, verdict

KEEP, FREE = "--to s3://b/a --snapshot-seconds 0", "--to s3://b/a --snapshot-seconds 0 --keep-days 0"

bucket, desk = Bucket(), Operator(replicas=3).open()
paid = []
for options in KEEP, KEEP, FREE, KEEP, KEEP:
    paid.append(int(desk.next_height()))
    desk.archive_once(options)
assert paid[2] < desk.floor() <= paid[3]

for name in bucket.names("a/blocks/"):
    first, last = map(int, name.rpartition("/")[2].split("-")[:2])
    if any(first <= it <= last for it in (paid[1 if "--control" in sys.argv else 2], paid[3])):
        bucket.remove("a/blocks/" + name)

desk.archive_once(KEEP, exits=65)
for height in re.findall(r"ALARM at height (\d+)", desk.attempt("archive status --from s3://b/a")[1]):
    desk.run(f"archive resolve {height} --accept --from s3://b/a")
desk.run(f"receipt {paid[3]}:0", 9)
for _ in range(2):
    code, _ = desk.attempt(f"archive --once --key {desk.key_for_archiver(FREE)} {FREE}")
is_lacking = desk.attempt(f"archive receipt {paid[3]}:0 --from s3://b/a")[0] != 0
verdict((is_lacking or code != 0) and f"block {paid[3]} is on every replica, but is not archived again")
