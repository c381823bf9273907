# Verdict: holds (known)
"""Release 0.2.0 pays a CSV file without --message-id. A spreadsheet turns `JAN-27` into `Jan-27`, and this build sends
the file again.

Promised (docs/files.md): "the same rows, however the file was saved" pay only "those that are unpaid".
What happens: 0.2.0 claimed no spelling, so the row is paid again. With --control the id stays as it was.
"""

from files_kit import CONTROL, Office, verdict

office = Office("0.2.0", replicas=1).open()
table = "id,from,to,amount\nJAN-27,101,201,1.00\n"
office.send_by_previous(table)
assert office.gained(201) == 100
office.send("file", table if CONTROL else table.replace("JAN", "Jan"), 1)
verdict(office.gained(201) != 100 and f"a file of 100 has paid {office.gained(201)}")
