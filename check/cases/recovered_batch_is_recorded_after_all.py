# Verdict: holds (Y9)
"""A batch that a recovery turns away is recorded all the same.

Promised (ledger.proto, `BatchReply.problem`): "Why the batch was turned away. This attempt recorded nothing."

What happens: a replica that enters a new timeline gives that reply to every batch that it holds, also to those in the
log that the recovery keeps. This stream is the operator's, since closing the replica ends those of members.
"""

import os
import queue
import shutil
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
stream = submit(iter(outbox.get, None), metadata=[("authorization", "Bearer " + cluster.key(0).read_text().strip())])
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
cluster.stop(*others)
cluster.reboot(*others)
for i in others:
    shutil.rmtree(cluster.data(i))
while cluster.status()["replicas"][leader]["leader"] == leader:
    time.sleep(0.1)
cluster.start(*others)
cluster.recover()
try:
    reply = next(replies)
except (grpc.RpcError, StopIteration) as error:
    print(f"OK: the stream ended, which leaves the outcome open: {error!r}")
    sys.exit(0)
outcome = cluster.cli("request", "--client", 1, "--seq", 3)[1].splitlines()[0]
if reply.HasField("problem") and outcome.startswith("refused at"):
    print(f"BUG: its only attempt was turned away ({reply.problem.detail}), and yet it was {outcome}")
    sys.exit(1)
print(f"OK: the ledger says `{outcome}`, and the reply was: {reply}")
