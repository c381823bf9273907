# Verdict: holds (files)
"""A CSV file whose id holds an accent is paid under a --message-id. It is saved as Windows-1250, for the Macintosh,
for MS-DOS or with decomposed accents, and each copy is paid again.

Promised (docs/files.md): "the same rows, however the file was saved" pay only "those that are unpaid". P188.
"""

import unicodedata

from files_kit import CONTROL, Office, verdict

office = Office(replicas=1).open()
table = "id,from,to,amount\nMüller-2027-01,101,201,1.00\nŁukasz-2027-01,101,201,1.00\n"
office.sent("wages.csv", table, 1, "--message-id wages")
copies = [table.encode(it, "replace") for it in ("cp1250", "mac_roman", "cp850")] + [
    unicodedata.normalize("NFD", table).encode()
]
for copy in [table.encode("utf-16")] if CONTROL else copies:
    office.send("wages.csv", copy, 1, "--message-id wages")
verdict(office.gained(201) != 200 and f"a file of 200 has paid {office.gained(201)}")
