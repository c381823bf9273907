# Verdict: holds (files)
"""A forgotten row is put into a CSV file, and the ids are counted off again. The last row is paid again if the payees
share a bank and an amount, or if the file has no name and the row goes in below the last sampled one.

Promised (docs/files.md): "If a paid row has moved to an unused id, no row is sent". P188.
"""

from files_kit import CONTROL, Office, iban, verdict

office = Office(replicas=1).open()
office.directory("1,101,,ALPHDEFF", "2,201,,BETANL2A", f"1,102,{iban(102)},ALPHDEFF", f"1,103,{iban(103)},ALPHDEFF")


def bonuses(payees: list[int]) -> str:
    return "id,from,to,bic,amount\n" + "".join(f"B{n},101,{iban(to)},BETANL2A,1.00\n" for n, to in enumerate(payees))


def bills(amounts: list[int]) -> str:
    return "id,from,to,amount\n" + "".join(f"{n},101,201,{it}.00\n" for n, it in enumerate(amounts, 1))


faults = []
for table, rows, at, options in [(bonuses, [11, 12, 13], 0, "--message-id b"), (bills, list(range(1, 101)), 98, "")]:
    office.sent("file", table(rows), 1, options)
    before = office.gained(201)
    office.send("file", table(rows if CONTROL else [*rows[:at], 500, *rows[at:]]), 1, options)
    faults.append(office.gained(201) != before and f"the last of the {table.__name__} is paid again")
verdict(*faults)
