# Verdict: holds (S2)
"""Whoever has one replica's tls.key and tls.pem, and nothing else, issues money in the operator's name and takes a
member's.

Promised (SECURITY.md): "Only its owner's key takes funds out of an account." It trusts a replica that is taken over,
but this takes no replica: no signing key, no disk, no member's or operator's key. The certificate is one that `kestrel
certificate renew` has replaced.

The impostor listens at the address of a replica that is down, to learn the leader's incarnation, and forwards one
parcel. It speaks whichever wire version the leader does, and passes off the leader's proof of its signing key as
its own.
"""

import json
import shutil
import socket
import ssl
import struct
import sys
import time
import urllib.request

from cluster import Cluster

POSE_AS, URGENT, HELLO, WELCOME, FORWARD, INCARNATION = 2, 0, 0, 1, 3, 77
# A greeting ends with an epoch and two proofs.
PROOF_BYTES, NO_GENERATIONS = 8 + 2 * 64, b"\0"


def varints(*numbers):
    def one(n):
        return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + one(n >> 7)

    return b"".join(map(one, numbers))


def take_varints(data, count):
    for _ in range(count):
        length = next(nth for nth, byte in enumerate(data) if byte < 128) + 1
        yield sum((byte & 127) << 7 * nth for nth, byte in enumerate(data[:length]))
        data = data[length:]


def greet(link, lane):
    link.sendall(opening[:16] + bytes([POSE_AS, lane]) + opening[18:])


def status():
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:{cluster.client_port(0) + 1}/status"))["replica"]


cluster = Cluster(replicas=3).found()
stolen = [shutil.copy(cluster.dir / f"replica-{POSE_AS}/{name}", cluster.home) for name in ("tls.pem", "tls.key")]
assert cluster.cli("certificate", "renew", "--dir", cluster.dir, "--replica", POSE_AS)[0] == 0
cluster.stop(POSE_AS)
time.sleep(5)
assert cluster.ready(0, 1)


def balances():
    return [int(cluster.api(0, f"/v1/accounts/{account}", member=0)["account"]["balance"]) for account in (101, 201)]


before, leader, term = balances(), status()["leader"], status()["term"]

server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl._create_unverified_context()
server.load_cert_chain(*stolen), client.load_cert_chain(*stolen)
listener, theirs = socket.create_server(("127.0.0.1", cluster.port + 3 * POSE_AS)), None
listener.settimeout(10)
try:
    for _ in range(100):
        inbound = server.wrap_socket(listener.accept()[0], server_side=True)
        reader = inbound.makefile("rb")
        opening = reader.read(18 + PROOF_BYTES)
        if opening[16:18] == bytes([leader, URGENT]):
            break
    greet(inbound, URGENT)
    outbound = client.wrap_socket(socket.create_connection(("127.0.0.1", cluster.port + 3 * leader), 10))
    greet(outbound, URGENT)
    numbers = iter(range(99))

    def send(*message, tail=b""):
        envelope = varints(POSE_AS, INCARNATION, leader, theirs or 0, 0, *message) + tail + NO_GENERATIONS
        outbound.sendall(struct.pack("<IQ", 8 + len(envelope), next(numbers)) + envelope)

    send(HELLO, 0)
    for _ in range(10_000):
        if payload := reader.read(struct.unpack("<I", reader.read(4))[0]):
            _, theirs, _, _, _, kind = take_varints(payload[8:], 6)
            if kind == HELLO:
                send(WELCOME, list(take_varints(payload[8:], 7))[6])
                break
    # Each is a member, a client, the id of a key, and one request: an issue, and a transfer from member 2 to member 1.
    batches = [(0, varints(0, 9, 1, 1, 1, 5, 6, 101, 10**12)), (2, varints(2, 9, 1, 1, 1, 0, 201, 101, 12345, 0))]
    listed = b"".join(varints(1, member, 1, 1, len(batch)) for member, batch in batches)
    encoded = b"".join(batch for _, batch in batches)
    send(FORWARD, term, 0, POSE_AS, INCARNATION, 0, len(batches), tail=listed + varints(len(encoded)) + encoded)
except (OSError, struct.error) as error:
    print("the impostor was turned away:", error)
time.sleep(2)
after = balances()
print(f"{'BUG' if after != before else 'holds'}: the balances of accounts 101 and 201 went from {before} to {after}")
log = (cluster.home / f"{leader}.log").read_text()
assert after != before or "but not its signing key" in log, f"it was turned away for another reason:\n{log}"
sys.exit(after != before)
