# Verdict: holds (core)
"""On an otherwise idle ledger, one bank sends single payments on a `Submit` stream, each after the answer to the last.
Each has an id, and the time of its instruction, which is the moment before it is sent, as `since_time_us`. In a second
round the bank first reads its balance 250 times without a token, and goes on reading while it pays once a second.
In a third, a small bank whose limit is 8 MB of history a day makes 250 payments, which count as 30 kB.

Promised (docs/guarantees.md, promise 5): "A gateway that serves never refuses for load a batch that was sent within the
credit." docs/limits.md: a read without a token "never gets a batch refused".
What happens: a `since` that is later than the newest block needs a barrier, and takes it from the allowance of the
member's reads: 10 a second, with a burst of 200. Once that is used up, the batch is refused as `overloaded`.
Each barrier is also charged as 1 KiB of history for each gateway, and none is given once half of that burst is gone.
With --control the instructions date from before the first block.
"""

import itertools
import queue
import threading
import time

import grpc
from kestrel import Profile
from kestrel.v1 import ledger_pb2, operation_pb2, problem_pb2
from known_kit import IS_CONTROL, Site, new_id, transfer, verdict

began_us = time.time_ns() // 1000
site = Site(replicas=3, accounts=1).open()
trust = grpc.ssl_channel_credentials(Profile.load(site.dir / "cluster.toml").ca_certificate.encode())
options = [("grpc.ssl_target_name_override", "replica-0.kestrel"), ("grpc.enable_http_proxy", 0)]
channel = grpc.secure_channel(f"127.0.0.1:{site.client_port(0)}", trust, options)


def metadata(member):
    return [("authorization", "Bearer " + site.bearer(member))]


def refusals(member, count, pause_s=0.0):
    """Only one payment is ever unanswered, and a credit is never zero."""
    requests, refused = queue.Queue(), []
    submit = channel.stream_stream("/kestrel.v1.Ledger/Submit", None, ledger_pb2.SubmitResponse.FromString)
    responses = submit(iter(requests.get, None), metadata=metadata(member), timeout=100)
    for n in range(count):
        time.sleep(pause_s)
        payment = operation_pb2.Transfer(**{"from": member * 100 + 1}, to=901, amount=5)
        batch = ledger_pb2.Batch(id=n, requests=[operation_pb2.Request(payment_id=new_id(), transfer=payment)])
        batch.since_time_us = began_us if IS_CONTROL else time.time_ns() // 1000
        requests.put(ledger_pb2.SubmitRequest(batches=[batch]).SerializeToString())
        response = next(it for it in responses if it.replies)
        if response.replies[0].problem.code == problem_pb2.PROBLEM_CODE_OVERLOADED and not response.not_serving:
            refused.append((n, response.credit, response.replies[0].problem.detail))
    requests.put(None)
    print(
        f"member {member}: {len(refused)} of {count} were refused for load. The first, with its credit: {refused[:1]}"
    )
    return len(refused)


def read(count):
    get = channel.unary_unary("/kestrel.v1.Ledger/GetAccount")
    for _ in itertools.takewhile(lambda _: not done.is_set(), range(count)):
        get(ledger_pb2.GetAccountRequest(account=201).SerializeToString(), metadata=key, timeout=30)


def longest_wait_s(member, count):
    """Pays over HTTP, and repeats a refusal as it says. It stops at the first payment that takes ten seconds."""
    for n in range(count):
        began, since_us = time.time(), began_us if IS_CONTROL else time.time_ns() // 1000
        body = transfer(member * 100 + 1, 901, 5, payment_id=new_id(), since_time_us=since_us)
        while "code" in (answer := site.call(0, "/v1/transfers", body, member)):
            if time.time() - began > 10:
                print(f"member {member}: payment {n} is still refused after 10 s: {answer}")
                return 10
            time.sleep(answer["retry_after_ms"] / 1000)
    return 0


alone, key, done = refusals(1, 400), metadata(2), threading.Event()
read(250)
(reader := threading.Thread(target=read, args=(5000,))).start()
beside_reads = refusals(2, 10, pause_s=1)
done.set(), reader.join()
site.run("member limits 3 --history-bytes-per-day 8000000")
verdict(
    alone and f"{alone} of 400 single payments were refused for load by an idle cluster",
    beside_reads and f"the bank's own reads had {beside_reads} of its 10 payments refused",
    longest_wait_s(3, 250) and "a bank that has used under 5% of its burst of history could not pay for 10 s",
)
