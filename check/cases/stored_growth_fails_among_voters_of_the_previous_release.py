# Verdict: holds (found)
"""Three voters grow to five and release one. The next voters run 0.2.0, and the released one and the command do not.

Promised (docs/roster.md): `roster change` succeeds once the earlier voters have stored the growth.
What happens: it never asks the released voter, which runs and has stored it. After 30 s it says that old disks could
undo the growth, and to start that replica, while the status calls it erasable. With --control one voter is upgraded.
"""

import os

from cluster import KESTREL
from core_kit import admit
from known_kit import IS_CONTROL, Site, until, verdict

site, previous = Site(replicas=3, init=["--rules", "2"]), os.environ["KESTREL_0_2"]
site.start(0, program=previous)
site.start(1, program=KESTREL if IS_CONTROL else previous)
site.start(2)
site.bootstrap()
admit(site, 7, 8, 9, program=previous)
code, said = site.attempt("roster change --promote 7,8,9 --release 2 --timeout 60")
assert code == 0 or "could undo" in said
until("an erasable replica", lambda: site.status().get("erasable") == [2])
verdict(code and f"a growth that all have stored is called unsafe, and the status is {site.status()['health']}")
