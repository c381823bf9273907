# Verdict: holds (found)
"""Release 0.2.0 releases a voter and drops it. After the upgrade, the operator replaces the authority.

docs/runbooks.md: `retire-authorities` refuses only until every replica is certified anew. The dropped voter is not in
`authority/dropped-replicas`, so the refusal must say how to note it there, and that must work.
With --control this release drops the voter.
"""

import os

from cluster import KESTREL
from disks_kit import CONTROL, Site, verdict, wait_for

site = Site(KESTREL if CONTROL else os.environ["KESTREL_0_2"], signed=True, init=["--bearer-only"]).found()
site.run("observer", "add", "--host", "127.0.0.1", "--port", site.port + 21)
site.start(7)
assert site.ready(7)
site.run("roster", "change", "--promote", 7, "--release", 0, "--timeout", 60)
wait_for(lambda: site.cli("roster", "change", "--drop", 0, "--timeout", 30)[0] == 0, "the voter is dropped")
site.stop(*site.running)
site.program = KESTREL
site.run("certificate", "add-authority", "--dir", site.dir)
for i in 1, 2, 7:
    site.run("certificate", "renew", "--replica", i, "--dir", site.dir)
code, said = site.cli("certificate", "retire-authorities", "--dir", site.dir)
if code and "kestrel roster change --drop 0" in said and not CONTROL:
    site.start(1, 2, 7)
    assert site.ready(1, 2, 7)
    site.run("roster", "change", "--drop", 0, "--timeout", 60)
    code, said = site.cli("certificate", "retire-authorities", "--dir", site.dir)
verdict(code and said)
