# Verdict: holds (found)
"""A small member that may send 20 transfers a second pays a file of 1,100 rows, for which its limit needs 35 s.

Promised (CHANGELOG, the command): "a large file finishes under a rate limit", and "Run the same command again". What
happens: the first batch of 1,024 leaves a debt that outlasts two deadlines, so the run gives up. Each later run spends
the rate on repeats of that batch, so the last 76 rows are never paid. The control has a limit of 100 a second.
"""

import time
from pathlib import Path

from files_kit import CONTROL, Office, verdict

ROWS = 1_100
office = Office(replicas=1).open()
office.run(f"member limits 1 --transfers-per-second {100 if CONTROL else 20}")
time.sleep(2)
Path("wages.csv").write_text("id,from,to,amount\n" + "".join(f"W{row},101,201,0.01\n" for row in range(ROWS)))
deadline, runs, code, said = time.time() + 80, 0, 5, ""
while code != 0 and time.time() < deadline and "--deadline-ms" not in said:
    code, said = office.cli("file", "send", "wages.csv", "--message-id=wages", "--total=11.00", member=1, seconds=150)
    assert code in (0, 5), said
    runs += 1
    print(f"run {runs} exits with {code}: {office.gained(201)} rows are paid")
verdict(code != 0 and "--deadline-ms" not in said and f"after {runs} runs {office.gained(201)} of {ROWS} rows are paid")
