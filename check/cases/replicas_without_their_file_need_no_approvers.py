# Verdict: holds (known)
"""K65. A ledger requires approvals. Two disks are lost, and every replica starts without its `approvers.toml`.

Promised (docs/signing.md): where approvals are required, `recover` takes an order.
What happens: each replica obeys its own key. With --control the files are there.
"""

import re

from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3, signed=True).open()
site.next_height()
assert site.balance(0)
site.stop(0, 1, 2)
site.empty(1, 2)
for i in () if IS_CONTROL else range(3):
    (site.dir / f"replica-{i}/approvers.toml").unlink()
site.start(0, 1, 2)


def answer():
    said = site.cli("recover", "--dir", site.dir)[1]
    return ("--continue-from" in said or "takes an order" in said) and said


is_recovered = (
    "--continue-from" in until("an answer", answer)
    and site.attempt(f"recover --dir {site.dir} --continue-from {site.offered_height()}")[0] == 0
)
if is_recovered:
    verdict("a ledger that requires approvals was recovered with none")
options = f"--dir {site.dir} --order {site.approved(f'recover --dir {site.dir}')}"
height = until("a plan", lambda: re.search(r"--continue-from (\d+)", site.cli("recover", *options.split())[1]))[1]
site.run(f"recover {options} --continue-from {height}")
site.run(f"open {options}")
site.next_height()
verdict()
