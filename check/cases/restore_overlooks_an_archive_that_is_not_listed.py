# Verdict: holds (found)
"""The archiver runs on a machine of its own, so no list beside the profile names its archive. A payment follows the
last backup, and is archived. The disks are lost, and the backup is restored.

Promised (docs/backup.md): the backup shows that an archive exists, and `restore` refuses until that is named or given
up. The restored cluster has no archive, and `status` says so.
"""

import shutil

from known_kit import until, verdict
from operator_kit import Operator

desk = Operator(replicas=1).open()
until("the warning", lambda: "shows no archiver" in desk.run(f"status --dir {desk.dir}"))
(desk.home / "elsewhere").mkdir()
archive = f"--to archive --profile {shutil.copy(desk.dir / 'cluster.toml', 'elsewhere')}"
desk.archive_once(archive)
until("the mark", lambda: desk.status()["is_archived"])
assert "archiver" not in desk.run(f"status --dir {desk.dir}")
desk.run("backup --out before")
assert desk.pay(0, 1, 777)["verdict"] == "settled"
desk.run("backup --out after")
desk.archive_once(archive)
desk.stop(0)
shutil.rmtree(desk.data(0))

code, said = desk.attempt(restore := "restore before --dir new --replicas 1 --lost 0")
if code == 0:
    verdict("the restore gave up a payment that the archive holds")
assert "name it with --archive" in said
assert "holds later requests" in desk.run(f"{restore} --archive archive", exits=1)
assert "may hold later requests" in desk.run(f"{restore} --archive elsewhere", exits=1)
desk.run("restore after --dir whole --replicas 1 --lost 0 --archive archive")
assert "--archive" in desk.restore("before")["gave_up"][-1]

until("the report", lambda: desk.status()["is_archived"] is False)
desk.run("backup --out restored")
desk.stop(0)
desk.run("restore restored --dir again --replicas 1")
verdict()
