# Verdict: holds (files)
"""A CSV file with plain ids is paid, gains a row at its top, and is paid again. A row whose id has an accent is then
added below, and the file is refused as changed.

Promised (docs/files.md): "the same rows, and more below them" pay "the new ones too".
Now a row at the top sends nothing, and both rows are added below.
"""

from files_kit import Office, verdict

office = Office(replicas=1).open()
header, row = "id,from,to,amount\n", "{}-1,101,201,1.00\n".format
office.sent("file", header + row("Bo"), 1, "--message-id wages")
edited, _ = office.send("file", header + row("Al") + row("Bo"), 1, "--message-id wages")
assert (edited, office.gained(201)) == (4, 100)
code, _ = office.send("file", header + row("Bo") + row("Al") + row("Zoë"), 1, "--message-id wages")
verdict(office.gained(201) != 300 and f"the added rows are not paid, and the run exits with {code}")
