# Verdict: holds (found)
"""XDG_STATE_HOME is set but empty. A transfer cannot show its outcome, and is repeated from another directory.

Promised (docs/integrating.md): an equal command sends nothing. What happens: the record lies in the first directory,
so the repeat pays again. With --control both run in one directory.
"""

import os
import subprocess

from cluster import KESTREL
from desk import PATIENT
from known_kit import IS_CONTROL, Site, verdict

site = Site(replicas=1).open()
line = f"transfer --from 101 --to 201 --amount 700 {PATIENT} --profile {site.dir / 'cluster.toml'} --as 1"
environment = os.environ | {"XDG_STATE_HOME": "", "HOME": str(site.home)}
with open("/dev/full", "w") as full:
    for name in "first", "first" if IS_CONTROL else "second":
        (directory := site.home / name).mkdir(exist_ok=True)
        subprocess.run([KESTREL, *line.split()], env=environment, cwd=directory, stdout=full, stderr=full)
verdict(site.gained(201) != 700 and f"a payment of 700 and its repeat have paid {site.gained(201)}")
