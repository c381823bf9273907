# Verdict: holds (found)
"""A member adds a key and revokes it, and a recovery loses both. Its next key gets the same id, and replaces its first.

Later the cluster is recovered again, and loses nothing.
Promised: a recovery keeps every final block, and `open` revokes only keys that were revoked and are in force again.
What happens: `revocations` lists ids and not keys, so `open` revokes the member's only key, which nobody had revoked.
With --control the first recovery loses nothing either.
"""

import sys

from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=3).open()
assert site.pay(2, 1, 1)["verdict"] == "settled"


def recover():
    assert all(site.api(i, "/v1/accounts/201", member=2)["account"] for i in site.running)
    site.stop(*site.running)
    site.empty(0, 1)
    site.start(0, 1, 2)
    site.recover(stay_closed=True)
    site.run(f"open --dir {site.dir}")


if not IS_CONTROL:
    site.stop(2)
site.ask("member keys add 1 --out first.key")
site.ask(f"member keys revoke 1 {(site.home / 'first.key').read_text().split('_')[2]}")
listed = (site.dir / "revocations").read_text()
recover()
if "--list-untouched" in sys.argv:
    (site.dir / "revocations").write_text(listed)

site.ask("member keys add 1 --out second.key")
site.ask("member keys revoke 1 1")
site.ask("transfer --from 101 --to 201 --amount 5 --key second.key", 1)
recover()
code, said = site.attempt(f"transfer --from 101 --to 201 --amount 7 --key second.key {PATIENT}", 1)
verdict(code != 0 and "`open` revoked a member's only key, which nobody had revoked")
