# Verdict: holds (found)
"""An idle `Submit` stream stalls every other call of a grpcio channel that has small, fixed windows.

The channel has two of gRPC's documented options: no probing of the bandwidth, and a read-ahead of 4 KiB. It opens a
`Submit` stream and pings once. It then reads a header again and again. Once the connection's first 64 KiB are spent,
calls hang until their deadlines. Release 0.3.0 answers them all.

docs/known-issues.md allows such a stall to some libraries, but says that "those of Python, Go, Java, Node and Rust do
not" have it. CHANGELOG.md says of the lanes: "The wire is unchanged."

`--control` opens no `Submit` stream.
"""

import queue
import sys

import grpc
from cluster import Cluster
from kestrel.v1.ledger_pb2 import GetHeaderRequest, GetHeaderResponse, SubmitRequest, SubmitResponse

cluster = Cluster(replicas=1).found()
metadata = [("authorization", f"Bearer {cluster.bearer(1)}")]
tls = grpc.ssl_channel_credentials((cluster.dir / "authority/ca.pem").read_bytes())
options = [("grpc.http2.bdp_probe", 0), ("grpc.http2.lookahead_bytes", 4096)]
with grpc.secure_channel(f"127.0.0.1:{cluster.client_port(0)}", tls, options) as channel:
    unsent = queue.SimpleQueue()
    if "--control" not in sys.argv:
        submit = channel.stream_stream(
            "/kestrel.v1.Ledger/Submit", SubmitRequest.SerializeToString, SubmitResponse.FromString
        )
        responses = submit(iter(unsent.get, None), metadata=metadata)
        unsent.put(SubmitRequest())
        next(responses)
    get_header = channel.unary_unary(
        "/kestrel.v1.Ledger/GetHeader", GetHeaderRequest.SerializeToString, GetHeaderResponse.FromString
    )
    read_bytes = failures = 0
    while read_bytes < 200_000 and failures < 3:
        try:
            read_bytes += get_header(GetHeaderRequest(height=1), metadata=metadata, timeout=8).ByteSize()
        except grpc.RpcError as error:
            print(f"After {read_bytes} bytes: {error.code().name}")
            assert error.code() == grpc.StatusCode.DEADLINE_EXCEEDED, error
            failures += 1
    unsent.put(None)
assert "header" in cluster.api(0, "/v1/header?height=1"), "the replica answers on another connection"
if failures == 3:
    print("BUG: beside an idle Submit stream, three reads had no answer in 8 s each")
    sys.exit(1)
print("ok: the reads were answered")
