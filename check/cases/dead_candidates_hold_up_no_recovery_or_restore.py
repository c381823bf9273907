# Verdict: holds (core)
"""Three voters have admitted two candidates, which are then gone for good. So are two of the voters' disks.

Promised (docs/roster.md): `kestrel recover` treats candidates as any observer, and a restored cluster has none.
"""

from core_kit import admit
from known_kit import Site, verdict

site, VOTERS = Site(replicas=3).open(), (0, 1, 2)
admit(site, 7, 8)
site.stop(7, 8)
assert site.pay(0, 1, 1)["verdict"] == "settled"
balance = site.balance(0)
site.run("backup --out backup")

site.stop(*VOTERS)
site.reboot(*VOTERS)
site.empty(1, 2)
site.start(*VOTERS)
site.recover("--without-observer", 7, "--without-observer", 8)
assert site.balance(1) == balance

site.stop(*VOTERS)
site.reboot(*VOTERS)
site.dir.rename("old")
site.run(f"restore backup --dir {site.dir} --replicas 3 --base-port {site.port} --profile old/cluster.toml --lost 7,8")
site.found(is_restored=True)
verdict("candidate" in site.run("roster show") and "a restored cluster has candidates")
