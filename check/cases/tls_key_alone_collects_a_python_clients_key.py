# Verdict: holds (S2)
"""One replica's tls.key and tls.pem are enough to collect a member's key from the Python client.

Promised (SECURITY.md): "Only its owner's key takes funds out of an account." The attacker has a certificate that
`kestrel certificate renew` has replaced, no signing key, and listens at the address of a replica that is down.
"""

import contextlib
import shutil
import socket
import ssl
import sys
import threading

import hpack
from cluster import Cluster
from kestrel import Client, KestrelError, Profile

POSE_AS, HEADERS = 0, 1
cluster = Cluster(replicas=3).found()
stolen = [shutil.copy(cluster.dir / f"replica-{POSE_AS}/{name}", cluster.home) for name in ("tls.pem", "tls.key")]
assert cluster.cli("certificate", "renew", "--dir", cluster.dir, "--replica", POSE_AS)[0] == 0
cluster.stop(0, 1, 2)  # So that the client tries every address.
server, keys = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), []
server.load_cert_chain(*stolen), server.set_alpn_protocols(["h2"])
listener = socket.create_server(("127.0.0.1", cluster.client_port(POSE_AS)))


def collect():
    for _ in range(100):
        with (
            contextlib.suppress(OSError),
            server.wrap_socket(listener.accept()[0], server_side=True) as link,
            link.makefile("rb") as reader,
        ):
            link.sendall(bytes([0, 0, 0, 4, 0, 0, 0, 0, 0]))
            reader.read(24)
            while len(head := reader.read(9)) == 9:
                payload = reader.read(int.from_bytes(head[:3], "big"))
                if head[3] == HEADERS:
                    keys.extend(
                        value.split()[-1] for name, value in hpack.Decoder().decode(payload) if name == "authorization"
                    )
                    break


threading.Thread(target=collect, daemon=True).start()
profile = Profile.load(cluster.dir / "cluster.toml")
for _ in range(20):
    if not keys:
        with contextlib.suppress(KestrelError), Client(profile, cluster.key(1).read_text(), deadline_s=2) as bank:
            bank.balance(101)
is_stolen = cluster.key(1).read_text().strip() in keys
print("BUG: the impostor was shown the member's key" if is_stolen else "holds")
sys.exit(is_stolen)
