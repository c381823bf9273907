# Verdict: holds (client)
"""A command reads a balance with a deadline of one second. The replica that it dials first is silent, as if paused.

Promised (docs/guarantees.md): a paused minority costs only time, and no stall is listed for this. ledger.proto lets
only a client "that has nothing to send yet" wait for its first dial.
What happens: the command tries no other replica for 1.5 s, and so gives up. Every address here is silent, so that the
case can count the dials. With --control the deadline is ten seconds.
"""

import select
import socket

from cluster import Cluster
from known_kit import IS_CONTROL, verdict

cluster = Cluster(replicas=5)


def replicas_dialled():
    listeners = [socket.create_server(("127.0.0.1", cluster.client_port(i))) for i in range(cluster.replicas)]
    print(*cluster.cli("balance", 101, "--deadline-ms", 10_000 if IS_CONTROL else 1_000, member=1))
    dialled = select.select(listeners, [], [], 0)[0]
    for it in listeners:
        it.close()
    return len(dialled)


# A starved command may end before its first dial, or run past its deadline.
verdict(any(replicas_dialled() == 1 for _ in range(10)) and "a command gave up with four of five replicas untried")
