# Verdict: holds (found)
"""A paid CSV file with a --message-id has UUIDs as ids. One is changed, the other row is kept, and it is sent again.

Promised (docs/files.md): no row is sent "if the file keeps a row of that version, and an unpaid row equals a payment
since then whose id no row has". What happens: `earlier` (crates/files/src/send/earlier.rs) seeks no row whose source is
`Unique`, so `judge` sees no kept row. The row is paid again with exit code 0. The control has texts as ids.
"""

import uuid

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
kept, *ids = (f"{'INV-' * CONTROL}{uuid.uuid4()}" for _ in range(3))
for id in ids:
    rows = f"id,from,to,amount,reference\n{kept},101,202,1.00,Fee\n{id},101,201,7.00,Rent\n"
    code, _ = office.send("file", rows, 1, "--message-id bills")
verdict((paid := office.gained(201)) != 700 and f"a row of 7.00 has paid {paid} cents, with exit code {code}")
