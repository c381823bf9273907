# Verdict: holds (files)
"""A file has one row, without quotation marks, that ends in a semicolon.

What happens: it has the bytes of a row whose name was split, and is refused. The control has two rows.
"""

from files_kit import CONTROL, Office, verdict

office, count = Office(replicas=1).open(), 2 if CONTROL else 1
rows = "".join(f"Example Mill;{201 + n};700;{4711 + n};\n" for n in range(count))
options = f"--from 101 --message-id bills --total {700 * count}.00"
code, said = office.send("file", f"name;to;amount;reference\n{rows}", 1, options)
verdict(code != 0 and f"a sound file is refused: {said}")
