# Verdict: holds (files)
"""An export writes `Rent;2027` without quotation marks in every row, before an amount such as `700,00 €`.

Promised (docs/files.md, N29): "a cell that the delimiter has split" refuses a file. What happens: `has_decimals`
(crates/sheet/src/lib.rs) looks only at a cell's last bytes, so the check of f0487df6 misses an amount with its
currency. Each row pays 2027.00, with exit code 0.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
table = "to;reference;amount;name\n" + "".join(f"{201 + n};Rent;2027;{700 + n},00 €;\n" for n in range(3))
means = {201: 70_000, 202: 70_100, 203: 70_200}
verdict(office.misread(table, table.replace("Rent;2027", '"Rent;2027"'), means, "--from 101"))
