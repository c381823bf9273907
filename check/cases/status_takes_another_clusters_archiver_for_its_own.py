# Verdict: holds (found)
"""`status --archiver` is given the address of a rehearsal's archiver, and the cluster itself has none.

Promised (docs/archive.md): `status --archiver` says degraded if it is dead or behind. What happens: the report
names no cluster, so `status` says healthy, although nothing of this ledger is archived. With --control that archiver
is stopped.
"""

import sys

from cluster import PORT
from operator_kit import Archiver, Operator, until, verdict

desk, rehearsal = Operator(replicas=1).open(), Operator(replicas=1, port=PORT + 9).open()
archiver = Archiver(rehearsal, "--to archive --flush-ms 200")
until("a healthy rehearsal", lambda: rehearsal.status_with(archiver)["health"] == "healthy")
for seq in range(1, 100):
    desk.pay(0, seq, 1)
if "--control" in sys.argv:
    archiver.kill()
until("a healthy cluster", lambda: desk.status().get("health") == "healthy")
status = desk.status_with(archiver)
verdict(status["health"] == "healthy" and f"a cluster with no archive is healthy: {status['summary']}")
