# Verdict: holds (found)
"""Other programs' small files use up the inodes of the three data disks, which have 2 GiB free.

Promised (docs/runbooks.md): such a disk is nearly full, members are refused until there is room, and a replica "starts
with not one byte or inode free". The status once stayed healthy, all replicas exited at the next snapshot, and none
could start again.
"""

import contextlib
import itertools
import urllib.request

from operator_kit import Operator, until, verdict
from outside_kit import sh

desk = Operator(replicas=3)
disks = [desk.data(i).parent / "disk" for i in range(3)]
for disk in disks:
    disk.mkdir()
    sh(f"mount -t tmpfs -o size=2g,nr_inodes=200,mode=700 tmpfs {disk}")
desk.sets.append('data_dir="disk/data"')
desk.open().pay(0, 1, 1)
until("health", lambda: desk.status().get("health") == "healthy")
names = (f"other-{nth}" for nth in itertools.count())


def use_up_inodes():
    for disk in disks:
        with contextlib.suppress(OSError):
            while True:
                (disk / next(names)).touch()


def await_refusal():
    until("the refusal", lambda: "too few disks have room" in desk.status().get("summary", ""))
    assert any("inodes" in it for it in desk.status()["advice"])


use_up_inodes()
await_refusal()
metrics = urllib.request.urlopen(f"http://127.0.0.1:{desk.client_port(0) + 1}/metrics").read().decode()
assert "kestrel_disk_inodes 200" in metrics and "kestrel_disk_free_inodes " in metrics
desk.stop(0, 1, 2)
use_up_inodes()
desk.start(0, 1, 2)
await_refusal()
for disk in disks:
    for other in disk.glob("other-*"):
        other.unlink()
until("health", lambda: desk.status().get("health") == "healthy")
assert desk.pay(0, 2, 1)["verdict"]
codes = [desk.running[i].poll() for i in range(3)]
desk.stop(0, 1, 2)
sh("umount " + " ".join(map(str, disks)))
verdict(any(codes) and f"the replicas exited with {codes}")
