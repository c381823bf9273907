# Verdict: holds (S2)
"""One replica's tls.key and tls.pem must not be enough to collect the operator's key at the client port.

Promised (SECURITY.md): "Only its owner's key takes funds out of an account." The attacker has a certificate that
`kestrel certificate renew` has replaced, no signing key, and listens at the address of a replica that is down.

The operator reads a balance five times. If the command shows its key to the impostor, that issues money with it.
"""

import contextlib
import shutil
import socket
import ssl
import sys
import threading

import hpack
from cluster import Cluster

POSE_AS, HEADERS = 0, 1
cluster = Cluster(replicas=3).found()
stolen = [shutil.copy(cluster.dir / f"replica-{POSE_AS}/{name}", cluster.home) for name in ("tls.pem", "tls.key")]
assert cluster.cli("certificate", "renew", "--dir", cluster.dir, "--replica", POSE_AS)[0] == 0
cluster.stop(POSE_AS)
assert cluster.ready(1, 2)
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
before = cluster.balance(1)
print("the operator's reads exit with", [cluster.cli("balance", 101)[0] for _ in range(5)])
if keys:
    cluster.key(99).write_text(keys[0])
    print(cluster.cli("account", "issue", 101, "--amount", 1_000_000, "--reference", "theft", member=99)[1])
after = cluster.balance(1)
print(
    f"{'BUG' if after != before else 'HOLDS'}: the impostor was shown {len(keys)} keys, "
    f"and account 101 went from {before} to {after}"
)
sys.exit(after != before)
