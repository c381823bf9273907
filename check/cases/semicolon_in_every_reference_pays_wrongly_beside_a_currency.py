# Verdict: holds (files)
"""An export writes `Rent;2027` without quotation marks in every row, before an amount such as `700,00 €`.

Promised (docs/files.md, N29): "a cell that the delimiter has split" refuses a file. What happens: `has_decimals`
(crates/sheet/src/lib.rs) looks only at a cell's last bytes, so the check of f0487df6 misses an amount with its
currency. Each row pays 2027.00, with exit code 0. The control leaves the sign out, and is refused.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
rows = "".join(f"{201 + n};Rent;2027;{700 + n},00{'' if CONTROL else ' €'};\n" for n in range(3))
code, _ = office.send("file", f"to;reference;amount;name\n{rows}", 1, "--from 101 --message-id rents")
verdict((paid := office.gained(201)) not in (0, 70_000) and f"a row of 700.00 paid {paid} cents, with exit code {code}")
