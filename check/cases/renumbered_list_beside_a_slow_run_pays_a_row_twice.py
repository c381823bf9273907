# Verdict: holds (found)
"""A named CSV file has row numbers as ids. Its run hangs as it sends the rows. One row is taken out, the rest are
numbered again, and the file is sent from elsewhere under the same --message-id. The first run then goes on.

Promised (P188): a file that is sent again, from any machine, pays nothing twice. What happens: the last row is paid by
both. With --control the first run has ended before the second begins.
"""

import threading
from pathlib import Path

from desk import PATIENT
from known_kit import IS_CONTROL, Site, SlowPath, until, verdict

site, hangs, resumed = Site(replicas=1).open(), threading.Event(), threading.Event()
rows = [f"101,201,{it}.00,{'x' * 60}" for it in range(1, 200)] + ["101,202,7.00,last"]


def send(name: str, rows: list[str]) -> str:
    Path(name).write_text("id,from,to,amount,reference\n" + "".join(f"R-{at},{it}\n" for at, it in enumerate(rows)))
    total = sum(float(it.split(",")[2]) for it in rows)
    return f"file send {name} --message-id january --total {total:.2f} {PATIENT}"


def hold_rows(piece: bytes) -> None:
    if len(piece) > 8_000 and not IS_CONTROL:
        hangs.set()
    if hangs.is_set():
        resumed.wait()


first = site.spawn(f"{send('first.csv', rows)} --profile {SlowPath(site, hold_rows).profile}", 1)
until("the first run", lambda: first.poll() is not None if IS_CONTROL else hangs.is_set())
site.attempt(send("second.csv", rows[:-2] + rows[-1:]), 1)
resumed.set()
site.finish(first)
verdict(site.received(202) != 700 and f"a row of 700 has paid {site.received(202)}")
