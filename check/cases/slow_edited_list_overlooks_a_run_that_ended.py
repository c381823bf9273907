# Verdict: holds (found)
"""A named list with one id changed hangs early in its run. Meanwhile its first version is sent, and finishes.

Promised (docs/files.md): no row is sent "if the file keeps a row of that version, and an unpaid row equals a payment
since then whose id no row has". What happens: `judge` sees the end, but `latest_debits`
(crates/files/src/send/history.rs) reads only up to the height at which the slow run began. The row is paid twice.
The run hangs at each of its first writes in turn. With --control the first version is sent beforehand.
"""

import itertools
import threading
from pathlib import Path

from desk import PATIENT
from known_kit import IS_CONTROL, Site, SlowPath, until, verdict

site, WRITES = Site(replicas=1).open(), range(6, 15)


def race(nth: int) -> None:
    hangs, resumed, count = threading.Event(), threading.Event(), itertools.count(1)

    def hold(_: bytes) -> None:
        if next(count) >= nth:
            hangs.set()
            resumed.wait()

    def send(id: str) -> str:
        Path(id).write_text(f"id,from,to,amount,reference\nA{nth},101,201,1.00,Fee\n{id}{nth},101,202,7.00,R-{nth}\n")
        return f"file send {id} --message-id bills-{nth} --total 8.00 {PATIENT}"

    if IS_CONTROL:
        site.run(send("B"), 1)
    slow = site.spawn(f"{send('C')} --profile {SlowPath(site, hold).profile}", 1)
    until("the slow run", lambda: hangs.is_set() or slow.poll() is not None)
    site.attempt(send("B"), 1)
    resumed.set()
    site.finish(slow)


for nth in WRITES:
    race(nth)
verdict(site.received(202) != 700 * len(WRITES) and f"{len(WRITES)} rows of 700 have paid {site.received(202)}")
