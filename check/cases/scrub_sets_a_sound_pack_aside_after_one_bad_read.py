# Verdict: holds (found)
"""During `archive scrub`, the store answers one read of a listed, sound pack with 404.

Promised (docs/archive.md): "A read error does not count as a loss", and P5: no command destroys a last copy. What
happens: the scrub moves the only copy of those blocks, which are below the floor, to damaged/ without reading it
again. No command takes it back, so the archive has lost them. With --control the store answers that read with 503.
"""

import sys

from operator_kit import Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=1).open()
for _ in range(3):
    desk.next_height()
    desk.archive_once("--to s3://b/a --keep-days 0")
pack, answers = "a/blocks/" + bucket.names("a/blocks/")[0], [503 if "--control" in sys.argv else 404]
bucket.fault = lambda method, name: method == "GET" and name == pack and answers and answers.pop()
for _ in range(2):
    desk.attempt("archive scrub --from s3://b/a")
assert not answers
desk.attempt(f"archive --once --key {desk.keys}/archiver.key --to s3://b/a")
code, said = desk.attempt("audit s3://b/a")
verdict(code and "after one failed read, a sound archive has lost blocks: " + " ".join(said.split()))
