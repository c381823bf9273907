"""How many payments a second one Python process makes through a logbook. Arguments go to `kestrel dev`.

PYTHONPATH=clients/python/tests python3 experiments/logbook-rate/rate.py [--signed]
"""

import sys
import tempfile
import time
from pathlib import Path

from cluster import FUNDS, dev
from kestrel import Logbook, Transfer

SINGLY, TOGETHER = 200, 100_000

with (
    tempfile.TemporaryDirectory() as home,
    dev(Path(home), 3, *sys.argv[1:]) as cluster,
    cluster.client(1) as bank,
    Logbook(bank, 7, Path(home) / "logbook") as logbook,
):
    payments = [(f"invoice-{n}", Transfer(101, 201, 1, f"{n:032}")) for n in range(SINGLY + TOGETHER)]
    for label, count, pay in [
        ("submit", SINGLY, lambda: [logbook.submit(*it) for it in payments[:SINGLY]]),
        ("submit_many", TOGETHER, lambda: logbook.submit_many(payments[SINGLY:])),
        ("the same again", TOGETHER, lambda: logbook.submit_many(payments[SINGLY:])),
    ]:
        start, cpu = time.monotonic(), time.process_time()
        assert all(it.settled for it in pay())
        rate, cpu_us = count / (time.monotonic() - start), (time.process_time() - cpu) * 1e6 / count
        print(f"{label}: {rate:,.0f} a second, {cpu_us:.0f} us of CPU each")
    assert bank.balance(101).balance == FUNDS - len(payments)
