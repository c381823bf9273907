# Verdict: holds (known)
"""A member pays a file that is larger than its burst of history. It runs the command again whenever the burst is full.

Promised (the command): "Run the same command again". What happens: each run spends the burst on repeats of the rows
that are paid. A restart of the gateway stands in for the hours of a refill.
With --control each run's file has only the unpaid rows.
"""

from pathlib import Path

from files_kit import CONTROL, Office, verdict

ROWS, RUNS = 3_000, 4
office, paid = Office(replicas=1, init=["--history-bytes-per-day", "500000"]).open(), [0]
while paid[-1] < ROWS and len(paid) <= RUNS:
    rows = (f"W{row},101,201,0.01\n" for row in range(paid[-1] if CONTROL else 0, ROWS))
    Path("wages.csv").write_text("id,from,to,amount\n" + "".join(rows))
    left = ROWS - paid[-1] * CONTROL
    office.attempt(f"file send wages.csv --message-id wages-{left} --total {left / 100:.2f} --deadline-ms 3000", 1)
    office.stop(0)
    office.start(0)
    assert office.ready(0)
    paid.append(office.gained(201))
verdict(paid[-1] != ROWS and f"of {ROWS} rows, {paid[1:]} are paid after each run")
