# Verdict: holds (found)
"""A recovery from an old disk gives up a change of the voters. A disk of the given-up history is then restored.

Promised (docs/roster.md): `restore` works "with any of the cluster's profiles", and docs/backup.md has it warn of a
history that was given up. What happens: the new profile rejects the disk's own handover, and the disk is called
uncertified. With --control a backup of the same history is restored instead.
"""

import shutil
import signal
import sys

from operator_kit import Operator, verdict

desk = Operator(replicas=3).open()
desk.pay(0, 1, 1)
desk.stop(0)
saved = {it: it.read_bytes() for it in (desk.dir / "cluster.toml", desk.dir / "replica-0/signing.key")}
desk.run(f"observer add --host 127.0.0.1 --port {desk.port + 21}")
desk.start(7)
desk.run("roster change --promote 7 --drop 0 --timeout 60")
for seq in range(2, 50):
    desk.pay(1, seq, 1)
desk.run("backup --out backup")
desk.stop(1, 2, 7, how=signal.SIGTERM)
desk.reboot(0, 1, 2, 7)
shutil.copytree(desk.dir / "replica-1", "found")

# The operator's directory goes back to a copy from before the change.
for lost in desk.dir / "replica-7", desk.data(1), desk.data(2):
    shutil.rmtree(lost)
for file in list(desk.dir.rglob("*handovers")):
    file.unlink()
for file, contents in saved.items():
    file.write_bytes(contents)
    file.chmod(0o600)
desk.start(0, 1, 2)
desk.recover()
desk.stop(0, 1, 2)
source = "backup" if "--control" in sys.argv else "found/replica.toml"
code, said = desk.attempt(desk.giving_up(f"restore {source} --dir new --replicas 3"))
verdict(code and "not certified" in said and "a sound disk is called uncertified")
