# Verdict: holds (K18)
"""Two archivers run with --once, and the second less often. It has reported all that is past retention. The first then
takes a snapshot, and runs again once more blocks have left the retention.

Promised (archive.md): the floor passes what another archiver has reported. With --control the first takes no snapshot
in between.
"""

import os
import time
import uuid

from desk import PATIENT
from kestrel import Transfer
from old_payments_kit import CONTROL, Scheme
from operator_kit import Bucket, verdict

bucket, desk = Bucket(), Scheme(replicas=1, sets=["storage.retention_mib=1"]).open()
key = desk.home / "second.key"
desk.run(f"member keys add 0 --archiver --out {key} {PATIENT}")
first = f"archive --once --key {desk.keys / 'archiver.key'} --to s3://b/first"
second = f"archive --once --key {key} --to s3://b/second --keep-days 1000"
desk.run(first)
held = int(desk.next_height())
desk.run(first)
desk.run(second)
desk.run(second)
time.sleep(2)
desk.next_height()
desk.run(first + " --snapshot-seconds 1" * (not CONTROL))
with desk.client(1) as bank:
    for _ in range(6):
        bank.pay_batch([(uuid.uuid4(), Transfer(101, 102, 1, "", os.urandom(400))) for _ in range(500)])
said = desk.attempt(first)[1]
floor = desk.floor()
if floor > held:
    verdict("")
desk.run(f"{desk.raising_floor(held + 1)} --key {desk.keys / 'archiver.key'} {PATIENT}")
verdict(f"the floor stays at {floor}, although the gateway lets that key free block {held}: {said.splitlines()[-1]}")
