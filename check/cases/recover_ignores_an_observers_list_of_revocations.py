# Verdict: holds (K32)
"""A leaked key is revoked from another machine. The two voters that executed that are lost with their whole
directories. An observer has executed it too, has listed the key, and runs. The operator gives up its blocks as advised.

Promised (docs/known-issues.md): a revoked key pays again only "if every replica that executed its revocation has lost
its whole directory". The runbook says that `recover` knows the files "beside each replica's settings".
What happens: neither `recover` nor `open` reads the observer's list, and the leaked key pays.
Cause: `listed_revocations` (cli/src/recover/lost_revocations.rs) asks only the voters.
With --control a voter keeps its list.
"""

import shutil

from desk import PATIENT
from known_kit import IS_CONTROL, Site, until, verdict
from operator_kit import Operator

site = Site(replicas=3).open()
Operator.add_observer(site, 7)
(site.home / "elsewhere").mkdir()
profile = shutil.copy(site.dir / "cluster.toml", "elsewhere")
assert site.pay(2, 1, 1)["verdict"] == "settled"
site.stop(2)
site.run(f"member keys revoke 1 1 --profile {profile} {PATIENT}")
lists = {i: site.dir / f"replica-{i}/revocations" for i in (0, 1, 7)}
until("the lists", lambda: all(it.exists() and " 1:1" in it.read_text() for it in lists.values()))
site.stop(0, 1)
site.empty(0, 1)
for i in (1,) if IS_CONTROL else (0, 1):
    lists[i].unlink()
site.start(0, 1, 2)
assert "--without-observer 7" in site.run(f"recover --dir {site.dir} --continue-from {site.offered_height()}", exits=1)
# The operator's copy of the directory lacks the observer's list, so the command must ask for it.
shutil.copytree(site.dir, "clearing", ignore=shutil.ignore_patterns("data", "revocations"))
site.dir = site.home / "clearing"
site.recover("--without-observer", 7)
answer = site.pay(0, 2, 777)
print(answer)
assert answer.get("code") == "unauthenticated" or answer.get("verdict") == "settled"
verdict(answer.get("verdict") == "settled" and "a key pays again although a running observer lists it as revoked")
