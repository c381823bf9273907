# Verdict: holds (found)
"""The floor rises, as the archiver has it do each minute, just after a full backup has fixed its last block and while
it copies its first pages. The backup succeeds and calls itself whole. The cluster is then lost, and the backup is
restored.

Promised (backup.md): a backup has the newest snapshot and the history, and only a `--recent` one or a lone increment
needs `--shorten-history`. With --control the floor rises just before the backup begins.
"""

import json
import signal
import uuid

from kestrel import Client, Profile, Transfer
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=1, sets=["storage.snapshot_interval_blocks=20"]).open()
with Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), deadline_s=60) as payer:
    for _ in range(200):
        payer.pay_batch([(uuid.uuid4(), Transfer(101, 201, 1, "", bytes(2000))) for _ in range(100)], since=1)
floor = site.newest_height() * 3 // 4
if IS_CONTROL:
    site.raise_floor(floor)
backup = site.spawn("backup --out backup --json")
# It writes this file once it has its last header. The pause stands for the first pages of a large history.
until("the backup's end", (site.home / "backup/blocks").exists, pause_s=0.0005)
backup.send_signal(signal.SIGSTOP)
if not IS_CONTROL:
    site.raise_floor(floor)
backup.send_signal(signal.SIGCONT)
code, said = site.finish(backup)
assert code == 0 and json.loads(said)["whole"]
site.stop(0)
code, said = site.attempt(site.giving_up("restore backup --dir new --replicas 1"))
verdict(code and f"a full backup that was called whole is refused: {said}")
