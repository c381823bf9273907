# Verdict: holds (found)
"""Replicas of 0.2.0 lose a leaked key. The operator replaces it, and then names its file in a repeat of step 5.

Promised (docs/runbooks.md): "A file names only that very key", and on 0.2.0 a replacement is spared if it is added
"with the command line and this directory's profile". What happens: `open` revokes the replacement.
Cause: `add_replacement` (cli/src/revocations.rs) records nothing unless the lost key is listed already, and
`list_named` can now list it later. With --control the first run names the file.
"""

import os

import cluster
from known_kit import IS_CONTROL, Site, verdict

cluster.RULES = "2"
site, previous = Site(replicas=3), os.path.abspath(os.environ["KESTREL_0_2"])
site.start(0, 1, 2, program=previous)
site.bootstrap()
site.pay(2, 1, 1)
site.stop(2)
site.ask("member keys add 1 --out leaked.key")
site.stop(0, 1)
site.empty(0, 1)
site.start(0, 1, 2, program=previous)
step = f"recover --dir {site.dir} --continue-from {site.offered_height()}"
site.run(step + " --revoked leaked.key" * IS_CONTROL)
site.ask("member keys add 1 --out sound.key")
site.attempt(f"{step} --revoked leaked.key")
site.run(f"open --dir {site.dir}")
code, said = site.attempt("transfer --from 101 --to 201 --amount 1 --key sound.key --deadline-ms 60000")
verdict(code != 0 and f"`open` has revoked a key that nobody named: {' '.join(said.split())}")
