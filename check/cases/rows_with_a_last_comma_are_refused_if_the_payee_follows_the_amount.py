# Verdict: holds (files)
"""An export has the columns amount, to and reference, ends each row with a comma, and has numbers as references.

Promised (docs/files.md, N29): "any order of columns" is read rightly. Release 0.2.0 pays it. What happens:
`may_be_shifted` (crates/sheet/src/lib.rs) seeks decimals in the last required column, which here is the payee. So the
file is refused, although every amount has its decimals and `--total` is right. The control has the payee first.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
form = "{1},{0},{2}" if CONTROL else "{0},{1},{2}"
rows = "".join(form.format("700.00", 201 + n, 4711 + n) + ",\n" for n in range(3))
text = form.format("amount", "to", "reference") + "\n" + rows
code, said = office.send("file", text, 1, "--from 101 --message-id bills --total 2100.00")
verdict(code != 0 and f"a sound file is refused: {said}")
