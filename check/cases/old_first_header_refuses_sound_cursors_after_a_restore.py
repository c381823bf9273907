# Verdict: holds (found)
"""A migrated ledger is restored, and replica 0 is copied over its old directory, as docs/backup.md says in step 3.

Promised: only a cursor from above the backup's height is refused, and every replica accepts the same cursors. What
happens: the migration's genesis.snapshot.first-header stays on the old machine, and is taken for the new cluster's
genesis. That replica calls every saved cursor invalid. With --control all three are on new machines.
"""

import shutil

from disks_kit import CONTROL, OLD, Site, transfer, verdict

site = Site(OLD).found()
site.send(1, {"transfer": transfer(101, 205, 1)})
site.migrate()
assert site.ready(*site.all)
site.send(1, {"transfer": transfer(101, 205, 2)})
feed = "/v1/feed?cursor.height={height}&cursor.index={index}".format(**site.api(0, "/v1/feed", member=2)["next"])
site.send(1, {"transfer": transfer(101, 205, 3)})
site.run("backup", "--out", site.home / "backup")
machine = site.dir / "replica-0"
site.restore(site.home / "backup")
if not CONTROL:
    (machine / "data").rename(machine / "old-data")
    shutil.copytree(site.dir / "replica-0", machine, dirs_exist_ok=True)
    shutil.rmtree(site.dir / "replica-0")
    machine.rename(site.dir / "replica-0")
site.found(is_restored=True)
answers = [site.api(i, feed, member=2) for i in site.all]
assert answers[1].get("entries"), answers
verdict("code" in answers[0] and f"the replica on an old machine refuses a cursor that the others take: {answers[0]}")
