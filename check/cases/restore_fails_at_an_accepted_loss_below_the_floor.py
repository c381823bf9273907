# Verdict: holds (found)
"""The bucket loses a pack that the floor has passed since the last snapshot. The operator accepts the alarm.

Promised: a restore gives "the history from the floor on" (docs/archive.md), and the archive has all of that. What
happens: `restore` takes the floor of the newest snapshot, and refuses the archive as not sound. Meanwhile the archiver
exits with 0 and raises the floor. With --control the archiver takes another snapshot after the loss.
"""

import re
import sys

from operator_kit import Bucket, Operator, verdict

FREE = "--to s3://b/a --keep-days 0"

bucket, desk = Bucket(), Operator(replicas=3).open()
for options in ["--to s3://b/a --snapshot-seconds 0"] * 3 + [FREE] * 2:
    desk.next_height()
    desk.archive_once(options)
bucket.remove("a/blocks/" + bucket.names("a/blocks/")[1])
desk.archive_once(FREE, exits=65)
for height in re.findall(r"ALARM at height (\d+)", desk.attempt("archive status --from s3://b/a")[1]):
    desk.run(f"archive resolve {height} --accept --from s3://b/a")
for _ in range(3):
    desk.next_height()
    desk.archive_once(FREE + " --snapshot-seconds 0" * ("--control" in sys.argv))
code, said = desk.attempt(desk.ending("restore s3://b/a --dir new --replicas 3"))
verdict(code != 0 and f"the archive is whole from the floor of {desk.floor()} on, and `restore` says {said!r}")
