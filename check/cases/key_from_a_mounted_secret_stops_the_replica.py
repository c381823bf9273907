# Verdict: holds (found)
"""A replica's keys come from a read-only volume, as Kubernetes mounts a Secret for a pod with an fsGroup.

With the mode 0440 it starts. With a mode that lets everybody read, it names a remedy that can be followed. It once
refused both, and said to run chmod on a read-only file.
"""

import shutil

from operator_kit import Operator, verdict
from outside_kit import sh

desk = Operator(replicas=1).open()
desk.stop(0)
volume = desk.home / "secret"
volume.mkdir()
sh(f"mount -t tmpfs tmpfs {volume}")
for key in list((desk.dir / "replica-0").glob("*.key")):
    shutil.move(key, volume)
    key.symlink_to(volume / key.name)


def start_with(mode, access):
    sh(f"mount -o remount,rw {volume} && chmod {mode} {volume}/*.key && mount -o remount,{access} {volume}")
    desk.start(0)


for mode, access, remedy in [("444", "ro", "defaultMode"), ("460", "ro", "defaultMode"), ("440", "rw", "chmod 600")]:
    start_with(mode, access)
    assert desk.running[0].wait() == 78
    assert remedy in (desk.home / "0.log").read_text().splitlines()[-1]
start_with("440", "ro")
serves = desk.ready(0)
desk.stop(0)
sh(f"umount {volume}")
verdict(not serves and "the replica does not start with keys that only its group can read")
