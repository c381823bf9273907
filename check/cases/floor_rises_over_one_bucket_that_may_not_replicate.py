# Verdict: holds (known)
"""An archive's only copy is in a store that is not Amazon's, and may be one disk.

Promised (docs/archive.md): the floor rises only once the operator has stated that the store replicates, and the
archiver says what holds it. It also says so if the replicas' settings keep more than it is told to.
"""

import os

from operator_kit import Bucket, Operator, verdict

bucket, desk = Bucket(), Operator(replicas=1).open()
del os.environ["KESTREL_STORE_REPLICATES"]
paid = int(desk.next_height())
archive = "archive --once --to s3://b/a --keep-days 0"
code, said = desk.attempt(archive)
if desk.floor() > paid:
    verdict("the floor has passed a payment whose only copy may be on one disk")
assert code == 1 and "--store-replicates" in said
archive += " --store-replicates"
assert "Set storage.retention_days" in desk.run(f"{archive} --key {desk.keys}/archiver.key", exits=1)
assert desk.floor() <= paid
desk.run(archive)
assert desk.floor() > paid
verdict(None)
