# Verdict: holds (found)
"""Six machines reboot, and the last leader's link to one of them is broken. It does reach the seventh, which holds its
last block and has not rebooted.

Promised (docs/guarantees.md): a broken link of the last leader's stalls the cluster only if "no peer holds its last
block". What happens: nobody serves. The leader asks only those who call the roll (`recovery::answer`), which the holder
does not, and they relay only from peers that it does not reach (`holder_out_of_reach`).
With --blackout all seven reboot, and the holder calls no roll because it cannot reach that same machine.
Release 0.2.0 serves, which RULES=2 and --previous show. With --control no payment is in flight.
"""

import os
import sys
import time

from cluster import KESTREL
from known_kit import IS_CONTROL, Site, transfer, until, verdict

program = os.environ["KESTREL_0_2"] if "--previous" in sys.argv else KESTREL
site = Site(replicas=7, sets=["tuning.place_leader=false", "tuning.election_timeout_ms=2000"])


def start_without_a_route(i, *unreachable):
    peers = [f"127.0.0.1:{site.port + 3 * (it + 20 * (it in unreachable))}" for it in range(7)]
    site.start(i, program=program, sets=[f"peers={peers}"])


site.start(*range(7), program=program)
site.bootstrap()
assert site.pay(0, 1, 1)["verdict"] == "settled"
leader = site.leader()
holder, far, *others = (i for i in range(7) if i != leader)
time.sleep(1)
site.stop(far, *others)
if not IS_CONTROL:
    site.post_in_background(holder, transfer(101, 205, 7, client=1, seq=2, reference="in-flight"))
    until("the last block", lambda: all(site.has_logged(i, "in-flight") for i in (leader, holder)), seconds=20)
cut_off = [leader, holder] if "--blackout" in sys.argv else [leader]
site.stop(*cut_off)
site.reboot(far, *others, *cut_off)
site.start(*others, program=program)
start_without_a_route(far, *cut_off)
for i in cut_off:
    start_without_a_route(i, far)
began = time.monotonic()
serves = site.ready(*others, seconds=40)
print(f"After {time.monotonic() - began:.1f} s:", site.cli("status", "--dir", site.dir)[1])
verdict(not serves and "seven sound replicas do not serve, although the last leader reaches a holder of its last block")
