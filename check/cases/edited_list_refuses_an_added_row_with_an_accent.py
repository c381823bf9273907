# Verdict: holds (files)
"""A CSV file with plain ids is paid, gains a row at its top, and is paid again. A row whose id has an accent is then
added below, and the file is refused as changed.

Promised (docs/files.md): "the same rows, and more below them" pay "the new ones too".
"""

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
header, row = "id,from,to,amount\n", "{}-1,101,201,1.00\n".format
office.sent("file", header + row("Bo"), 1, "--message-id wages")
edited = header + (row("Bo") + row("Al") if CONTROL else row("Al") + row("Bo"))
office.sent("file", edited, 1, "--message-id wages")
code, _ = office.send("file", edited + row("Zoë"), 1, "--message-id wages")
verdict(office.gained(201) != 300 and f"the added row is not paid, and the run exits with {code}")
