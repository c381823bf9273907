# Verdict: holds (found)
"""One member makes a replica hold five times its budget of memory, for as long as it likes.

It opens 128 `Submit` streams whose HTTP/2 windows are zero, and sends one message of 128 KiB on each. A message has
16,384 tiny batches that lack a signature. The refusals wait for the windows, and no budget counts them. The member
needs only a key that can read. Release 0.3.0 grows by 140 MiB, and then refuses further streams.

docs/reference.md: a member's calls and unread responses get 128 MiB, and at 192 its fullest connection is closed. All
members together get 512 MiB. docs/guarantees.md: "What a replica holds in memory stays bounded."

`--control` sends empty batches instead. Those are refused as soon as they are read, so all their replies are in the
first response, which is charged.
"""

import contextlib
import struct
import sys
import time

from cluster import Cluster
from edge_kit import DATA, HEADERS, SUBMIT, Connection, message
from kestrel.v1.ledger_pb2 import Batch, SubmitRequest
from kestrel.v1.operation_pb2 import Release, Request

GROWTH_MIB_MAX, FRAME_BYTES, INITIAL_WINDOW_SIZE = 400, 16 << 10, 4
cluster = Cluster(replicas=1, signed=True).found()
key, connections = cluster.bearer(1), []
batch = Batch() if "--control" in sys.argv else Batch(requests=[Request(seq=1, release=Release())])
body = message(SubmitRequest(batches=[batch] * 16_384).SerializeToString())


def keep_alive(seconds):
    """Answers the replica's pings."""
    for connection in connections:
        with contextlib.suppress(OSError):
            list(connection.frames(seconds / len(connections)))


time.sleep(1)
before = cluster.rss_mb(0)
for _ in range(8):
    with contextlib.suppress(OSError):
        connections.append(connection := Connection(cluster, 0, settings=struct.pack(">HI", INITIAL_WINDOW_SIZE, 0)))
        for _ in range(16):
            stream = connection.call(SUBMIT, key)
            any((it[0], it[2]) == (HEADERS, stream) for it in connection.frames(5))
            for start in range(0, len(body), FRAME_BYTES):
                connection.send(DATA, 0, stream, body[start : start + FRAME_BYTES])
    keep_alive(0.5)
for _ in range(20):
    keep_alive(1)
grown, still_open = cluster.rss_mb(0) - before, sum(not it.is_closed for it in connections)
print(f"After 20 s the replica is {grown} MiB larger, and {still_open} of the member's 8 connections are open.")
if grown > GROWTH_MIB_MAX:
    print(f"BUG: one member's unread refusals hold {grown} MiB, and its budget is 128")
    sys.exit(1)
print("ok: the member's budget holds")
