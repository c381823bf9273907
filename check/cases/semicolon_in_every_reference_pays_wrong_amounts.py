# Verdict: holds (found)
"""An export writes `Rent;2027` without quotation marks in every row, before the amount. Its last column is empty.

Promised (docs/files.md, N29): a file is read rightly or refused. What happens: the rows are equally long, so they pass
for rows that end in a semicolon. Each pays 2027.00 instead of its amount, with exit code 0. In the control one
reference has no semicolon, and the file is refused.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
references = ["Rent;2027", "Rent;2027", "Rent 2027" if CONTROL else "Rent;2027"]
rows = "".join(f"{201 + n};{it};{700 + n}.00;\n" for n, it in enumerate(references))
code, _ = office.send("file", f"to;reference;amount;name\n{rows}", 1, "--from 101 --message-id rents")
verdict((paid := office.gained(201)) not in (0, 70_000) and f"a row of 700.00 paid {paid} cents, with exit code {code}")
