# Verdict: holds (found)
"""After a blackout all seven start on sound disks, but the link between the last leader and one follower is broken.

Only those two hold the leader's last block, which was never acknowledged. docs/guarantees.md allows a stall only if the
leader alone holds it. What happens: the leader answers no roll call, and nobody serves. Release 0.2.0 serves, which
RULES=2 and --previous show. With --control the link is as broken, but no payment is in flight.
"""

import os
import subprocess
import sys
import time

from cluster import KESTREL
from known_kit import IS_CONTROL, Site, transfer, until, verdict

NO_ROUTE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
int connect(int fd, const unsigned char *to, unsigned size) {
    if ((to[2] << 8 | to[3]) == atoi(getenv("NO_ROUTE"))) return errno = EHOSTUNREACH, -1;
    return ((int (*)(int, const void *, unsigned))dlsym(RTLD_NEXT, "connect"))(fd, to, size);
}
"""
program = os.environ["KESTREL_0_2"] if "--previous" in sys.argv else KESTREL
site = Site(replicas=7, sets=["tuning.place_leader=false", "tuning.election_timeout_ms=2000"])
library = site.home / "no_route.so"
subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl"], input=NO_ROUTE, text=True, check=True)
site.start(*range(7), program=program)
site.bootstrap()
assert site.pay(0, 1, 1)["verdict"] == "settled"
leader = site.leader()
follower, *others = (i for i in range(7) if i != leader)
holders = [leader, follower]
time.sleep(1)
site.stop(*(i for i in range(7) if i not in holders))
if not IS_CONTROL:
    site.post_in_background(follower, transfer(101, 205, 7, client=1, seq=2, reference="in-flight"))
    until("the last block", lambda: all(site.has_logged(i, "in-flight") for i in holders), seconds=20)
site.stop(*holders)
site.reboot(*range(7))
site.start(*others, program=program)
for near, far in (leader, follower), (follower, leader):
    site.start(near, program=program, env={"LD_PRELOAD": str(library), "NO_ROUTE": str(site.port + 3 * far)})
began = time.monotonic()
serves = site.ready(*others, seconds=40)
print(f"After {time.monotonic() - began:.1f} s:", site.cli("status", "--dir", site.dir)[1])
verdict(not serves and "seven sound replicas with one broken link do not serve")
