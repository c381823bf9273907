# Verdict: holds (files)
"""A member with a line of 128 kbit/s has made 1,000 payments. It sends a file of one row, with the default deadline.

Release 0.2.0 pays it in half a second, and reads 5 KB. What happens: `latest_debits` (crates/files/src/send/history.rs)
first asks for a page of 1,000 entries, which `watch_over` (crates/client/src/call.rs) drops three times before it gives
a grace. The deadline passes, and each new run starts afresh. In the control another account made those payments.
"""

from pathlib import Path

from files_kit import CONTROL, Office, verdict
from rust_kit import ThinLine

office = Office(replicas=3).open()
rows = "".join(f"wage-{nth},{102 if CONTROL else 101},202,0.01,{nth:060}\n" for nth in range(1000))
office.sent("wages.csv", "id,from,to,amount,reference\n" + rows, 1)
line = ThinLine(office, 128)
Path("rent.csv").write_text("from,to,amount,reference\n101,201,700.00,Rent\n")
send = f"file send rent.csv --message-id rent --total 700.00 --profile {line.profile}"
is_paid = any(office.attempt(send, 1)[0] == 0 for _ in "12")
verdict(not is_paid and f"two runs have read {line.carried['down']} bytes, and one row is not paid")
