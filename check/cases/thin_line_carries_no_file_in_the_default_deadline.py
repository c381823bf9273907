# Verdict: fails (found)
"""As thin_line_never_carries_a_file.py, but with the default deadline, and run again as the command advises.

A batch takes 3.5 s of the line, and the deadline is 10 s. What happens: each run first leaves three gateways
(`Line::seems_thin`, crates/client/src/protocol/route/line.rs), whose copies still fill the line. So no run pays a row.
With --control the line is a hundred times as fast.
"""

from pathlib import Path

from files_kit import CONTROL, Office, verdict
from rust_kit import ThinLine

office = Office(replicas=3).open()
line = ThinLine(office, 25_600 if CONTROL else 256)
rows = "".join(f"wage-{nth},101,201,0.01,{nth:060}\n" for nth in range(3000))
Path("wages.csv").write_text("id,from,to,amount,reference\n" + rows)
for _ in range(2):
    office.attempt(f"file send wages.csv --message-id wages --total 30.00 --profile {line.profile}", 1)
verdict(office.gained(201) == 0 and f"two runs have sent {line.carried['up']} bytes, and no row is paid")
