# Verdict: holds (found)
"""One order grows five voters to seven, and then revokes a key. Two released voters' disks hang at the closing block.

Hoped for: the command lists each settled revocation beside its profile, so that a recovery can repeat it.
What happens: the wait for the growth fails first, and the key is not listed. With --control no disk hangs.
"""

import json
from pathlib import Path

from core_kit import await_healthy
from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=5, signed=True).open()
hang, in_roster = site.home / "hang", f"127.0.0.1:{site.client_port(7)}"
site.stop(3, 4)
site.start(3, 4, env={"LD_PRELOAD": site.shim("hang_at_text"), "HANG_FILE": str(hang), "HANG_TEXT": in_roster})
site.admit(7, 8, 9, 10)
await_healthy(site, range(5))
site.run("roster change --promote 7,8,9,10 --release 3,4 --timeout 60 --propose order.json")
order = json.loads(Path("order.json").read_text())
order["requests"].append({"seq": "2", "admin": {"revoke_key": {"member": "2", "key": 1}}})
Path("order.json").write_text(json.dumps(order))
for approver in 1, 3:
    site.run(f"order approve order.json --key {site.dir}/approvers/approver-{approver}.key")
if not IS_CONTROL:
    hang.touch()
code, said = site.attempt(f"order submit order.json {PATIENT}")
assert code == 0 or "could undo" in said
verdict(not (site.dir / "revocations").exists() and "a settled revocation is not listed")
