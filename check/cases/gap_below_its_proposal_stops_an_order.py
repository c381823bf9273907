# Verdict: holds (found)
"""A disk that has lost a file of its history is restored. Later, 0.2.0 proposes an overdraft, and no later block is
lost.

Release 0.2.0 applies that order. What happens: `order submit` sends nothing, and ends with "not yet known".
Cause: `presumed_height` in twin_order.rs doubles its step, so it asks for a header up to twice as far back as the
proposal, and waits for one that is lost. With --control no file is lost.
"""

import os
import time
from pathlib import Path

from core_kit import SMALL_SEGMENTS
from desk import PATIENT
from known_kit import IS_CONTROL, transfer, until, verdict
from operator_kit import Operator

site = Operator(replicas=1, sets=[SMALL_SEGMENTS]).open()
seqs = iter(range(1, 1000))


def block(reference=""):
    body = {"client": "1", "seq": str(next(seqs))} | transfer(101, 205, 1, reference=reference)
    return int(site.api(0, "/v1/transfers", body)["height"])


def fill_a_file(*clients):
    requests = [{"seq": str(n + 1), "transfer": transfer(201, 202, 1, reference="x" * 64)} for n in range(1000)]
    for client in clients:
        assert "answers" in site.api(0, "/v1/batches", {"client": str(client), "requests": requests}, 2)


fill_a_file(*range(10, 16))
lost = [block("to-be-lost") for _ in range(20)]
fill_a_file(*range(20, 26))
site.raise_floor(2)  # That has the replica write a snapshot.
until("a snapshot", lambda: list(site.data(0).glob("snapshot-0*")))
block()
site.stop(0, how=15)
for file in site.data(0).glob("*.blocks"):
    if not IS_CONTROL and b"to-be-lost" in file.read_bytes():
        file.unlink()
site.restore(site.dir / "replica-0/replica.toml")
block()
time.sleep(1.5)  # An order's expiry is in whole seconds.
line = f"account overdraft 101 --limit 777 --propose grant {PATIENT}"
code, said = site.cli(*line.split(), program=Path(os.environ["KESTREL_0_2"]).resolve())
assert code == 0, said
until("later business", lambda: block() >= lost[10] + 126, pause_s=0)
code, said = site.attempt("order submit grant --deadline-ms 15000")
verdict(code and f"a sound order is not sent: {said.splitlines()[0]}")
