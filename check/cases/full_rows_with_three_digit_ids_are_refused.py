# Verdict: holds (found)
"""Sound files have whole amounts before ids or references of three digits, and no comma can have split an amount.

In one every cell is quoted. In the other each row fills every column, and has its currency in place. Promised
(docs/files.md): it is "an amount that a comma has split" that refuses a file. What happens: both are refused, while
0.2.0 pays them. With --control the numbers have four digits.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
number = 1001 if CONTROL else 101
office.send("a.csv", f'from,to,amount,reference\n"101","201","850","{number}"\n', 1, "--message-id a")
office.send("b.csv", f"from,to,amount,id,currency\n101,202,850,{number},EUR\n", 1)
verdict(
    office.gained(201) != 85000 and "a quoted amount is refused as split",
    office.gained(202) != 85000 and "a row with an id and every column in place is refused as split",
)
