# Verdict: holds (found)
"""A cluster with one replica of 0.2.0 is recovered, and keeps every block. A signing key had been revoked.

Promised: what `recover` says is true. What happens: it asks the replica of 0.2.0, which does not say, and reports each
key that was ever listed as "in force again". With --control all replicas run this release.
"""

import os

import cluster
from known_kit import IS_CONTROL, Site, verdict

cluster.RULES = "2"
site = Site(replicas=3)


def start():
    site.start(0, 1)
    site.start(2, program=cluster.KESTREL if IS_CONTROL else os.environ["KESTREL_0_2"])


start()
site.bootstrap()
site.ask("member keys add 2 --signing --out leaked.key")
site.ask("member keys revoke 2 2")
assert site.balance(0)
site.stop(0, 1, 2)
site.empty(1, 2)
start()
recover = f"recover --dir {site.dir} --continue-from {site.offered_height()}"
said = "".join(site.run(recover) for _ in range(3))
assert "revoked [2]" in site.run("member show 2")
verdict("are in force again" in said and "`recover` says that a revoked key is in force again")
