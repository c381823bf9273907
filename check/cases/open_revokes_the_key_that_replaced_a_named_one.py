# Verdict: holds (found)
"""Replicas of 0.2.0 lose a leaked key, whose file `recover --revoked` names. The operator makes a new one, and opens.

Promised (docs/runbooks.md): "A file names only that very key".
What happens: `recover` lists the key, 0.2.0 gives no fingerprint, and `open` revokes the new key.
With --control the file is not named.
"""

import os
import shutil

import cluster
from known_kit import IS_CONTROL, Site, verdict

cluster.RULES = "2"
site, previous = Site(replicas=3), os.path.abspath(os.environ["KESTREL_0_2"])
site.start(0, 1, 2, program=previous)
site.bootstrap()
site.pay(2, 1, 1)
site.stop(2)
site.ask("member keys add 1 --out leaked.key")
site.ask("member keys revoke 1 2")
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2, program=previous)
recover = f"recover --dir {site.dir} --continue-from {site.offered_height()}"
site.run(recover + ("" if IS_CONTROL else " --revoked leaked.key"))
if globals().get("IS_ELSEWHERE"):
    site.ask(f"member keys add 1 --out sound.key --profile {shutil.copy(site.dir / 'cluster.toml', site.home)}")
else:
    site.ask("member keys add 1 --out sound.key")
site.run(f"open --dir {site.dir}")
code, said = site.attempt("transfer --from 101 --to 201 --amount 1 --key sound.key")
verdict(code != 0 and f"`open` has revoked a key that nobody named: {said}")
