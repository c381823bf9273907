# Verdict: holds (known)
"""A CSV file with a Cyrillic id is paid without --message-id. It is saved as Windows-1251, and is sent again.

Promised (docs/files.md): "the same rows, however the file was saved" pay only "those that are unpaid".
What happens: the row is paid again. With --control the file is saved as UTF-16.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
table = "id,from,to,amount\nмай-1,101,201,1.00\n"
office.sent("wages.csv", table, 1)
office.send("wages.csv", table.encode("utf-16" if CONTROL else "cp1251"), 1)
verdict(office.gained(201) != 100 and f"a file of 100 has paid {office.gained(201)}")
