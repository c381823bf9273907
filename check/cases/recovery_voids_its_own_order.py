# Verdict: holds (found)
"""An approver is replaced while one replica is down. The other two lose their disks. All get the new `approvers.toml`.

Promised: "One order serves for `recover` and `open`". What happens: the recovery loses the change, and each replica
writes the earlier approvers back into that file. They then refuse the order, and the cluster stays closed.
With --control the replica goes down after the change.
"""

import re
import shutil
import time

from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3, signed=True).open()
files = [site.dir / f"replica-{i}/approvers.toml" for i in range(3)]
site.next_height()
assert site.balance(0)
if not IS_CONTROL:
    site.stop(0)
for line in "member keys add 0 --role approver --out new-approver.key", "member keys revoke 0 5":
    before = files[1].read_text()
    site.order(line)
    until("the new approvers", lambda before=before: all(files[i].read_text() != before for i in site.running))
current = files[1].read_text()
site.stop(*site.running)
site.empty(1, 2)
shutil.copy(files[1], files[0])
site.start(0, 1, 2)

site.run(f"recover --dir {site.dir} --propose recover.json")
for key in site.dir / "approvers/approver-1.key", "new-approver.key":
    site.run(f"order approve recover.json --key {key}")
options = f"--dir {site.dir} --order recover.json"
height = until("a proposal", lambda: re.search(r"--continue-from (\d+)", site.cli("recover", *options.split())[1]))[1]
code, said = site.attempt(f"recover {options} --continue-from {height} --timeout 30")
time.sleep(3)
print(site.status().get("summary"))
opened, refusal = site.attempt(f"open {options} --with-key 0:5")
is_rewritten = files[1].read_text() != current
assert is_rewritten or code == opened == 0
verdict(
    code != 0 and "`recover` failed, although the cluster was recovered",
    opened != 0 and f"`open` refuses the order: {refusal.splitlines()[-1].strip()}",
)
