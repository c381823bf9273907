# Verdict: holds (E6)
"""Through an HTTP proxy, the Python client waits for 20 s on a handshake with a machine that has lost power.

What happens: as in python_dial_outlives_a_power_cut.py. But the connection that the machine has forgotten is the
proxy's, so no keep-alive of the client's reaches it, and the proxy has nothing to send.
"""

import contextlib
import multiprocessing
import os
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from kestrel import Client, Profile

# A socket in this mode is closed without a word to its peer.
TCP_REPAIR = 19
proxy = socket.create_server(("127.0.0.1", 0))
os.environ |= {"grpc_proxy": f"http://127.0.0.1:{proxy.getsockname()[1]}", "no_grpc_proxy": "none.invalid"}


def in_the_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def relay(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(4096):
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve():
    while True:
        near, request = proxy.accept()[0], b""
        with contextlib.suppress(OSError, IndexError):
            while not request.endswith(b"\r\n\r\n") and (byte := near.recv(1)):
                request += byte
            host, _, port = request.split()[1].decode().rpartition(":")
            far = socket.create_connection((host, int(port)))
            near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            in_the_background(relay, near, far)
            in_the_background(relay, far, near)


# In the client's process, the client would find the proxy's sockets and turn their keep-alives on.
multiprocessing.get_context("fork").Process(target=serve, daemon=True).start()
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
