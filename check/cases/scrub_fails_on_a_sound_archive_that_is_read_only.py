# Verdict: holds (found)
"""Release 0.2.0 wrote an archive, which is now kept read-only, as the old one is after a restore. It is scrubbed.

docs/archive.md: `archive scrub` fails if a copy lacks an object, a loss stands or readers cannot open the archive.
What happens: it tries to add the record of the first snapshot, and exits with 1 and "NOT REPAIRED". 0.2.0 exits with 0.
With --control this release wrote the archive.
"""

import functools
import os
import sys

import cluster
from cluster import KESTREL
from operator_kit import Bucket, Operator, verdict

cluster.RULES = "2"
bucket, desk, previous = Bucket(), Operator(replicas=1), os.environ["KESTREL_0_2"]
desk.start = functools.partial(desk.start, program=previous)
desk.open()
desk.pay(0, 1, 5)
writer = KESTREL if "--control" in sys.argv else previous
code, said = desk.cli("archive", "--once", "--key", desk.keys / "archiver.key", "--to", "s3://b/a", program=writer)
assert code == 0, said
bucket.fault = lambda method, _: method != "GET" and 403
assert desk.cli("archive", "scrub", "--from", "s3://b/a", program=previous)[0] == 0
desk.run("audit s3://b/a")
verdict(desk.attempt("archive scrub --from s3://b/a")[0] and "the scrub of a sound archive fails")
