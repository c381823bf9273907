# Verdict: holds (E6)
"""The Python client waits for 20 s on the first ping of a stream to a machine that has lost power and come back.

What happens: a replica hangs, so the client's time-out doubles with each dial. The third dial opens at once. The
machine's kernel acknowledges the ping that follows, and the power fails before the replica answers. The client has
nothing more to send, so it gets no reset. The case times its next dial.
"""

import select
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from kestrel import Client, Profile
from kestrel.route import Stream

# A socket in this mode is closed without a word to its peer.
TCP_REPAIR = 19
cluster = Cluster(replicas=1).found()
relay = socket.create_server(("127.0.0.1", 0))
relay.settimeout(60)
path, port = cluster.dir / "relayed.toml", cluster.client_port(0)
path.write_text((cluster.dir / "cluster.toml").read_text().replace(f":{port}", f":{relay.getsockname()[1]}"))


def relay_until_open(near, known):
    """Passes bytes both ways, and keeps back all that follow the opening of the stream."""
    with socket.create_connection(("127.0.0.1", port)) as far:
        while True:
            ready = select.select([near, far], [], [], 60)[0][0]
            data = ready.recv(1 << 16)
            assert data, "the connection ended before its stream opened"
            # The client notes that its stream is open before it sends the ping.
            if known.stream is not Stream.OPENING:
                return
            (far if ready is near else near).sendall(data)


with relay, ThreadPoolExecutor() as threads, Client(Profile.load(path), cluster.key(1).read_text()) as bank:
    threads.submit(bank.balance, 101, "linearizable")
    known = bank._driver._route.replicas[0]
    # The third dial is given 20 s, and so is any later one.
    hung = [relay.accept()[0] for _ in range(2)]
    while True:
        near = relay.accept()[0]
        dialled_at = known.quiet_since
        relay_until_open(near, known)
        # A dial that takes 2 s is another case, which holds. A starved machine tries again.
        if time.monotonic() - dialled_at < 1.5:
            break
        near.close()
    # The kernel has time to acknowledge the ping.
    time.sleep(0.5)
    assert known.stream is Stream.OPEN and not known.round_trips
    near.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    near.close()
    back = time.monotonic()
    relay.accept()[0].close()
    waited = time.monotonic() - back
print(f"{'BUG' if waited > 10 else 'OK'}: the client dialled again {waited:.1f} s after the machine was back")
sys.exit(waited > 10)
