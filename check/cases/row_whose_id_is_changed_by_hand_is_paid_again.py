# Verdict: holds (known)
"""A CSV file is paid under a --message-id. A slip in one row's id is corrected, and the file is sent again.

Hoped for: a file that is sent again under its name pays no row twice. What happens: the row passes for an added one.
With --control the id stays as it was.
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
table = "id,from,to,amount\nwage-smiht,101,201,1.00\nwage-jones,101,202,2.00\n"
office.sent("wages.csv", table, 1, "--message-id wages")
office.send("wages.csv", table if CONTROL else table.replace("smiht", "smith"), 1, "--message-id wages")
verdict(office.gained(201) != 100 and f"a row of 100 has paid {office.gained(201)}")
