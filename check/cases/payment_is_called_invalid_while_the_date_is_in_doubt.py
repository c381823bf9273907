# Verdict: holds (core)
"""All replicas are down for three days, and come back. Until the operator confirms the date, a bank sends a new payment
as the manual teaches: with an id, and the time of its instruction as `since`.
It uses HTTP, the command line and Python.

Promised (docs/guarantees.md, "The date" and "Clocks"): "A replica that cannot tell the date refuses payments with a
retryable error", and "Payments wait". docs/runbooks.md: they "get the retryable error `stalled`".
What happens: each way ends with `invalid`, which is final and blames the bank's `since`.
With --control the instruction dates from before the blackout. With --disagreeing-clocks the outage lasts eight seconds,
and no two of the three clocks agree afterwards.
"""

import functools
import sys
import time
from datetime import UTC, datetime

import kestrel
from known_kit import IS_CONTROL, Site, new_id, transfer, verdict

ALL, DAY = range(3), 86_400
IS_SHORT = "--disagreeing-clocks" in sys.argv
site = Site(replicas=3, accounts=1)
site.start = functools.partial(site.start, skew_s=0 if IS_SHORT else -3 * DAY)
site.open()
del site.start
before = site.date_of(0, site.pay(0, 1, 5)["height"]) - 1
site.stop(*ALL)
site.reboot(*ALL)
time.sleep(8 * IS_SHORT)
for i in ALL:
    site.start(i, skew_s=[0, 100, -100][i] * IS_SHORT)
site.await_leader()
assert not site.ask("date show")["is_known"]

since = datetime.fromtimestamp(int(before if IS_CONTROL else time.time() - 1), UTC)
body = transfer(101, 201, 7, payment_id=new_id(), since_time_us=int(since.timestamp()) * 10**6)
print("HTTP:", answer := site.call(1, "/v1/transfers", body, 1))
code, _ = site.attempt(
    f"transfer --from 101 --to 201 --amount 7 --id {new_id()} --since {since:%FT%TZ} --deadline-ms 4000", 1
)
with kestrel.Client(kestrel.Profile.load(site.dir / "cluster.toml"), site.key(1).read_text(), deadline_s=4) as bank:
    try:
        end = bank.pay(new_id(), kestrel.Transfer(101, 201, 7), since=since)
    except kestrel.KestrelError as error:
        end = error
print("Python:", repr(end))
verdict(
    answer.get("code") == "invalid" and "HTTP calls a sound payment invalid",
    code == 1 and "the command exits with 1, for a failure, and not with 5",
    isinstance(end, kestrel.Invalid) and "Python raises Invalid",
)
