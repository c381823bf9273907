# Verdict: holds (known)
"""The copying of an archive stops before its last object. The replicas' disks are lost, and the copy is restored.

Promised: data that was confirmed as saved is never lost. The whole archive is listed beside the profile.
What happens: `restore` exits with 0, and founds a ledger without the last payment. To refuse is right.
With --control the copy is whole.
"""

import json
import shutil

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1).open()
(site.home / "archive").mkdir()
for seq in 1, 2:
    assert (paid := site.pay(0, seq, 777))["verdict"] == "settled"
    site.run(f"archive --once --key {site.keys}/archiver.key --to archive")
    if seq == 1 + IS_CONTROL:
        shutil.copytree("archive", "copy")
site.stop(0)
site.empty(0)
end = json.loads(site.run("audit copy --json"))["height"]
code, said = site.attempt(f"restore copy --dir new --replicas 1 --lost 0,1,2 --ends-at {end}")
if code:
    assert not IS_CONTROL and "holds later requests" in said
    site.run(f"restore copy --dir given-up --replicas 1 --give-up-after {end}")
    site.run(site.ending("restore copy archive --dir whole --replicas 1"))
verdict(code == 0 and end < int(paid["height"]) and f"the restore gave up the payment at height {paid['height']}")
