# Verdict: holds (found)
"""After a blackout one machine's clock starts at 1970, as one with a dead battery does. All seven are started.

A wrong wall clock on up to three machines costs nothing while four agree (docs/guarantees.md), and after a blackout it
is enough to start all seven (P45). But certificates are valid only from 1975, so that replica exits with 75. The roll
call needs it, and six sound machines settle nothing until somebody sets the clock or vouches.

With --control the clock starts at 1980.
"""

import sys
import time

from rules_kit import Books, verdict

YEAR_S = 366 * 86_400
books = Books(7).found()
assert books.pay(0, 1, 5)["verdict"] == "settled"
books.stop(*range(7))
books.reboot(*range(7))
books.start(*range(6))
books.start(6, skew_s=60 - int(time.time()) + 10 * YEAR_S * ("--control" in sys.argv))
serves = books.ready(*range(6), seconds=30)
print(f"Replica 6: exit code {books.running[6].poll()}. {books.last_words(6)}\n{books.status().get('summary')}")
verdict(["one wrong clock keeps the cluster down after a blackout"] * (not serves))
