# Verdict: holds (old-payments)
"""`export --follow` needs blocks from below the floor, and the archive's bucket answers 503 for a while.

Promised (export.md): with --follow it goes on for as long as it is left running, as it does while no replica answers.
"""

import json
import subprocess

from cluster import KESTREL
from old_payments_kit import Scheme
from operator_kit import Bucket, until, verdict

ARCHIVE = "s3://b/archive"
bucket, desk = Bucket(), Scheme(replicas=1).open()
paid = desk.pay_singly(3)
desk.expire_all(ARCHIVE)
desk.await_floor(paid[-1][1], 0)
until("the blocks to go", lambda: desk.next_height() and "left out" in desk.attempt("export")[1], pause_s=0.5)

bucket.fault = lambda *_: 503
rows, notes = desk.home / "rows", desk.home / "notes"
command = [KESTREL, "export", "--follow", "--archive", ARCHIVE, "--profile", desk.dir / "cluster.toml"]
with rows.open("w") as out, notes.open("w") as err:
    export = subprocess.Popen([*command, "--key", desk.key(0)], stdout=out, stderr=err)
until("a failure", lambda: "503" in notes.read_text())
bucket.fault = lambda *_: None
until("the rows", lambda: export.poll() is not None or paid[-1][0] in rows.read_text())
code = export.poll()
export.kill()
ids = [json.loads(it).get("payment_id") for it in rows.read_text().splitlines(keepends=True) if it.endswith("\n")]
verdict((code is not None or ids[:3] != [id for id, _ in paid]) and f"the export ends with {code}, and has {ids}")
