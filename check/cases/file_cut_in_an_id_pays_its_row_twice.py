# Verdict: holds (found)
"""A CSV file whose last column is `id` is cut short within an id, and is sent. Then the whole file is sent.

Promised (docs/files.md, P188): a file that is sent again pays nothing twice. The known issue says only that a cut file
is paid in part. What happens: the row is paid under `INV-10`, and again under `INV-1002`.
The control is cut between rows.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
whole = "from,to,amount,id\n101,201,10.00,INV-1001\n101,202,20.00,INV-1002\n101,203,30.00,INV-1003\n"
office.send("file", whole[: whole.index("101,203") - (0 if CONTROL else 3)], 1, "--message-id bills --total 60.00")
code, _ = office.send("file", whole, 1, "--message-id bills --count 3 --total 60.00")
verdict((paid := office.gained(202)) != 2_000 and f"one row of 20.00 has paid {paid} cents, with exit code {code}")
