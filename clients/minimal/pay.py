"""Usage: pay.py PROFILE KEY_FILE CLIENT. It has the required rules of `Submit` in ledger.proto.
Reads lines of `seq from to amount`, and prints each `seq verdict height:index`, in any order."""

import contextlib
import itertools
import queue
import sys
import threading
import tomllib
from collections import deque
from pathlib import Path
from time import monotonic, sleep

import grpc

from kestrel.v1 import ledger_pb2, ledger_pb2_grpc, operation_pb2, proof_pb2

profile, client, reading = tomllib.loads(Path(sys.argv[1]).read_text()), int(sys.argv[3]), [1]
assert "signing" not in Path(sys.argv[2]).read_text(), "this example takes only a bearer key"
metadata = [("authorization", f"Bearer {Path(sys.argv[2]).read_text().strip()}")]
waiting: deque = deque()  # The requests that have no answer and are on no stream.
alone: set[int] = set()  # Numbers that may be over bound, and would hold up the rest of a batch.


def read_input():
    for line in sys.stdin:
        for seq, payer, payee, amount in [map(int, line.split())] if line.strip() else []:
            transfer = {"from": payer, "to": payee, "amount": amount}
            waiting.append(operation_pb2.Request(seq=seq, transfer=transfer))
        reading[0] += 1  # The number of the line that is being read.
    reading.clear()  # All have been read.


def read_stream(stream, responses):
    with contextlib.suppress(grpc.RpcError):
        responses.extend(stream)


def take_reply(reply, requests):
    again = (reply.retry.requests or range(len(requests))) if reply.HasField("retry") else ()
    alone.update(requests[index].seq for index in again if reply.answers)
    for index, request in enumerate(requests):
        if index in again:
            waiting.append(request)  # Rules 1 and 3: it keeps its number.
        elif reply.answers:
            verdict = operation_pb2.Verdict.Name((answer := reply.answers[index]).verdict)
            print(request.seq, verdict, f"{answer.height}:{answer.index}", flush=True)
        else:
            print(request.seq, "UNKNOWN", reply.problem.detail, flush=True)


def use(channel, timeout_s):
    """Pays through one gateway until it must be left. Returns whether any batch had a reply."""
    outgoing, responses, had_reply, must_leave = queue.SimpleQueue(), deque(), False, False
    stream = ledger_pb2_grpc.LedgerStub(channel).Submit(iter(outgoing.get, None), metadata=metadata)
    (listener := threading.Thread(target=read_stream, args=(stream, responses))).start()
    sent, ids, credit, resume_at, heard_at = {}, itertools.count(), 1, 0, 0
    while not must_leave and (reader.is_alive() or waiting or sent):
        heard_at = monotonic() if responses or not sent else heard_at
        if responses and (response := responses.popleft()):
            credit, must_leave = response.credit, response.not_serving
            for reply in response.replies:
                take_reply(reply, sent.pop(reply.id))
                resume_at = max(resume_at, monotonic() + reply.retry.after_ms / 1000)
                had_reply, must_leave = True, must_leave or reply.retry.elsewhere
        elif waiting and monotonic() >= resume_at and sum(map(len, sent.values())) < credit:
            id, size = next(ids), 1 if waiting[0].seq in alone else 1024  # Rule 2
            sent[id] = [waiting.popleft() for _ in range(min(len(waiting), size))]
            batch = ledger_pb2.Batch(id=id, client=client, requests=sent[id])
            outgoing.put(ledger_pb2.SubmitRequest(batches=[batch]))
        else:
            sleep(0.001)
            must_leave = not listener.is_alive() or monotonic() > heard_at + timeout_s  # Rule 4
    stream.cancel()  # Rule 5
    outgoing.put(None)
    waiting.extendleft(reversed(list(itertools.chain(*sent.values()))))
    if stream.code().name in ("UNAUTHENTICATED", "INVALID_ARGUMENT", "OUT_OF_RANGE"):
        sys.exit(stream.details())
    sleep(max(resume_at - monotonic(), 0))
    return had_reply


(reader := threading.Thread(target=read_input, daemon=True)).start()
tls, failures = grpc.ssl_channel_credentials(profile["ca_certificate"].encode()), 0
voters = founders = {id: it["address"] for id, it in enumerate(profile["replica"])}
if handovers := profile.get("handovers"):
    roster = proof_pb2.Handover.FromString(bytes.fromhex(handovers[-1])).roster.replicas
    voters = {it.replica: it.client_address or founders[it.replica] for it in roster if it.votes}
voters |= {it["id"]: it["address"] for it in profile.get("observer", []) if it["id"] in voters}
for id, address in itertools.cycle(voters.items()):  # Rule 4
    backoff = 2 ** min(failures // len(voters), 4)
    options: dict = {"grpc.ssl_target_name_override": f"replica-{id}.kestrel"}
    options |= {"grpc.max_receive_message_length": 16 << 20, "grpc.use_local_subchannel_pool": 1}
    with grpc.secure_channel(address, tls, [*options.items()]) as channel:
        failures = 0 if use(channel, 2 * backoff) else failures + 1
    if not (reader.is_alive() or waiting):
        sys.exit(f"cannot read line {reading[0]}: nothing from it on was sent" if reading else 0)
    print(f"leaving replica {id}", file=sys.stderr, flush=True)
    sleep(0.05 * backoff)
