# Verdict: holds (found)
"""The operator replaces its key while one replica is down. The other two lose their data, but keep their settings.

Promised (docs/runbooks.md): after `recover` the cluster serves the operator, who revokes and freezes before `open`.
What happens: `revoked-keys.toml` bars the old key, and the recovered ledger lacks the new one. So the closed cluster
honours no full key, and `open` cannot repeat a lost revocation. With --control the operator keeps its key.
"""

import re
import time

from desk import PATIENT
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3, signed=True).open()
site.next_height()
assert site.balance(0)
site.stop(0)
site.order("member keys add 0 --out new.key")
if not IS_CONTROL:
    site.run(f"order submit {site.approved('member keys revoke 0 1')} --key new.key {PATIENT}")
site.ask("member keys revoke 1 1 --key new.key")
time.sleep(3)
site.stop(1, 2)
site.empty(1, 2)
site.start(0, 1, 2)

for key in site.key(0), "new.key":
    options = f"--dir {site.dir} --key {key}"
    options += f" --order {site.approved(f'recover {options}')}"
    found = until(
        "a proposal",
        lambda it=options: re.search(r"--continue-from \d+|has been revoked", site.cli("recover", *it.split())[1]),
    )[0]
    print(key, found)
    if found.startswith("--"):
        break
print(site.run(f"recover {options} {found}"))
can_act = site.attempt(f"member keys revoke 1 1 --key {key} --deadline-ms 10000")[0] == 0
can_act |= site.attempt("member keys revoke 1 1 --deadline-ms 5000")[0] == 0
site.run(f"open {options} --with-key 0:1")
has_paid = site.attempt(f"transfer --from 101 --to 201 --amount 777 {PATIENT}", 1)[0] == 0
verdict(not can_act and "the closed cluster honours no key of the operator's", has_paid and "a revoked key paid")
