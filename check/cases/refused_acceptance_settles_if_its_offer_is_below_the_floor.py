# Verdict: holds (reconciled)
"""An offer is open during a `--recent` backup. It is then rejected, its payer is told so, and a stray acceptance is
refused. The backup is restored, and the payee's hub sends the acceptance again.

Promised (docs/files.md): the acceptance of an offer that has been open since before a recovery is a conflict, until it
is sent with after-recovery. With --control the backup has the offer's block.
"""

import shutil

from after_recovery_kit import post
from files_kit import CONTROL, Office, verdict
from hub_kit import Hub, eventually, payment

office = Office(replicas=1).open()
payer, payee = Hub(office, 1), Hub(office, 2)
assert post(payer, payment("offer", "T-1", "100.00", 101, 201, lifetime_ms=600_000))[1] == "offered"
office.next_height()
office.run("backup --recent --out earlier")
office.next_height()
office.run("backup --out saved" + " --recent" * (not CONTROL))
accept = {"type": "accept", "id": "T-1", "payer": "1"}
assert post(payee, accept | {"type": "reject", "reason": "AC04"})[1] == "rejected"
assert eventually(lambda: any(it[0] == "outgoing.rejected" for it in payer.events()))
assert post(payee, accept)[1] != "settled"
payer.kill(), payee.kill(), office.stop(0)
shutil.rmtree(office.data(0))
restore = f"restore saved --dir new --replicas 1 --base-port {office.port}" + " --shorten-history" * (not CONTROL)
office.run(office.giving_up(restore))
office.dir = office.home / "new"
shutil.copy(office.dir / "keys/operator.key", office.keys)
office.found(is_restored=True)
office.run("floor show")
post(Hub(office, 2), accept)
verdict(office.gained(201) and "an acceptance that was refused before the restore has settled after it")
