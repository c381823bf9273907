# Verdict: holds (upgrade)
"""Release 0.4.0 and this build take turns on one disk. Each makes more than a segment of payments with large details,
and repeats some of all that were made so far.

Promised (docs/versions.md): stored data opens in every later build, and a rollback works until new rules are activated.
This build's indexes have directories of heavy blocks, which 0.4.0 must pass over, and 0.4.0's have none.
"""

import os
import signal
import uuid

import cluster as harness
from known_kit import until
from stress_kit import Line, op, transfer

OLD, NEW, BATCHES, SIZE = os.environ["KESTREL_0_4"], harness.KESTREL, 75, 250
harness.KESTREL = OLD
cluster = harness.Cluster(replicas=1)
harness.KESTREL = NEW
cluster.found()


def send(line, ids):
    requests = [op.Request(payment_id=it, transfer=transfer(101, 201, 2), details=b"d" * 2000) for it in ids]
    answers = line.SubmitBatch(1, client=1, requests=requests, seconds=60).answers
    assert [it.verdict for it in answers] == [op.VERDICT_SETTLED] * len(ids), answers[0]
    return [(it.height, it.index) for it in answers]


sample = {}
for turn, program in enumerate((NEW, OLD, NEW), 1):
    cluster.stop(0, how=signal.SIGTERM)
    cluster.start(0, program=program)
    assert cluster.ready(0)
    line = Line(cluster, 0)
    for nth in range(BATCHES):
        ids = [str(uuid.uuid4()) for _ in range(SIZE)]
        sample[ids[nth]] = send(line, ids)[nth]
    assert send(line, list(sample)) == list(sample.values())
    until("a segment to be sealed", lambda turn=turn: len(list(cluster.data(0).rglob("history-*.index"))) >= turn)
assert "damage" not in (cluster.home / "0.log").read_text()
print("holds")
