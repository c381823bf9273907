# Verdict: holds (found)
"""A CSV file begins each row with a name or a reference. One name lacks its closing quotation mark, or two rows have
ditto marks.

Promised (docs/files.md): `file send` "checks a whole file", the columns may be "in any order", and the exit code is "0
if all took effect". What happens: the row that opens the quotation becomes part of the next row's first cell. It is not
paid, and the exit code is 0. With --control that column comes last, and both files are refused.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()


def drops(column: str, cells: list[str], member: int) -> bool:
    payees = [100 * member + nth for nth in (1, 2, 3)]
    rows = [(column, "from,to,amount"), *((cell, f"101,{to},5.00") for cell, to in zip(cells, payees, strict=True))]
    text = "".join(",".join(reversed(row) if CONTROL else row) + "\n" for row in rows)
    code, _ = office.send(f"{column}.csv", text, 1, f"--message-id {column}")
    paid = [office.gained(to) for to in payees]
    print(text, paid)
    assert code == 0 or (code == 1 and not any(paid))
    return code == 0 and not all(paid)


verdict(
    drops("name", ['"Mill Ltd"', '"Acme Ltd', '"Bolt Ltd"'], 2)
    and "a row with an open quotation mark is not paid, with exit 0",
    drops("reference", ["Wages", '"', '"'], 3) and "a row with a ditto mark is not paid, with exit 0",
)
