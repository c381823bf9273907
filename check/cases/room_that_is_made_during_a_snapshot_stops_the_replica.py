# Verdict: holds (found)
"""Three slow disks are nearly full. The operator raises the floor, which brings a snapshot that is too large. As that
is being written, the operator grows the disks, which is the runbook's first remedy.

Promised (docs/runbooks.md): a replica exits with 74 if a write fails, and on full disks the operator's commands go on.
What happens: no write fails, and every replica exits with 74, "no storage space", on a disk with hundreds of MiB free.
Cause: `SnapshotWorker::save` (node/src/snapshots/mod.rs) caps a snapshot that begins on a short disk. The cap stays
when the room becomes ample, and `is_out_of_room` then takes its error for a failure of the disk.
With --control the disks are grown after the snapshot has been given up.
"""

import atexit
import os
import shutil
import subprocess
import time
import uuid

from kestrel import Client, Profile, Transfer
from known_kit import IS_CONTROL, Site, until, verdict

ALL = range(3)
site = Site(replicas=3, sets=["storage.snapshot_interval_blocks=1000000"])
for i in ALL:
    site.data(i).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m,mode=700", "tmpfs", site.data(i)], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", site.data(i)])
slow = site.home / "slow"
site.start(*ALL, env={"LD_PRELOAD": site.shim("slow_snapshot_sync"), "SLOW_SNAPSHOT": str(slow)})
site.bootstrap()


def leave_free(mib: int) -> None:
    for i in ALL:
        found = os.statvfs(site.data(i))
        size = (found.f_blocks - found.f_bfree) * found.f_frsize + (mib << 20)
        subprocess.run(["mount", "-o", f"remount,size={size}", site.data(i)], check=True)


def have_logged(text: str) -> bool:
    return all(text in (site.home / f"{i}.log").read_text() for i in ALL)


# The table of ids makes the next snapshot large.
with Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), deadline_s=60) as bank:
    for _ in range(200):
        bank.pay_batch([(uuid.uuid4(), Transfer(101, 201, 2)) for _ in range(1000)])


def used_bytes() -> int:
    return sum(shutil.disk_usage(site.data(i)).used for i in ALL)


def is_at_rest() -> bool:
    before = used_bytes()
    time.sleep(2)
    return used_bytes() == before


# A search waits for the history, so no replica owes any writes when its disk is measured.
for i in ALL:
    site.api(i, "/v1/payments?reference=none")
until("idle disks", is_at_rest)
leave_free(6)
until("short disks", lambda: have_logged("room=Low"))
slow.touch()
site.raise_floor()
until("the snapshots", lambda: all((site.data(i) / "snapshot-saving.draft").exists() for i in ALL), pause_s=0.01)
if IS_CONTROL:
    slow.unlink()
    until("their end", lambda: have_logged("gave up a snapshot"))
leave_free(400)
time.sleep(2)  # The worker reviews the room at a tick, so one should be waiting when the sync ends.
slow.unlink(missing_ok=True)
until("room", lambda: have_logged("room=Ample"))


def has_ended(i: int) -> bool:
    return site.running[i].poll() is not None or not (site.data(i) / "snapshot-saving.draft").exists()


until("the end of the snapshots", lambda: all(map(has_ended, ALL)))
stopped = [i for i in ALL if site.running[i].poll() is not None]
print(*(site.last_words(i)[:60] for i in stopped), sep="\n")
verdict(stopped and f"the replicas {stopped} have stopped for want of space, with 400 MiB free")
