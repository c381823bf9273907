# Verdict: holds (known)
"""Approvals are required. An order revokes a leaked key of the operator's, and a recovery loses that block.

Hoped for: the key is revoked again before the cluster opens, as a member's is. What happens: `open` only names it, and
the key reads the members' accounts. With --control the recovery keeps the block.
"""

import re

from desk import PATIENT
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3, signed=True).open()
site.order("member keys add 0 --role daily --out leaked.key")
revoke = f"member keys revoke 0 {site.run('key show leaked.key').split()[2]}"
if IS_CONTROL:
    site.order(revoke)
assert site.api(2, f"/v1/accounts/101?token={site.next_height()}")["account"]
site.stop(2, how=15)
if not IS_CONTROL:
    site.order(revoke)
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)

until("a proposal", lambda: site.attempt(f"recover --dir {site.dir} --propose recover.json")[0] == 0)
for approver in 1, 3:
    site.run(f"order approve recover.json --key {site.dir}/approvers/approver-{approver}.key")
options = f"--dir {site.dir} --order recover.json"
height = until("a plan", lambda: re.search(r"--continue-from (\d+)", site.cli("recover", *options.split())[1]))[1]
site.run(f"recover {options} --continue-from {height}")
if (opening := site.attempt(f"open {options}"))[0]:
    assert revoke in opening[1] and site.attempt("balance 201 --key leaked.key --deadline-ms 2000")[0] != 0
    site.order(revoke)
    site.run(f"open {options}")
site.next_height()
assert site.ready(0, 1, 2)
code, _ = site.attempt(f"balance 201 --key leaked.key {PATIENT}")
verdict(code == 0 and "a key of the operator's that an order revoked reads a member's account")
