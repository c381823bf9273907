# Verdict: holds (K32)
"""The operator replaces its leaked key. A recovery loses both commands, and so must be made with the leaked key.

Promised (docs/guarantees.md): a revoked key settles nothing after its revocation. What happened: `open` only named the
key, and let the members in.
"""

from desk import PATIENT
from known_kit import Site, verdict

site = Site(replicas=3).open()
assert site.api(2, f"/v1/accounts/101?token={site.next_height()}")["account"]
site.stop(2, how=15)
site.ask("member keys add 0 --out lost.key")
site.ask("member keys revoke 0 1 --key lost.key")
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2)
site.recover(stay_closed=True)
if site.attempt(f"open --dir {site.dir}")[0]:
    site.ask("member keys add 0 --out new.key")
    site.ask("member keys revoke 0 1")
    site.run(f"open --dir {site.dir} --key new.key")
site.next_height()
verdict(site.attempt(f"account freeze 201 {PATIENT}")[0] == 0 and "the leaked key acts on an open cluster")
