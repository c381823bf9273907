# Verdict: holds (found)
"""A member with a line of 256 kbit/s sends a file of 3,000 rows, as thin_line_never_carries_a_batch.py does in Python.

The Rust client called each replica silent while its own batch was still leaving, and sent that to the next. With
--control the line is a hundred times as fast.
"""

from files_kit import CONTROL, Office, verdict
from rust_kit import ThinLine

ROWS = 3_000
office = Office(replicas=3).open()
line = ThinLine(office, 25_600 if CONTROL else 256)
rows = "".join(f"wage-{nth},101,201,0.01,{nth:060}\n" for nth in range(ROWS))
office.send("wages.csv", "id,from,to,amount,reference\n" + rows, 1, f"--profile {line.profile}")
verdict((paid := office.gained(201)) != ROWS and f"{line.carried['up']} bytes have left, and {paid} rows are paid")
