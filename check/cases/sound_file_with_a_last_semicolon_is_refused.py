# Verdict: holds (found)
"""An export ends each row with a semicolon. It has names, whole amounts, and invoice numbers as references.

Promised (docs/files.md, N29): any usual delimiter and any order of columns are read rightly. Release 0.2.0 pays it.
What happens: it is refused for a split cell, even with a right `--total` and every cell in quotation marks, which is
what the error advises. The control has no last semicolon.
"""

from files_kit import CONTROL, Office, verdict

office, end = Office(replicas=1).open(), "" if CONTROL else ";"
rows = "".join(f'"Example Mill";"{201 + n}";"700";"{4711 + n}"{end}\n' for n in range(3))
code, said = office.send(
    "file", f"name;to;amount;reference\n{rows}", 1, "--from 101 --message-id bills --total 2100.00"
)
verdict(code != 0 and f"a sound file is refused: {said}")
