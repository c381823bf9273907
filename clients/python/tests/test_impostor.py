"""A replica's tls.pem and tls.key pass for that replica with no client that checks only names."""

import queue
import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path

import pytest
from cluster import PATIENCE_S, Dev, dev
from test_minimal import lines, minimal

from kestrel import Client


@contextmanager
def impostor(cluster: Dev) -> Iterator[tuple[int, "queue.SimpleQueue[bool]"]]:
    """Its port, and for each connection whether the caller went on to speak."""
    home, tls = cluster.home / "kestrel-dev/replica-0", ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(home / "tls.pem", home / "tls.key")
    tls.set_alpn_protocols(["h2"])
    spoken_to = queue.SimpleQueue[bool]()

    def listen() -> None:
        with suppress(OSError):
            while True:
                caller, heard = listener.accept()[0], b""
                with suppress(OSError), tls.wrap_socket(caller, server_side=True) as link:
                    heard = link.recv(1)
                spoken_to.put(bool(heard))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=listen, daemon=True).start()
        yield listener.getsockname()[1], spoken_to
        listener.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Dev]:
    with dev(tmp_path, replicas=1) as running:
        yield running


def test_the_python_client_says_nothing_to_it(cluster: Dev) -> None:
    with impostor(cluster) as (port, spoken_to):
        replicas = (replace(cluster.profile.replicas[0], address=f"127.0.0.1:{port}"),)
        with Client(replace(cluster.profile, replicas=replicas), cluster.key(1)):
            assert not spoken_to.get(timeout=PATIENCE_S)


def test_the_minimal_client_says_nothing_to_it(cluster: Dev) -> None:
    path, address = cluster.home / "kestrel-dev/cluster.toml", cluster.profile.replicas[0].address
    with impostor(cluster) as (port, spoken_to):
        path.write_text(path.read_text().replace(address, f"127.0.0.1:{port}"))
        with minimal(cluster, cluster.key(1)) as process:
            print(lines(range(1)), file=process.stdin, flush=True)
            assert not spoken_to.get(timeout=PATIENCE_S)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost", "replica-0.kestrel"])
def test_curl_speaks_to_the_replica_and_says_nothing_to_it(cluster: Dev, host: str) -> None:
    def curl(address: str) -> int:
        trust = ["--cacert", "kestrel-dev/authority/ca.pem", "--connect-to", f"::{address}"]
        words = ["curl", "--noproxy", "*", *trust, f"https://{host}/openapi.json"]
        return subprocess.run(words, cwd=cluster.home, capture_output=True).returncode

    assert curl(cluster.profile.replicas[0].address) == 0
    with impostor(cluster) as (port, spoken_to):
        curl(f"127.0.0.1:{port}")
        assert not spoken_to.get(timeout=PATIENCE_S)
