# Verdict: holds (found)
"""A recovery loses the admission of two observers. The operator admits each again, by the same commands.

What happens: the first command deletes the other observer's `signing.key`, and bans that key for ever, although nobody
has removed it. The second command is refused.
Cause: `update_files` (cli/src/member/roster_order.rs) takes every observer that the roster lacks for one that an order
has removed. With --control the surviving disk has the admissions.
"""

import re
import shutil

from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
site.pay(2, 1, 1)
if not IS_CONTROL:
    site.stop(2)
steps = []
for i in 7, 8:
    key = re.findall("[0-9a-f]{64}", site.run(f"key new-replica --out {i}.key"))[0]
    steps.append(f"observer add --port {site.port + 3 * i} --replica-key {key}")
    site.ask(steps[-1])
    shutil.move(f"{i}.key", site.dir / f"replica-{i}/signing.key")
assert all(site.balance(i) for i in site.running)
site.stop(*site.running)
site.empty(0, 1)
site.start(0, 1, 2)
site.run(f"recover --dir {site.dir} --continue-from {site.offered_height()} --without-observer 7,8")
site.run(f"open --dir {site.dir}")
site.ask(steps[0])
code, said = site.attempt(f"{steps[1]} --deadline-ms 60000")
verdict(
    not (site.dir / "replica-8/signing.key").exists() and "the key of an observer that nobody removed is deleted",
    code != 0 and " ".join(said.split()),
)
