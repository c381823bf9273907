# Verdict: holds (found)
"""The operator follows "Requiring signatures" in docs/signing.md, and puts the archiver's new key in place of the old.

Promised (docs/archive.md): the archiver "rereads the profile and the key after any failure". What happens: only a
failed fetch rereads them. The old bearer key can still read, so each rise of the floor fails as not permitted, until
the archiver is restarted. With --control it is restarted. To keep nothing, this archiver has the operator's key.
"""

import os
import sys
import time

from operator_kit import Archiver, Bucket, Operator, verdict

OPTIONS = "--to s3://b/a --keep-days 0 --flush-ms 100"
bucket, desk = Bucket(), Operator(replicas=1).open()
archiver = Archiver(desk, OPTIONS)
archiver.reach("floor", desk.next_height())
desk.ask("member keys add 0 --signing --out operator.key")
os.replace("operator.key", desk.key(0))
height = int(desk.ask("policy require-signatures --approvals 0")["height"])
if "--control" in sys.argv:
    archiver.kill()
    archiver = Archiver(desk, OPTIONS)

deadline = time.time() + 40
while not (has_risen := desk.floor() > height) and time.time() < deadline:
    time.sleep(2)
verdict(not has_risen and f"the floor has stood for 40 s: {archiver.report()['floor_obstacle']}")
