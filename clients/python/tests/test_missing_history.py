"""Every read finds the one replica that has the history, however many nearer ones lack it.

A real replica fills in a test's short history at once. So a proxy stands before each, which makes
it as far away as the test wants, and refuses what needs the history.
"""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

import grpc
from cluster import Dev, dev
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
    load_pem_private_key,
)

from kestrel import Client, Place, Transfer

READS_OF_HISTORY = ("GetRequest", "GetReceipt", "GetStatement", "ReadFeed", "ReadLog")
# Long enough for a new client to measure all replicas, and to hang up on all but two.
SURVEY_S = 4
# Three connections are opened in turn, and each takes under a second.
DEADLINE_S = 20


class Proxy(grpc.GenericRpcHandler):
    def __init__(self, replica: Any, delay_s: float, has_history: bool) -> None:
        self._replica, self._delay_s, self._has_history = replica, delay_s, has_history

    def service(self, call: Any) -> Any:
        key = [pair for pair in call.invocation_metadata if pair[0] == "authorization"]

        def stream(requests: Iterator[bytes], context: Any) -> Iterator[bytes]:
            context.send_initial_metadata(())
            responses: Any = self._replica.stream_stream(call.method)(requests, metadata=key)
            context.add_callback(responses.cancel)
            with suppress(grpc.RpcError):
                for response in responses:
                    time.sleep(self._delay_s)
                    yield response

        def read(request: bytes, context: Any) -> Any:
            if call.method.endswith(READS_OF_HISTORY) and not self._has_history:
                context.set_trailing_metadata([("kestrel-problem", "history_missing")])
                context.abort(grpc.StatusCode.UNAVAILABLE, "it is being rebuilt")
            return self._replica.unary_unary(call.method)(request, metadata=key)

        if call.method.endswith("/Submit"):
            return grpc.stream_stream_rpc_method_handler(stream)
        return grpc.unary_unary_rpc_method_handler(read)


def certify(cluster: Dev, name: str) -> tuple[bytes, bytes]:
    """A new key, and its certificate from the cluster's authority."""
    home, key = cluster.home / "kestrel-dev/authority", ec.generate_private_key(ec.SECP256R1())
    authority = x509.load_pem_x509_certificate((home / "ca.pem").read_bytes())
    signer: Any = load_pem_private_key((home / "ca.key").read_bytes(), None)
    certificate = x509.CertificateBuilder(
        issuer_name=authority.subject,
        subject_name=x509.Name.from_rfc4514_string("CN=proxy"),
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=authority.not_valid_before_utc,
        not_valid_after=authority.not_valid_after_utc,
    ).add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), critical=False)
    secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return secret, certificate.sign(signer, SHA256()).public_bytes(Encoding.PEM)


@contextmanager
def proxy(cluster: Dev, id: int, has_history: bool) -> Iterator[str]:
    """The address of a proxy for replica `id`, which is the farther the higher its id."""
    trust = grpc.ssl_channel_credentials(cluster.profile.ca_certificate.encode())
    name = [("grpc.ssl_target_name_override", f"replica-{id}.kestrel")]
    identity = [certify(cluster, f"*.replica-{id}.kestrel")]
    with grpc.secure_channel(cluster.profile.replicas[id].address, trust, name) as replica:
        server = grpc.server(ThreadPoolExecutor(32), [Proxy(replica, 0.025 * id, has_history)])
        port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials(identity))
        server.start()
        try:
            yield f"127.0.0.1:{port}"
        finally:
            server.stop(None).wait()


def test_each_read_finds_the_replica_that_has_the_history(tmp_path: Path) -> None:
    with dev(tmp_path, 5) as cluster, ExitStack() as stack:
        with cluster.client(1) as bank:
            place = bank.submit(7, 1, Transfer(101, 201, 5)).place
        replicas = [
            replace(replica, address=stack.enter_context(proxy(cluster, id, has_history=id == 4)))
            for id, replica in enumerate(cluster.profile.replicas)
        ]
        profile = replace(cluster.profile, replicas=tuple(replicas))

        def read_once_settled(member: int, read: Callable[[Client], object]) -> object:
            with Client(profile, cluster.key(member), DEADLINE_S) as client:
                time.sleep(SURVEY_S)
                return read(client)

        reads: list[Callable[[Client], object]] = [
            lambda bank: bank.status(7, 1),
            lambda bank: bank.receipt(place),
            lambda bank: next(bank.statement(101)),
            lambda bank: bank.feed(Place(place.height, 0)).next(),
            lambda operator: next(operator.log()),
        ]
        with ThreadPoolExecutor(len(reads)) as threads:
            assert all(threads.map(read_once_settled, [1, 1, 1, 1, 0], reads))
