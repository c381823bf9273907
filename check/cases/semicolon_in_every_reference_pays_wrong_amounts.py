# Verdict: holds (found)
"""An export writes `Rent;2027` without quotation marks in every row, before the amount. Its last column is empty.

Promised (docs/files.md, N29): a file is read rightly or refused. What happens: the rows are equally long, so they pass
for rows that end in a semicolon. Each pays 2027.00 instead of its amount, with exit code 0.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
table = "to;reference;amount;name\n" + "".join(f"{201 + n};Rent;2027;{700 + n}.00;\n" for n in range(3))
means = {201: 70_000, 202: 70_100, 203: 70_200}
verdict(office.misread(table, table.replace("Rent;2027", '"Rent;2027"'), means, "--from 101"))
