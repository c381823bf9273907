"""Replica 2 is down, and the floor rises past it. Replica 0 restarts on a full disk, and replica 1 then dies."""

import atexit
import subprocess

from known_kit import IS_CONTROL, Site, transfer, until
from operator_kit import comes_true

LINK = {"transfers": [transfer(101, 205, 1, reference="r" * 64)] * 16}


def lose_the_majority(*, does_snapshot_fit: bool) -> Site:
    """No replica has saved the floor's snapshot by then. Afterwards space is freed, and replica 2 comes back."""
    # The retention only makes the segments small, as no archiver runs.
    site = Site(replicas=3, sets=["storage.retention_mib=1", "storage.snapshot_interval_blocks=10"])
    disk, slow = site.data(0), site.home / "slow"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m,mode=700", "tmpfs", disk], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", disk])
    slowly = {"LD_PRELOAD": site.shim("slow_snapshot"), "SLOW_SNAPSHOT": str(slow)}
    site.start(0, 1, env=slowly)
    site.start(2)
    site.bootstrap()
    site.stop(2)
    for nth in range(40):
        requests = [{"seq": str(160 * nth + k), "linked": LINK} for k in range(160)]
        assert "answers" in site.api(0, "/v1/batches", {"client": "1", "requests": requests})
    until(
        "a snapshot",
        lambda: site.balance(0) and any(int(it.name.split("-")[-1]) >= 40 for it in disk.glob("snapshot-*[0-9]")),
    )
    slow.touch()
    site.raise_floor(floor := site.next_height())
    until("the floor", lambda: site.api(0, "/v1/feed?from_earliest=true", member=3)["next"]["height"] == floor)
    site.stop(0)
    print("before:", *sorted(it.name for it in disk.iterdir()))
    oldest = min(disk.glob("history-*.blocks"))
    (disk / "other").mkdir()
    if not IS_CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/other/filler", "bs=1M", "count=600"], capture_output=True)
    site.start(0, env=slowly if does_snapshot_fit or IS_CONTROL else slowly | {"SNAPSHOT_DOES_NOT_FIT": "1"})
    if does_snapshot_fit or IS_CONTROL:
        assert site.ready(0, 1)
        comes_true(lambda: not oldest.exists(), 5)
    else:
        until("the deletion", lambda: not oldest.exists())
    site.stop(1)
    (disk / "other/filler").unlink(missing_ok=True)
    slow.unlink()
    assert site.running[0].poll() is None, site.last_words(0)
    site.start(2)
    return site


def settles(site: Site, seconds: int) -> bool:
    """Whether a payment settles in that time."""
    code, _ = site.attempt(f"transfer --from 101 --to 205 --amount 1 --deadline-ms {seconds}000", 1)
    print(site.status().get("summary"), *(site.home / "2.log").read_text().splitlines()[-3:], sep="\n")
    return code == 0
