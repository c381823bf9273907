"""Tries the ways in that the clients' traffic does not: the peer port, the admin port and console, and odd headers.

It runs after the faults, when every replica is up. An admin port on another machine's loopback is passed over.
"""

import datetime
import http.client
import re
import socket
import ssl
import tempfile
import tomllib
from pathlib import Path
from time import monotonic

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from .contract import Profile
from .record import Note, Recorder
from .traffic import Cast

TIMEOUT_S = 20
OPERATORS_PATHS = ["/v1/operator/status", "/v1/operator/balances?cursor=0", "/v1/operator/log?from_height=1"]
# All that a keyless page may say of a member: its id, beside a rate of use or of refusals.
RANKED = {
    "/status": rb'\{"member":\d+(,"what":"[a-z_]+"|,"per_second":[\d.]+){2}\}',
    "/metrics": rb'(?m)^kestrel_(heaviest|most_refused)_per_second\{member="\d+",(resource|reason)="[a-z_]+"\} [\d.]+$',
}


def _status(connection, path, secret=None, method="GET") -> tuple[int, bytes]:
    try:
        connection.request(method, path, headers={} if secret is None else {"Authorization": f"Bearer {secret}"})
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


def _impostor(genuine: x509.Certificate) -> bytes:
    """A key and a certificate with all of a replica's names, but not its authority's signature."""
    key, now, pem = (
        ec.generate_private_key(ec.SECP256R1()),
        datetime.datetime.now(datetime.UTC),
        serialization.Encoding.PEM,
    )
    day = datetime.timedelta(days=1)
    builder = x509.CertificateBuilder(genuine.issuer, genuine.subject, key.public_key(), 1, now - day, now + day)
    for extension in genuine.extensions:
        builder = builder.add_extension(extension.value, extension.critical)
    secret = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return secret + builder.sign(key, hashes.SHA256()).public_bytes(pem)


def refuses(address: tuple[str, int], identity: bytes | None) -> bool:
    """Whether the port answers this identity with a TLS alert. In TLS 1.3 that comes after the client's handshake."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if identity:
        with tempfile.NamedTemporaryFile(buffering=0) as file:
            file.write(identity)
            context.load_cert_chain(file.name)
    try:
        with context.wrap_socket(socket.create_connection(address, TIMEOUT_S)) as connection:
            connection.recv(1)
    except OSError as error:
        return "ALERT" in str(error).upper()
    return False


def _peer_port(address, neighbour: str):
    host, port = neighbour.rsplit(":", 1)
    genuine = x509.load_pem_x509_certificate(ssl.get_server_certificate((host, int(port))).encode())
    yield "the peer port refuses a caller with no certificate", refuses(address, None)
    yield "the peer port refuses a copy of a replica's certificate", refuses(address, _impostor(genuine))


def _api(connection, cast: Cast):
    member, account = cast.keys[0], cast.account(cast.keys[1].member, 0)
    theirs = [f"/v1/accounts/{account}{tail}" for tail in ("", "/proof", "/statement", "/statement.csv")]
    theirs += [
        f"/v1/{path}?member={cast.keys[1].member}" for path in ("member", "feed", "clients/1", "clients/1/requests/1")
    ]
    # The member's own secret, under another's name.
    borrowed = [member.text.replace(str(member.member), str(other), 1) for other in (0, cast.keys[1].member)]
    for path in theirs + OPERATORS_PATHS:
        for secret in [None, "", cast.operator.text[:-2], cast.operator.forged().text, *borrowed]:
            yield f"{path} needs a true key", _status(connection, path, secret)[0] in (401, 503)
        yield f"{path} is not for another member", _status(connection, path, member.text)[0] in (401, 403, 404, 503)
    yield "the same paths open to the operator", _status(connection, OPERATORS_PATHS[0], cast.operator.text)[0] == 200


def _admin_port(connection, cast: Cast):
    member = cast.keys[0]
    for secret in (None, "", member.text, cast.operator.forged().text):
        for path in ["/console/overview", "/v1/receipts/1/0", *OPERATORS_PATHS]:
            yield (
                f"the console's {path} needs the operator",
                _status(connection, path, secret)[0] in (401, 403, 404, 503),
            )
    for secret in (None, "", member.text, cast.operator.text):
        yield "no key can vouch", _status(connection, "/vouch", secret, "POST")[0] in (401, 403)
    for path in ("/v1/transfers", "/v1/batches"):
        yield "the console only reads", _status(connection, path, cast.operator.text, "POST")[0] in (403, 404, 405)
    keys = [*cast.keys, cast.modest, cast.flooder, cast.hoarder]
    private = ["outsider", *(str(key.member) for key in keys), *(key.text[-32:] for key in [*keys, cast.operator])]
    private += [str(cast.account(key.member, 0)) for key in keys]
    for path in ("/", "/status", "/metrics", "/healthz", "/readyz"):
        page = _status(connection, path)[1]
        rest = re.sub(RANKED[path], b"", page) if path in RANKED else page
        yield f"{path} tells nothing of a member but its rank", not any(text.encode() in rest for text in private)
    yield "the console opens to the operator", _status(connection, "/console/overview", cast.operator.text)[0] == 200


def try_all(cluster: Path, cast: Cast, recorder: Recorder):
    profile = Profile.load(cluster / "cluster.toml")
    tls = ssl.create_default_context(cadata=profile.authority)
    for replica, address in enumerate(profile.addresses):
        settings = tomllib.loads((cluster / f"replica-{replica}/replica.toml").read_text())
        host, port = settings["peers"][replica].rsplit(":", 1)
        trials = [
            _peer_port((host, int(port)), profile.addresses[replica - 1]),
            _api(http.client.HTTPSConnection(address, timeout=TIMEOUT_S, context=tls), cast),
        ]
        if host == "127.0.0.1":
            trials.append(_admin_port(http.client.HTTPConnection(settings["listen"]["admin"], timeout=TIMEOUT_S), cast))
        for trial in trials:
            for text, held in trial:
                recorder.note(
                    Note("held" if held else "broken", f"replica {replica}: {text}", monotonic(), monotonic())
                )
