# Verdict: holds (reconciled)
"""JSON with a UUID is paid. A later `--recent` backup is restored, which keeps that payment but not its block. The hub
sends the same bytes again, and is told "It is unpaid".

Promised (docs/payment-ids.md): a repeat past retention is too old, and may have settled. With --control the backup is
whole.
"""

import shutil
import uuid

from after_recovery_kit import post
from files_kit import CONTROL, Office, verdict
from hub_kit import Hub, payment

office = Office(replicas=1).open()
hub, instruction = Hub(office, 1), payment("transfer", str(uuid.uuid4()), "100.00", 101, 201)
assert post(hub, instruction)[1] == "settled"
office.next_height()
office.run("backup --recent --out earlier")
office.next_height()
office.run("backup --out saved" + " --recent" * (not CONTROL))
hub.kill(), office.stop(0)
shutil.rmtree(office.data(0))
restore = f"restore saved --dir new --replicas 1 --base-port {office.port}" + " --shorten-history" * (not CONTROL)
office.run(office.giving_up(restore))
office.dir = office.home / "new"
shutil.copy(office.dir / "keys/operator.key", office.keys)
office.found(is_restored=True)
said = post(Hub(office, 1), instruction)[2]
assert office.gained(201) == 10_000
verdict("unpaid" in said and "a payment that the ledger has kept is called unpaid")
