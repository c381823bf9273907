"""Probing the connections of a dial that has stalled."""

import os
import socket
from typing import Any

import pytest

from kestrel.keepalive import probe_connections_to


def test_a_stalled_dial_leaves_other_sockets_alone_under_gevent(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    class AsInGevent(socket.socket):
        def __init__(self, **arguments: Any) -> None:
            super().__init__(**arguments)
            if self.fileno() == own.fileno():
                self.setblocking(False)

    with socket.socket() as own:
        monkeypatch.setattr(socket, "socket", AsInGevent)
        probe_connections_to("127.0.0.1:9")
        assert os.get_blocking(own.fileno())
