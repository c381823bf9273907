"""A member at a new address gets past a flood of handshakes that overflows the strangers' queue."""

import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

import pytest
from cluster import KESTREL, PATIENCE_S, Dev, dev

from kestrel import Client

# With so few, a replica has 204 handshakes under way, and lets some 150 strangers wait.
FILES_MAX, BEFORE, AFTER = 2048, 400, 400
HANDSHAKE_RECORD = b"\x16"


@pytest.fixture
def cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Dev]:
    cramped = tmp_path / "cramped"
    cramped.write_text(f"#!/bin/sh\nulimit -n {FILES_MAX} && exec '{KESTREL}' \"$@\"")
    cramped.chmod(0o700)
    monkeypatch.setattr("cluster.KESTREL", cramped)
    with dev(tmp_path, replicas=1) as running:
        yield running


def first_record(listener: socket.socket) -> bytes:
    listener.settimeout(PATIENCE_S)
    with listener.accept()[0] as caller:
        head = caller.recv(5, socket.MSG_WAITALL)
        return head + caller.recv(int.from_bytes(head[3:]), socket.MSG_WAITALL)


def is_answered_in_a_flood(cluster: Dev, hello: bytes) -> bool:
    """Each caller has its own address. All wait in the kernel's queue, and so arrive at once."""
    host, port = cluster.profile.replicas[0].address.split(":")
    with ExitStack() as stack:
        callers = []
        os.kill(cluster.pids[0], signal.SIGSTOP)
        try:
            for nth in range(BEFORE + 1 + AFTER):
                source = (socket.inet_ntoa((0x7F42_0001 + nth).to_bytes(4)), 0)
                caller = socket.create_connection((host, int(port)), PATIENCE_S, source)
                stack.enter_context(caller).sendall(hello if nth == BEFORE else hello[:1])
                callers.append(caller)
        finally:
            os.kill(cluster.pids[0], signal.SIGCONT)
        try:
            return callers[BEFORE].recv(1) == HANDSHAKE_RECORD
        except ConnectionResetError:
            return False


def assert_gets_through(cluster: Dev, hello: bytes) -> None:
    # The keys are new, and a replica learns their tokens up to a second later.
    time.sleep(2)
    assert is_answered_in_a_flood(cluster, hello), "S6: the flood has evicted the member"


def test_the_python_client_is_answered(cluster: Dev) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        replicas = (replace(cluster.profile.replicas[0], address=address),)
        with Client(replace(cluster.profile, replicas=replicas), cluster.key(1)):
            hello = first_record(listener)
    assert_gets_through(cluster, hello)


def test_curl_is_answered_if_it_asks_for_the_name_with_the_token(cluster: Dev) -> None:
    def curl(address: str) -> subprocess.Popen[bytes]:
        url = f"https://{cluster.profile.server_name(0, cluster.key(1))}/openapi.json"
        trust = ["--cacert", "kestrel-dev/authority/ca.pem", "--connect-to", f"::{address}"]
        words = ["curl", "--silent", "--fail", "--noproxy", "*", *trust, url]
        return subprocess.Popen(words, cwd=cluster.home, stdout=subprocess.DEVNULL)

    assert curl(cluster.profile.replicas[0].address).wait(PATIENCE_S) == 0
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with curl(f"127.0.0.1:{listener.getsockname()[1]}"):
            hello = first_record(listener)
    assert_gets_through(cluster, hello)
