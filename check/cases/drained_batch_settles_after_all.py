# Verdict: holds (Y8)
"""A batch that a stopping replica turns away settles all the same.

Promised (ledger.proto, `BatchReply.problem`): "Why the batch was turned away. This attempt recorded nothing."

What happens: a replica that cannot finish its drain gives that reply to every batch that it holds, also to those that
it has ordered or passed on. The client made no other attempt, and its money moves.
"""

import os
import queue
import signal
import sys
import time

import grpc
from cluster import Cluster
from kestrel.v1.ledger_pb2 import SubmitRequest, SubmitResponse

cluster = Cluster(replicas=3).found()
assert cluster.pay(0, 1, 1)["verdict"] == "settled"
leader = cluster.status()["replicas"][0]["leader"]
others = [i for i in range(3) if i != leader]
authority = grpc.ssl_channel_credentials((cluster.dir / "authority/ca.pem").read_bytes())
channel = grpc.secure_channel(f"127.0.0.1:{cluster.client_port(leader)}", authority)
submit = channel.stream_stream("/kestrel.v1.Ledger/Submit", SubmitRequest.SerializeToString, SubmitResponse.FromString)
outbox = queue.Queue()
stream = submit(iter(outbox.get, None), metadata=[("authorization", "Bearer " + cluster.key(1).read_text().strip())])
replies = (reply for response in stream for reply in response.replies)


def send(seq, amount):
    request = {"seq": seq, "transfer": {"from": 101, "to": 205, "amount": amount}}
    outbox.put(SubmitRequest(batches=[{"id": seq, "client": 1, "requests": [request]}]))


send(2, 1)
assert next(replies).answers
for i in others:
    cluster.running[i].send_signal(signal.SIGSTOP)
for i in others:
    os.waitpid(cluster.running[i].pid, os.WUNTRACED)
send(3, 5000)
time.sleep(0.5)
cluster.running[leader].send_signal(signal.SIGTERM)
try:
    reply = next(replies)
except (grpc.RpcError, StopIteration) as error:
    print(f"OK: the stream ended, which leaves the outcome open: {error!r}")
    sys.exit(0)
cluster.stop(leader, how=signal.SIGTERM)
# With only one of the others back, the old leader's log is the best.
cluster.stop(*others)
cluster.start(leader, others[0])
assert cluster.ready(leader, others[0])
assert cluster.pay(leader, 4, 1)["verdict"] == "settled"
paid = 100_000_000 - cluster.balance(leader)
if reply.HasField("problem") and paid > 5000:
    print(f"BUG: its only attempt was turned away ({reply.problem.detail}), and yet it settled")
    sys.exit(1)
print(f"OK: {paid} was paid in all, and the reply was: {reply}")
