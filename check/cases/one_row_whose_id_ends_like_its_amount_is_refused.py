# Verdict: holds (found)
"""A whole file of one row has no final line break. Its amount is 25, and its last cell is the id `INV-2025`.

Promised (docs/files.md): a file counts as cut short only if it ends "in an amount". What happens: it is refused as cut
short, since the id ends with the amount's digits. 0.2.0 pays it. With --control the id is `INV-2026`.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
code, _ = office.send("fee.csv", f"from,to,amount,id\n101,201,25,INV-{2026 if CONTROL else 2025}", 1)
verdict(office.gained(201) != 2500 and f"a whole file that ends in an id is refused as cut short, exit {code}")
