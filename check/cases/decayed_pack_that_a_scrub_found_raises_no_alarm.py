# Verdict: holds (found)
"""The archive is kept by `archive --once` and `archive scrub`, as docs/archive.md advises. A pack below the floor
decays, and the scrub finds that.

Promised: a loss raises an alarm that freezes the floor (P103). What happens: the scrub records nothing, so the next
`--once` raises the floor and exits with 0, and `archive status` shows nothing wrong.
With --control the pack is removed instead.
"""

import sys

from operator_kit import Bucket, Operator, verdict

FREE = "--to s3://b/a --snapshot-seconds 0 --keep-days 0"

bucket, desk = Bucket(), Operator(replicas=3).open()
for _ in range(3):
    desk.next_height()
    desk.archive_once(FREE)
name = "a/blocks/" + bucket.names("a/blocks/")[-1]
if "--control" in sys.argv:
    bucket.remove(name)
else:
    bucket.objects[name] = bytes(len(bucket.objects[name]))
desk.run("archive scrub --from s3://b/a", exits=1)
before = desk.floor()
desk.next_height()
code, _ = desk.attempt(f"archive --once --key {desk.key_for_archiver(FREE)} {FREE}")
desk.attempt("archive status --from s3://b/a")
verdict(desk.floor() > before and f"the floor rose after a loss, and `--once` exits with {code}")
