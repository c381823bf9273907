# Verdict: holds (outside)
"""An S3-compatible store gives a new object at once, but lists it late. It loses nothing.

docs/archive.md offers "a store other than Amazon's", and asks for no consistent listing. Expected: no alarm, since a
get finds every object.
What happened: a snapshot that was not listed yet counted as lost, with no get, and the alarm froze the floor until the
operator resolved it. The archiver has its default settings. With --control objects are listed at once.
"""

import re

from operator_kit import Archiver, Bucket, Operator, comes_true, verdict
from outside_kit import CONTROL


class LateBucket(Bucket):
    """It lists no snapshot before the case has ended."""

    def answer(self, method, name, query, headers, body):
        status, answer = super().answer(method, name, query, headers, body)
        if "list-type" in query and not CONTROL:
            answer = re.sub(rb"<Contents><Key>a/snapshots/.*?</Contents>", b"", answer)
        return status, answer


bucket, desk = LateBucket(), Operator(replicas=1).open()
archiver = Archiver(desk, "--to s3://b/a", port=desk.port + 90)
is_alarmed = comes_true(lambda: desk.next_height() and bucket.names("a/alarms/"), 120)
print(archiver.report(), *archiver.log.read_text().splitlines()[-6:], sep="\n")
assert bucket.names("a/snapshots/")
verdict(is_alarmed and "an alarm of loss stands and freezes the floor, although the store holds every object")
