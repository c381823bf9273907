# Verdict: holds (files)
"""An export ends each row with a semicolon. One row has a whole amount, and a reference that ends in a date.

Promised (docs/files.md, N29): any usual delimiter and any order of columns are read rightly. Release 0.2.0 pays it.
What happens: since f0487df6, `has_decimals` (crates/sheet/src/lib.rs) takes the end of `Invoice of 08.01.27` for a
shifted amount. The file is refused, even with a right `--total` and every cell in quotation marks, which is what the
error advises. The control writes the year in full.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
bills = [("712,50", "Rent"), ("700", "Invoice of 08.01." + ("2027" if CONTROL else "27")), ("87,50", "Water")]
rows = "".join(f'"Example Mill";"{201 + n}";"{sum}";"{4711 + n}";"{text}";\n' for n, (sum, text) in enumerate(bills))
code, said = office.send("file", f"name;to;amount;id;reference\n{rows}", 1, "--from 101 --total 1500.00")
verdict(code != 0 and f"a sound file is refused: {said}")
