# Verdict: holds (disks)
"""Under 0.1.0, replica 2 was down for longer than the others' retention, so it has the last copy of the oldest blocks.

What happens: the migration keeps those blocks as files, but no replica serves them, and a backup leaves them out.
The operator follows the advice of `status`. With --control the others keep everything.
"""

import re

from disks_kit import CONTROL, OLD, Site, transfer, verdict
from operator_kit import until

MARK = "the-first-payment"
site = Site(OLD, sets=["storage.snapshot_interval_blocks=100"])
site.start(0, 1, sets=[] if CONTROL else ["storage.retention_mib=1"])
site.start(2)
site.run("bootstrap", "--dir", site.dir)
site.send(1, {"transfer": transfer(101, 205, 1, MARK)})
site.pay_up_to(420)
site.pay_until(lambda: not list(site.dir.glob(f"*/data/log-{0:020}")), "the logs have dropped the first payment")
# Replica 2 stops half way between two snapshots.
stops_at = int(site.api(2, "/v1/accounts/101")["height"]) // 100 * 100 + 150
site.pay_up_to(stops_at)
site.api(2, "/v1/accounts/101")
site.stop(2)
site.pay_up_to(stops_at + 170)
if not CONTROL:
    site.expire_through(stops_at + 30, 0, 1)
site.stop(0, 1)

plan, refusal = site.plan()
assert plan, refusal
site.apply(plan)
assert site.holders(2, MARK)
site.start(*site.all)
assert site.ready(*site.all)
# No block of 0.1.0 has a payment id, so the hole must not stall a search for one.
site.run("transfer", "--from", 101, "--to", 205, "--amount", 1, "--deadline-ms", 60_000, member=1)
backup = site.home / "backup"
site.run("backup", "--accept-missing", "--out", backup)
is_saved = any(MARK.encode() in it.read_bytes() for it in backup.iterdir())
if is_saved and not CONTROL:
    advice = until("the advice", lambda: re.search("`kestrel (floor raise .*?)`", str(site.status().get("advice"))))
    site.run(*advice[1].replace("BACKUP", str(backup)).split())
    until("a healthy cluster", lambda: site.status().get("health") == "healthy")
verdict(not is_saved and "the backup lacks a payment that replica 2 still has on its disk")
