# Verdict: holds (found)
"""The operator revokes its leaked daily key, and `revocations` lists it. A recovery loses that block.

Promised (CHANGELOG.md): "`open` repeats the revocations that are known to be lost". What happens: `recover` drops the
operator's entries, so neither it nor `open` says that the key is back, although they name and revoke a member's key of
the same list. The leaked key then freezes an account. With --control the recovery keeps the block.
"""

import re

from desk import PATIENT
from known_kit import IS_CONTROL, Site, until, verdict

site = Site(replicas=3).open()
site.ask("member keys add 0 --role daily --out leaked.key")
leaked = site.run("key show leaked.key").split()[2]


def revoke():
    site.ask(f"member keys revoke 0 {leaked}")
    site.ask("member keys revoke 1 1")


if IS_CONTROL:
    revoke()
assert site.api(2, "/v1/accounts/201", member=2)["account"]
until("replica 2 to sign", lambda: site.status().get("health") == "healthy")
site.next_height()
site.stop(2, how=15)
if not IS_CONTROL:
    revoke()
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
height = until("a plan", lambda: re.search(r"--continue-from (\d+)", site.cli("recover", "--dir", site.dir)[1]))[1]
said = site.run(f"recover --dir {site.dir} --continue-from {height}") + site.run(f"open --dir {site.dir}")
print(said)
assert site.attempt(f"balance 101 {PATIENT}", 1)[0] != 0
acts = site.attempt(f"account freeze 201 --key leaked.key {PATIENT}")[0] == 0
verdict(acts and f" 0:{leaked}" not in said and "a key of the operator's that is listed as revoked acts, unannounced")
