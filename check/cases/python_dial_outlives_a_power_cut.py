# Verdict: holds (E6)
"""The Python client waits for 20 s on a handshake with a machine that has lost power and come back.

What happens: as in dial_outlives_a_power_cut.py. Here the machine is back at once, and would reset the old connection
at its first packet. The case times the client's next dial, so that the time that a replica takes to start is no part
of the verdict.
"""

import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from kestrel import Client, Profile

# A socket in this mode is closed without a word to its peer.
TCP_REPAIR = 19
cluster = Cluster(replicas=1)
profile = Profile.load(cluster.dir / "cluster.toml")
port = int(profile.replicas[0].address.rpartition(":")[2])
with (
    socket.create_server(("127.0.0.1", port)) as hung,
    ThreadPoolExecutor() as threads,
    Client(profile, cluster.key(1).read_text(), deadline_s=120) as bank,
):
    hung.settimeout(60)
    threads.submit(bank.balance, 101, "linearizable")
    # The third dial is given 20 s.
    dials = [hung.accept()[0] for _ in range(3)]
    # The client has sent its half of the handshake, and the kernel has had time to acknowledge it.
    assert dials[-1].recv(1)
    time.sleep(0.5)
    for dial in dials:
        dial.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        dial.close()
    back = time.monotonic()
    hung.accept()[0].close()
    waited = time.monotonic() - back
print(f"{'BUG' if waited > 10 else 'OK'}: the client dialled again {waited:.1f} s after the machine was back")
sys.exit(waited > 10)
