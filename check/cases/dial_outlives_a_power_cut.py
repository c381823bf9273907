# Verdict: holds (E6)
"""The Rust client waits for up to 30 s on a handshake with a machine that has lost power and come back.

What happens: a replica hangs, so its kernel takes each connection and nothing answers. The client gives each dial twice
as long as the last. The machine then loses power, which sends no reset, and the client has nothing more to send.
"""

import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from kestrel import Profile

# A socket in this mode is closed without a word to its peer.
TCP_REPAIR = 19
cluster = Cluster(replicas=1).found()
port = Profile.load(cluster.dir / "cluster.toml").replicas[0].address.rpartition(":")[2]
cluster.stop(0)
with ThreadPoolExecutor() as threads:
    with socket.create_server(("127.0.0.1", int(port))) as hung:
        hung.settimeout(60)
        reading = threads.submit(cluster.cli, "balance", 101, "--deadline-ms", 55_000, member=1)
        # The third dial is given 20 s.
        dials = [hung.accept()[0] for _ in range(3)]
        time.sleep(0.5)
        for dial in dials:
            dial.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
            dial.close()
    cluster.start(0)
    assert cluster.ready(0)
    back = time.monotonic()
    code, said = reading.result()
waited = time.monotonic() - back
assert code == 0, said
print(f"{'BUG' if waited > 10 else 'OK'}: the answer came {waited:.1f} s after the replica was back")
sys.exit(waited > 10)
