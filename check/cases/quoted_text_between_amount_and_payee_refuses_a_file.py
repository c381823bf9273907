# Verdict: holds (files)
"""A CSV file has a text between `amount` and `to`, and a number in a later cell. Every cell is quoted.

Promised (docs/files.md): "The columns come in any order". Release 0.3.0 paid such a file.
What happens: the file is refused as ambiguous, although no comma can have split a quoted cell. With --control the text
comes last.
"""

from files_kit import CONTROL, Office, verdict

cells = {"from": "101", "amount": "7.00", "reference": "Rent", "to": "201", "id": "17"}
if CONTROL:
    cells["reference"] = cells.pop("reference")
table = "".join(",".join(f'"{it}"' for it in row) + "\n" for row in (cells, cells.values()))
office = Office(replicas=1).open()
code, said = office.send("file", table, 1)
verdict(office.gained(201) != 700 and f"a sound file exits with {code}: {said.splitlines()[0]}")
