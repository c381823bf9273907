# Verdict: holds (found)
"""Monday's backup is taken, and payments settle. The disks fill, so the operator takes another backup and raises the
floor over it, as the runbook says. A replica is rebuilt, and no member pays meanwhile. Then the two other disks are
lost, with the second backup, and the operator restores Monday's. The rebuilt disk lies beside the profile, and has the
payments in its state.

Promised (backup.md): `restore` refuses if an old disk beside the profile holds later requests, and only --give-up-after
overrides that. With --control the floor is not raised.
"""

import shutil
import signal
import sys
import uuid

from kestrel import Client, Profile, Transfer
from operator_kit import Operator, until, verdict

CONTROL = "--control" in sys.argv
desk = Operator(replicas=3, sets=["storage.snapshot_interval_blocks=4", "storage.retention_mib=1"]).open()
desk.run("backup --out monday")
# They fill a segment, which the retention makes small, so that the floor can delete them.
with Client(Profile.load(desk.dir / "cluster.toml"), desk.key(1).read_text(), deadline_s=60) as payer:
    ends = payer.pay_batch([(uuid.uuid4(), Transfer(101, 201, 7, "", bytes(2000))) for _ in range(111)])
assert all(it.settled for it in ends)
paid = max(it.place.height for it in ends)
desk.run("backup --out tuesday")
# Restarts add empty blocks, as an idle ledger does each minute, so that a snapshot follows the payment.
while desk.newest_height() < paid + 12:
    for i in range(3):
        desk.stop(i, how=signal.SIGTERM)
        desk.start(i)
        assert desk.ready(i)
if not CONTROL:
    desk.run(f"floor raise --to {paid + 1} --kept-in tuesday")
while desk.newest_height() < paid + 30:
    for i in range(3):
        desk.stop(i, how=signal.SIGTERM)
        desk.start(i)
        assert desk.ready(i)
desk.stop(2)
shutil.rmtree(desk.data(2))
desk.start(2)
assert desk.ready(2)
until("a healthy cluster", lambda: desk.status().get("health") == "healthy")
assert int(desk.api(2, "/v1/accounts/201", member=2)["account"]["balance"]) == 100_000_777
desk.stop(0, 1, 2, how=signal.SIGTERM)
for lost in desk.data(0), desk.data(1), desk.home / "tuesday":
    shutil.rmtree(lost)

code, said = desk.cli("restore", "monday", "--lost", "0,1", "--dir", "new", "--replicas", 3, "--base-port", desk.port)
print(code, said)
if code:
    assert "later requests" in said
    verdict("")
for key in desk.keys.glob("member-*.key"):
    shutil.copy(key, desk.home / "new/keys")
desk.reboot(0, 1, 2)
desk.dir, desk.keys = desk.home / "new", desk.home / "new/keys"
desk.found(is_restored=True)
claim = next(it for it in said.splitlines() if it.startswith("No later request"))
verdict(
    desk.gained(201) != 777
    and f"restore exits with 0 and drops 111 acknowledged payments that the disk has. It says: {claim}"
)
