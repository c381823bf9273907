"""TCP keep-alives for a dial that stalls.

A client that waits for the replica's half of the handshake sends nothing, and a machine that has
lost power and come back resets a connection only when it gets a packet of it. The kernel of a
replica that is merely slow answers a keep-alive, so a crowd of slow handshakes loses nothing.

gRPC's own keep-alives begin after the handshake, and it offers Python no way to its sockets. So
they are looked for among those of the process, which only Linux allows.
"""

import _socket
import contextlib
import ipaddress
import os
import socket
import sys

PROBE_INTERVAL_S, PROBES_MAX = 2, 15


def probe_connections_to(address: str) -> bool:
    """Says whether it found any, and raises nothing. It may wait for a name server."""
    if sys.platform != "linux":
        return False
    is_found = False
    host, _, port = address.rpartition(":")
    with contextlib.suppress(OSError, ValueError):
        found = socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM)
        peers = {_plain(it[4]) for it in found}
        for descriptor in os.listdir("/proc/self/fd"):
            with contextlib.suppress(OSError, ValueError):
                is_found |= _probe_if_to(peers, int(descriptor))
    return is_found


def _probe_if_to(peers: set[tuple[str, int]], descriptor: int) -> bool:
    # Borrowed, since closing a duplicate would release the locks of whatever file it is by now.
    # With this type, Python leaves its blocking mode alone. gevent's `socket.socket` would not.
    borrowed = _socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK, fileno=descriptor)
    try:
        is_ip = borrowed.family in (socket.AF_INET, socket.AF_INET6)
        if is_ip and _plain(borrowed.getpeername()) in peers:
            borrowed.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, PROBE_INTERVAL_S)
            borrowed.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, PROBE_INTERVAL_S)
            borrowed.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, PROBES_MAX)
            borrowed.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            return True
        return False
    finally:
        borrowed.detach()


def _plain(peer: tuple[object, ...]) -> tuple[str, int]:
    """gRPC reaches an IPv4 address through an IPv6 socket."""
    ip = ipaddress.ip_address(str(peer[0]))
    return str(getattr(ip, "ipv4_mapped", None) or ip), int(str(peer[1]))
