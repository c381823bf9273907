"""Two equal payments without references have the ids `SEP-001` and `SET-001`.

What happens: the second is taken for the first, saved in Italian, and is refused. With --control its id is `NOV-001`.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
table = "from,to,amount,id\n101,201,5.00,{}-001\n"
office.sent("a.csv", table.format("SEP"), 1)
code, _ = office.send("b.csv", table.format("NOV" if CONTROL else "SET"), 1)
verdict(office.gained(201) != 1000 and f"a file with a new id is refused, exit {code}")
