# Verdict: holds (operator)
"""A restored cluster's new archive is cut off within the inherited blocks, and its last pack decays.

Promised (docs/archive.md): lost blocks that the replicas keep are fetched again. What happens: that pack's name has
the term 0 and the block has its own, so the archiver raises the alarm of a fork. With --control the pack is sound.
"""

import sys

from operator_kit import Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=1).open()
for seq in range(1, 5200):  # More than a pack holds.
    desk.pay(0, seq, 1)
desk.archive_once("--to s3://b/old")
desk.restore("s3://b/old")
line = f"archive --once --key {desk.keys}/archiver.key --to s3://b/a"
# Packs are written at once, so the fault picks them by their term, and not by their order.
bucket.fault = lambda method, name: method == "PUT" and "/blocks/" in name and name.split("-")[2] != "0" and 403
desk.attempt(line)
bucket.fault = lambda method, name: None
name = "a/blocks/" + bucket.names("a/blocks/")[-1]
assert name.split("-")[2] == "0", name
if "--control" not in sys.argv:
    bucket.objects[name] = bytes(len(bucket.objects[name]))
for _ in range(2):
    code, said = desk.attempt(line)
verdict(code and f"the archiver stops, although nothing has forked: {said}")
