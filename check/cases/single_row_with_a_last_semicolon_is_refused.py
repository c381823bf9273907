# Verdict: holds (found)
"""An export ends each row with a semicolon. Today it has one row, with a whole amount and an invoice number.

Promised (docs/files.md, N29): any usual delimiter and any order of columns are read rightly. Release 0.2.0 pays it.
What happens: it is refused for a split cell, even with a right `--total` and every cell in quotation marks, which is
what the error advises. The control has two rows.
"""

from files_kit import CONTROL, Office, verdict

office, count = Office(replicas=1).open(), 2 if CONTROL else 1
rows = "".join(f'"Example Mill";"{201 + n}";"700";"{4711 + n}";\n' for n in range(count))
options = f"--from 101 --message-id bills --total {700 * count}.00"
code, said = office.send("file", f"name;to;amount;reference\n{rows}", 1, options)
verdict(code != 0 and f"a sound file is refused: {said}")
