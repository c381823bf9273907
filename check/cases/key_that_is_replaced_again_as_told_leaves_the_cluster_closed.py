# Verdict: holds (found)
"""A recovery loses the key that holds its order. The operator does as told, and replaces the older key with it again.

Promised (`recover`, and docs/signing.md): "replace it again before you open". What happens: the replicas stay closed
to all but the older key, which is now revoked. `open` finds the holder in force, so it does not close them to that,
and cannot repeat a lost revocation. No key can act, and no run opens the cluster.
With --control the operator leaves the older key in force.
"""

import re
import time

from desk import PATIENT
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3, signed=True).open()


def replace_the_key():
    site.order("member keys add 0 --out new.key")
    site.run(f"order submit {site.approved('member keys revoke 0 1')} {PATIENT}")


site.next_height()
assert site.balance(0)
site.stop(0)
replace_the_key()
site.ask("member keys revoke 1 1 --key new.key")
time.sleep(3)
site.stop(1, 2)
site.empty(1, 2)
site.start(0, 1, 2)
options = f"--dir {site.dir} --key new.key"
options += f" --order {site.approved(f'recover {options}')} --timeout 15"
found = until("a proposal", lambda: re.search(r"--continue-from \d+", site.cli("recover", *options.split())[1]))[0]
print(site.run(f"recover {options} {found}"))
if not IS_CONTROL:
    replace_the_key()
if site.attempt(f"open {options}")[0] == 0:
    verdict()
site.attempt(f"recover {options} {found}")
site.key(0).write_text((site.home / "new.key").read_text())
can_act = site.attempt("member keys revoke 1 1 --deadline-ms 5000")[0] == 0
verdict(site.attempt(f"open {options}")[0] != 0 and not can_act and "no key can act on the cluster or open it")
