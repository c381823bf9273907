# Verdict: holds (found)
"""A scheme in the far east closes its day with `day close --ahead-of-utc` of 0.2.0. Its replica is then upgraded.

Promised (P89): a release changes no result until its rules are activated. A repeat under the same number gets its first
outcome. What happens: the gateway wants a field that 0.2.0 cannot send. The repeat of a close that has settled is
`invalid`, and tells the operator to confirm what it has confirmed. With --control the replica stays at 0.2.0.
"""

import os
import signal
import time

from cluster import KESTREL
from disks_kit import CONTROL, Site, verdict

DAY_S, PREVIOUS = 86_400, os.environ["KESTREL_0_2"]
to_noon_s = int(DAY_S // 2 - time.time()) % DAY_S + 1
tomorrow = time.strftime("%F", time.gmtime(time.time() + to_noon_s + DAY_S))
site = Site(PREVIOUS, replicas=1, init=["--bearer-only"])
site.start(0, skew_s=to_noon_s)
site.run("bootstrap", "--dir", site.dir)
close = f"day close {tomorrow} --ahead-of-utc --client 5 --seq 1 --deadline-ms 60000".split()
print(site.run(*close))
site.stop(0, how=signal.SIGTERM)
site.start(0, skew_s=to_noon_s, program=PREVIOUS if CONTROL else KESTREL)
assert site.ready(0)
code, said = site.cli(*close)
verdict(code and f"the repeat of a settled, confirmed close exits with {code}: {' '.join(said.split())}")
