# Verdict: holds (found)
"""A bucket forbids deletes. One pack decays in it, and the operator copies the archive to a directory with a scrub.

Promised: `archive scrub` fills a new copy, and "names what is wrong" (docs/archive.md). What happens: it ends at the
pack, which it cannot set aside, so no later pack and no snapshot is ever copied. With --control deletes are allowed.
"""

import sys

from operator_kit import Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=3).open()
for _ in range(4):
    desk.next_height()
    desk.archive_once("--to s3://b/a --snapshot-seconds 0")
name = "a/blocks/" + bucket.names("a/blocks/")[1]
bucket.objects[name] = bytes(len(bucket.objects[name]))
sound = [it for it in bucket.names("a/") if "a/" + it != name]
if "--control" not in sys.argv:
    bucket.fault = lambda method, _: 403 if method in ("POST", "DELETE") else None
(desk.home / "copy").mkdir()
for _ in range(2):
    desk.run("archive scrub --from s3://b/a --from copy", exits=1)
lacking = [it for it in sound if not (desk.home / "copy" / it).exists()]
verdict(lacking and f"{len(lacking)} of {len(sound)} sound objects are never copied")
