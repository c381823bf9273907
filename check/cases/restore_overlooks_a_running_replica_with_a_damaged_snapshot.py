# Verdict: holds (found)
"""A backup is taken, and 20,000 payments are then acknowledged. Two disks are lost. On the third, the snapshots are
damaged, but every block is sound. That replica runs on its own machine. The operator restores the backup.

Promised (backup.md): `restore` refuses if "a running replica holds later requests, or cannot be read". With --control
the snapshots are sound. Either way the runbook's `salvage` and `recover` then show that the survivor held every
payment.
"""

import signal
import uuid

from kestrel import Client, Profile, Transfer
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3, sets=["storage.snapshot_interval_blocks=20"])
site.start(0, 1, 2, host="b")
site.bootstrap()
site.run("backup --out backup")
with Client(Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), deadline_s=60) as payer:
    for _ in range(200):
        ends = payer.pay_batch([(uuid.uuid4(), Transfer(101, 201, 1, "", bytes(2000))) for _ in range(100)])
        assert all(it.settled for it in ends)
site.balance(0)
site.stop(0, 1, 2, how=signal.SIGTERM)
for path in [] if IS_CONTROL else site.data(0, "b").glob("snapshot*"):
    with open(path, "r+b") as file:
        file.write(bytes(4096))
config = site.dir / "replica-0/replica.toml"
site.start(0, host="b")
print(until("the survivor", lambda: "stalled" in (it := site.cli("status", "--config", config)[1]) and it))

code, said = site.cli("restore", "backup", "--lost", "1,2", "--dir", "new", "--replicas", 3)
print(code, said)
assert code == 0 or "later requests" in said

site.stop(0, how=signal.SIGTERM)
site.attempt(f'salvage --config {config} --set data_dir="data-b" --set witness_dir="{site.memory}/b0"')
site.start(0, host="b")
site.start(1, 2, host="c")
site.recover()
assert site.gained(201) == 20_000
claim = [it for it in said.splitlines() if it.startswith("No later request")]
verdict(
    code == 0 and f"restore exits with 0 and drops 20,000 acknowledged payments that `recover` keeps. It says: {claim}"
)
