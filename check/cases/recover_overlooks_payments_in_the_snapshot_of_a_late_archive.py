# Verdict: holds (found)
"""Replica 0 is down while payments settle. The floor is raised over a backup, and an archiver is then started, which
begins at the floor. No member pays meanwhile. The other two disks are lost, and the operator recovers, naming the
archive.

Promised (runbooks.md): `recover` reports that "the archive holds more", and gives that up only with --without-archive.
With --control the floor is not raised, so the archive has the payments' blocks too.
"""

import shutil
import signal
import sys
import uuid

from kestrel import Client, Profile, Transfer
from operator_kit import Operator, until, verdict

desk = Operator(replicas=3, sets=["storage.snapshot_interval_blocks=4", "storage.retention_mib=1"]).open()
desk.stop(0, how=signal.SIGTERM)
with Client(Profile.load(desk.dir / "cluster.toml"), desk.key(1).read_text(), deadline_s=60) as payer:
    ends = payer.pay_batch([(uuid.uuid4(), Transfer(101, 201, 7, "", bytes(2000))) for _ in range(111)])
assert all(it.settled for it in ends)
paid = max(it.place.height for it in ends)


def idle_until(height):
    """Restarts add empty blocks, as an idle ledger does each minute."""
    while desk.newest_height() < height:
        desk.stop(1, how=signal.SIGTERM)
        desk.start(1)
        assert desk.ready(1, 2)


idle_until(paid + 12)
desk.run("backup --out backup")
if "--control" not in sys.argv:
    desk.run(f"floor raise --to {paid + 1} --kept-in backup")
idle_until(paid + 30)
desk.attempt(f"archive --once --key {desk.keys}/archiver.key --to archive")
assert "100000777" in desk.run("archive statement 201 --from archive --json")
desk.stop(1, 2)
for lost in desk.data(1), desk.data(2), desk.home / "backup":
    shutil.rmtree(lost)
desk.start(0, 1, 2)

recover = ["recover", "--dir", desk.dir, "--archive", "archive"]
said = until("a proposal", lambda: "--continue-from" in (it := desk.cli(*recover)[1]) and it)
print(said)
if "MORE THAN THIS RECOVERY" in said:
    verdict("")
desk.recover("--archive", "archive")
verdict(
    desk.gained(201) != 777
    and "recover read the archive, reported nothing, and dropped 111 payments that it could restore"
)
