# Verdict: holds (found)
"""One member stops every replica with a call that is refused.

At each replica, the member begins large messages on `Submit` streams until its memory budget there is full. On another
connection it then asks for the path of `Feed` with a plain GET, as curl or a browser would. The refusal of such a call
is JSON, and so has a body.

With `--certificates` the cluster requires members' certificates, and no budget is needed. The member's connection makes
one sound call, and then that GET with a made-up key that names another member.

SECURITY.md: "No stranger and no member can stop the others from settling on the connections that they have."
docs/reference.md: over the budget, "New calls get `overloaded`."

`--control` gives the last call gRPC's content type, so that its refusal has no body.
"""

import struct
import sys

from cluster import Cluster
from edge_kit import DATA, FEED, HEADERS, SUBMIT, Connection
from kestrel import Client, KestrelError, Profile, Transfer

is_control, has_certificates = "--control" in sys.argv, "--certificates" in sys.argv
cluster = Cluster(replicas=3, signed=True, init=["--member-certificates"] * has_certificates).found()
key, kept = cluster.bearer(1), []


def certificate(member):
    return cluster.keys / f"member-{member}.pem" if has_certificates else None


def await_headers(connection, stream):
    return any((it[0], it[2]) == (HEADERS, stream) for it in connection.frames(10))


def fill_the_budget(connection):
    """A message's buffer is charged as soon as its length is known, so this sends five bytes of each."""
    for length in [2 << 20] * 64 + [1 << 17] * 20 + [12 << 10] * 20:
        stream = connection.call(SUBMIT, key)
        connection.send(DATA, 0, stream, struct.pack(">BI", 0, length))
        await_headers(connection, stream)
        list(connection.frames(0.005))


own = certificate(2).read_text() if has_certificates else None
with Client(Profile.load(cluster.dir / "cluster.toml"), cluster.key(2).read_text(), 10, certificate=own) as other:
    assert other.submit(1, 1, Transfer(201, 301, 5)).settled
    for replica in range(3):
        kept.append(connection := Connection(cluster, replica, certificate(1)))
        assert await_headers(connection, connection.call("/v1/ping", key, "GET", None, ends=True))
        if not has_certificates:
            kept.append(Connection(cluster, replica))
            fill_the_budget(kept[-1])
        shown = "kestrel_2_1_" + "0" * 64 if has_certificates else key
        await_headers(connection, connection.call(FEED, shown, "GET", "application/grpc" * is_control, ends=True))
    codes = cluster.exits(0, 1, 2, seconds=3)
    print("The replicas' exit codes:", codes)
    try:
        outcome = other.submit(1, 2, Transfer(201, 301, 5))
    except KestrelError as error:
        outcome = error
    print("Another member's payment:", outcome)
if any(code is not None for code in codes):
    print(*(cluster.home / "0.log").read_text().split("the replica stops: ")[-1].splitlines()[:2])
    print(f"BUG: one member's refused calls have stopped {sum(it is not None for it in codes)} of 3 replicas")
    sys.exit(1)
print("ok: every replica still runs")
