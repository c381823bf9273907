# Verdict: holds (found)
"""A whole CSV file has the payee's IBAN last, and no last line break. A Belgian IBAN follows German ones.

Promised (docs/files.md, N29): a sound file is read rightly. Release 0.2.0 pays it. What happens: the letters of DE and
BE count as digits, so the shorter IBAN looks cut off, though its check digits are right. The control has the break.
"""

from files_kit import CONTROL, Office, iban, verdict

office = Office(replicas=1).open()
ibans = [iban(201), iban(202), "BE68539007547034"]
office.directory(*(f"2,{201 + n},{it}," for n, it in enumerate(ibans)))
rows = "\n".join(f"INV-{n},700.00,{it}" for n, it in enumerate(ibans))
code, said = office.send("file", f"id,amount,to\n{rows}" + "\n" * CONTROL, 1, "--from 101 --total 2100.00")
verdict(code != 0 and f"a sound file is refused: {said}")
