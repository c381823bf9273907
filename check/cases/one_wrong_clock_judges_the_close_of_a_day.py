# Verdict: holds (found)
"""One replica of seven has a wall clock that is a day behind, and later one that is a day ahead.

Up to three wrong clocks cost nothing (docs/guarantees.md), a retry gets its first outcome (P24), and an error that is
not retryable is true (P29). But a gateway holds a close against its own wall clock, and not against the ledger's date.
The one that is behind calls the retry of today's settled close `invalid`: "that date has not begun in UTC". The one
that is ahead orders tomorrow's close unconfirmed, which the ledger settles from 10:00 UTC on.

With --control all clocks are right.
"""

import datetime
import sys
import time

from rules_kit import Books, verdict

DAY_S = 86_400
SKEW_S = 0 if "--control" in sys.argv else DAY_S
# Before 10:00 UTC, tomorrow has begun nowhere, and no gateway asks for a confirmation. So the replicas' time is noon.
now = int(time.time())
NOON_S, today = DAY_S // 2 - now % DAY_S, datetime.date(*time.gmtime(now)[:3])
books, faults = Books(7), []
books.start(*range(7), skew_s=NOON_S)
assert books.cli("bootstrap", "--dir", books.dir)[0] == 0 and books.ready(*range(7))


def set_clock(skew_s):
    books.stop(6)
    books.start(6, skew_s=NOON_S + skew_s)
    assert books.ready(6)


def close(at, seq, date):
    request = {"seq": str(seq), "admin": {"close_day": {"date": str(date)}}}
    reply = books.api(at, "/v1/batches", {"client": "7", "requests": [request]}, 0)
    print(f"replica {at}, close of {date}: {reply}")
    return reply.get("answers") or reply["code"]


set_clock(-SKEW_S)
first = close(0, 1, today)
assert first[0]["verdict"] == "settled"
if (again := close(6, 1, today)) != first:
    faults.append(f"the retry of today's settled close is {again}")

set_clock(SKEW_S)
tomorrow = today + datetime.timedelta(1)
assert close(0, 2, tomorrow) == "invalid"
if (slip := close(6, 2, tomorrow)) != "invalid":
    faults.append(f"an unconfirmed close of tomorrow is ordered, and {slip[0]['verdict']}")
verdict(faults)
