# Verdict: holds (failover)
"""A member's connection has shown its key and carried a few small calls, as a client's spare connection has.

Promised (docs/performance.md): one machine's failure costs a member at most 600 ms, which is a few round trips.
What happens: the replica offers that connection only Linux's first receive window. A large member that moves to it
needs about nine round trips to send its backlog, and waits over a second. This case reads the window, and no clock.
"""

import contextlib
import socket
import struct
from pathlib import Path

from known_kit import verdict
from rules_kit import Books

BACKLOG_BYTES, SND_WND_OFFSET = 1 << 20, 228
with contextlib.suppress(OSError):  # This is Linux's default, and holds only in the case's own network.
    Path("/proc/sys/net/ipv4/tcp_rmem").write_text("4096 131072 6291456")
books = Books(replicas=1).found()
for _ in range(5):
    assert "account" in books.get("/v1/accounts/101")
link, _ = books.local.__dict__[0, 1]
[window] = struct.unpack_from("I", link.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256), SND_WND_OFFSET)
verdict(window < BACKLOG_BYTES / 4 and f"a backlog of 1 MiB would meet a receive window of {window} bytes")
