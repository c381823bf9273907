# Verdict: holds (found)
"""Release 0.1.0 let its oldest blocks expire. The ledger is migrated and later restored, and one disk is replaced.

docs/payment-ids.md: too old means that "the history that could hold the id is past retention", and no block of 0.1.0
can. The other gateways pay new ids. The rebuilt one calls them too old until it restarts, since it looks for blocks of
the first rules only at its start. With --control it keeps its disk.
"""

import os
import shutil

from disks_kit import CONTROL, OLD, Site, verdict, wait_for

site = Site(OLD, sets=["storage.retention_mib=1", "storage.snapshot_interval_blocks=32"]).found()
os.chdir(site.home)
site.pay_up_to(100)
site.expire_through(10, *site.all)
site.migrate()
assert site.ready(*site.all)
site.pay_by_id(1)
site.run("backup", "--out", "backup")
site.restore("backup")
site.reboot(*site.all)
site.sets.append("execution.trial_rules=true")
site.found(is_restored=True)
site.activate_the_trial_rules()
site.stop(1)
if not CONTROL:
    shutil.rmtree(site.data(1))
site.start(1)
site.fill_the_table_of_ids()
wait_for(lambda: site.status().get("health") == "healthy", "the cluster is healthy")
ends = [site.pay_by_id(1, at)["answers"][0]["verdict"] for at in site.all]
verdict("too_old" in ends and f"the gateways of a healthy cluster answer new ids with {ends}")
