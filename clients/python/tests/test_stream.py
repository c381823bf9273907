"""The `Submit` stream on real replicas, with clients that keep its rules and one that does not."""

import itertools
import os
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import grpc
import pytest
from cluster import FUNDS, PATIENCE_S, Dev

from kestrel import Linked, Operation, Transfer
from kestrel.driver import Link
from kestrel.model import wire_request
from kestrel.v1 import ledger_pb2, problem_pb2
from kestrel.v1 import operation_pb2 as wire


def bare_stream(cluster: Dev, member: int) -> "closing[Link]":
    """A stream to replica 0 that follows no rule."""
    tls = grpc.ssl_channel_credentials(cluster.profile.ca_certificate.encode())
    return closing(
        Link("replica-0.kestrel", cluster.profile.replicas[0].address, tls, cluster.key(member))
    )


def message(id: int, seqs: range, operation: Operation) -> ledger_pb2.SubmitRequest:
    template = wire_request(0, operation)
    batch = ledger_pb2.Batch(id=id, client=7, requests=[template] * len(seqs))
    for request, seq in zip(batch.requests, seqs, strict=True):
        request.seq = seq
    return ledger_pb2.SubmitRequest(batches=[batch])


def replies(stream: Link) -> Iterator[ledger_pb2.BatchReply]:
    return (reply for response in stream.responses for reply in response.replies)


def signal_the_others(cluster: Dev, what: signal.Signals) -> None:
    for pid in cluster.pids[1:]:
        os.kill(pid, what)


def pay_one_at_a_time(cluster: Dev, is_over: threading.Event) -> int:
    """Member 2 pays through replica 0, and is never told to retry. Returns how often it paid."""
    with bare_stream(cluster, 2) as stream:
        seq, answered = 0, replies(stream)
        while not is_over.is_set():
            seq += 1
            stream.unsent.put(message(seq, range(seq, seq + 1), Transfer(201, 202, 1)))
            reply = next(answered)
            assert not reply.HasField("retry"), reply
            assert reply.answers[0].verdict == wire.VERDICT_SETTLED
        return seq


def test_a_member_that_ignores_its_credit_is_told_to_retry_and_another_is_not(cluster: Dev) -> None:
    # These are 655,360 transfers, and twice the largest credit is 524,288. At first no majority
    # runs, so the flood passes its credit however fast the machine is.
    batches, requests = 40, 1024
    link = Linked((Transfer(101, 102, 1),) * 9 + (Transfer(102, 101, 1),) * 7)
    flood = [message(id, range(id * requests, (id + 1) * requests), link) for id in range(batches)]
    with cluster.client(0) as operator:
        ample = wire.SetLimits(member=1, transfers_per_second=10**9, history_bytes_per_day=10**15)
        assert operator.submit(8, 1, wire.Admin(set_limits=ample)).settled
    with bare_stream(cluster, 1) as stream:
        stream.unsent.put(message(0, range(10**6, 10**6 + 1), Transfer(101, 102, 0)))
        assert next(replies(stream)).answers, "so replica 0 knows the new limits"
    refusals, left, is_over = 0, set(range(batches)), threading.Event()
    with bare_stream(cluster, 1) as stream, ThreadPoolExecutor(1) as thread:
        stream.responses.initial_metadata()
        signal_the_others(cluster, signal.SIGSTOP)
        for one in flood:
            stream.unsent.put(one)
        answered = replies(stream)
        first_refusal = next(answered)
        bystander = thread.submit(pay_one_at_a_time, cluster, is_over)
        try:
            for reply in itertools.chain([first_refusal], answered):
                if reply.HasField("retry"):
                    assert reply.problem.code == problem_pb2.PROBLEM_CODE_OVERLOADED
                    assert reply.problem.detail.startswith("overloaded"), "no limit of its own"
                    assert not (reply.answers or reply.retry.elsewhere or reply.retry.requests)
                    stream.unsent.put(flood[reply.id])
                    if (refusals := refusals + 1) == batches:
                        signal_the_others(cluster, signal.SIGCONT)
                else:
                    assert {answer.verdict for answer in reply.answers} == {wire.VERDICT_SETTLED}
                    left.remove(reply.id)
                if not left:
                    break
        finally:
            is_over.set()
            signal_the_others(cluster, signal.SIGCONT)
    assert refusals >= batches and bystander.result() > 0
    with cluster.client(1) as flooder, cluster.client(2) as other:
        assert flooder.balance(101).balance == FUNDS - 2 * batches * requests
        assert other.balance(201).balance == FUNDS - bystander.result()


@pytest.mark.parametrize("failure", [signal.SIGKILL, signal.SIGSTOP])
def test_what_a_failed_gateway_held_is_paid_once_elsewhere(cluster: Dev, failure: int) -> None:
    payments, pay = 1000, Transfer(101, 201, 1)
    with cluster.client(1) as bank, ThreadPoolExecutor(32) as threads:

        def settle(seq: int) -> bool:
            if seq == payments // 2:
                assert (gateway := bank.replica) is not None
                os.kill(cluster.pids[gateway], failure)
            return bank.submit(7, seq, pay).settled

        assert all(threads.map(settle, range(1, payments + 1), timeout=PATIENCE_S))
        assert bank.balance(101).balance == FUNDS - payments
