# Verdict: holds (Z2)
"""Strangers begin a handshake at the peer port, and acknowledge nothing.

Promised (SECURITY.md): what strangers can make a replica's machine hold is bounded.

What happens: the replica closes each connection, but the kernel keeps it and its unsent bytes, in no budget.
"""

import contextlib
import ctypes
import socket
import ssl
import struct
import sys
import time
from pathlib import Path

from cluster import Cluster

SO_ATTACH_FILTER, STRANGERS, PATIENCE_S = 26, 100, 15

cluster = Cluster(replicas=3).found()
peer_port = cluster.port
hello = ssl.MemoryBIO()
with contextlib.suppress(ssl.SSLWantReadError):
    ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), hello, server_hostname="localhost").do_handshake()
hello = hello.read()
drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))


def held():
    """How many sockets have bytes for the strangers, whose addresses are 127.0.1.x."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    ours = [it for it in rows if it[1].endswith(f":{peer_port:04X}") and it[2][2:8] == "01007F"]
    return sum(int(it[4].split(":")[0], 16) > 0 for it in ours)


strangers, most = [], 0
for nth in range(STRANGERS):
    stranger = socket.create_connection(("127.0.0.1", peer_port), source_address=(f"127.0.1.{nth + 1}", 0))
    stranger.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HL", 1, ctypes.addressof(drop_all)))
    stranger.send(hello)
    stranger.shutdown(socket.SHUT_WR)
    strangers.append(stranger)
    time.sleep(0.01)
    most = max(most, held())
assert most, "the replica has answered no stranger"
deadline = time.monotonic() + PATIENCE_S
while held() and time.monotonic() < deadline:
    time.sleep(0.2)
if left := held():
    print(f"BUG: {left} of {STRANGERS} sockets are still held after {PATIENCE_S} s")
    sys.exit(1)
print("OK: the kernel has let go of them")
