# Verdict: holds (found)
"""A CSV file begins each row with a name or a reference. One name lacks its closing quotation mark, or two rows have
ditto marks.

Promised (docs/files.md): `file send` "checks a whole file", the columns may be "in any order", and the exit code is "0
if all took effect". What happens: the row that opens the quotation becomes part of the next row's first cell. It is not
paid, and the exit code is 0.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()


def table(column: str, *cells: str) -> str:
    return f"{column},from,to,amount\n" + "".join(f"{cell},101,{to},5.00\n" for to, cell in enumerate(cells, 201))


means, names = dict.fromkeys((201, 202, 203), 500), table("name", '"Mill Ltd"', '"Acme Ltd"', '"Bolt Ltd"')
verdict(
    office.misread(names.replace('Acme Ltd"', "Acme Ltd"), names, means),
    office.misread(table("reference", "Wages", '"', '"'), table("reference", "Wages", "Wages", "Wages"), means),
)
